import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/**
 * Follows the steps of Debezium's PostgreSQL connector, and prints each captured event_id.
 *
 * <p>With the argument JDBC_URL, takes a snapshot, streams, stops inside a transaction and prints
 * the LSN to store. With JDBC_URL STORED_LSN, resumes until it has printed event_id 0.
 */
public class DebeziumSequence {
  private static final String SLOT_NAME = "debezium";
  // Odd, so that the first run ends between the two events of a transaction.
  private static final int FIRST_RUN_EVENT_COUNT = 41;

  private final String url;
  private final Connection connection;
  private int eventsTableOid;

  private DebeziumSequence(String url, Connection connection) {
    this.url = url;
    this.connection = connection;
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      DebeziumSequence sequence = new DebeziumSequence(arguments[0], connection);
      sequence.inspectServer();
      if (arguments.length == 1) {
        sequence.startCapture();
      } else {
        sequence.resumeCapture(LogSequenceNumber.valueOf(arguments[1]));
      }
    }
  }

  private static void assertEquals(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }

  private static List<String> readColumn(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  private List<String> queryColumn(String name, String query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readColumn(statement.executeQuery(query), name);
    }
  }

  private List<String> querySlot(String columnName) throws SQLException {
    return queryColumn(columnName, "SELECT * FROM pg_replication_slots WHERE slot_name = '"
        + SLOT_NAME + "' AND database = current_database() AND plugin = 'pgoutput'");
  }

  private void inspectServer() throws SQLException {
    assertEquals(List.of("logical"), queryColumn("wal_level", "SHOW wal_level"));
    assertEquals(List.of("t"), queryColumn("rolreplication", """
        SELECT version(), oid, rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb,
               rolcanlogin, rolreplication
        FROM pg_roles WHERE pg_has_role('postgres', oid, 'member') AND rolname = current_user"""));
    assertEquals(true, queryColumn("typname", """
        SELECT t.oid, t.typname, t.typelem, t.typbasetype, t.typtypmod, t.typcategory, e.labels
        FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON t.typnamespace = n.oid
        LEFT JOIN (SELECT enumtypid AS id, array_agg(enumlabel ORDER BY enumsortorder) AS labels
                   FROM pg_catalog.pg_enum GROUP BY id) e ON t.oid = e.id
        WHERE n.nspname != 'pg_toast'""").contains("int8"));
    assertEquals(false, queryColumn("lsn", """
        SELECT CASE pg_is_in_recovery() WHEN 't' THEN pg_last_wal_receive_lsn()
                                        ELSE pg_current_wal_lsn() END AS lsn,
               CASE pg_is_in_recovery() WHEN 't' THEN 0 ELSE txid_current() END""").contains(null));
    assertEquals(List.of("events", "orders"), readColumn(
        connection.getMetaData().getTables(null, null, null, new String[] {"TABLE"}),
        "TABLE_NAME"));
  }

  private void inspectEventsTable() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertEquals(List.of("bigserial", "int8"),
        readColumn(metadata.getColumns(null, "public", "events", null), "TYPE_NAME"));
    assertEquals(List.of("event_id"),
        readColumn(metadata.getPrimaryKeys(null, "public", "events"), "COLUMN_NAME"));
    assertEquals(List.of("event_id"),
        readColumn(metadata.getIndexInfo(null, "public", "events", true, true), "COLUMN_NAME"));
    eventsTableOid = Integer.parseInt(queryColumn("oid", """
        SELECT c.oid FROM pg_class c LEFT JOIN pg_namespace n ON c.relnamespace = n.oid
        WHERE n.nspname = 'public' AND c.relname = 'events' AND c.relreplident = 'd'""").get(0));
  }

  private Connection connectForReplication() throws SQLException {
    return DriverManager.getConnection(
        url + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=9.4");
  }

  private static PGReplicationStream openStream(Connection replication, LogSequenceNumber startLsn)
      throws SQLException {
    assertEquals(true, replication.isValid(0));
    return replication.unwrap(PGConnection.class).getReplicationAPI().replicationStream().logical()
        .withSlotName(SLOT_NAME).withStartPosition(startLsn).withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", "dbz_publication").withSlotOption("messages", true)
        .start();
  }

  private void startCapture() throws SQLException {
    assertEquals(List.of(), querySlot("slot_name"));
    try (Connection replication = connectForReplication();
        Statement statement = replication.createStatement()) {
      replication.setAutoCommit(false);
      statement.execute("SHOW statement_timeout");
      statement.execute("SET statement_timeout = 90000");
      statement.execute("SELECT puballtables FROM pg_publication WHERE pubname = 'dbz_publication'");
      statement.execute("CREATE PUBLICATION dbz_publication FOR ALL TABLES");
      replication.setAutoCommit(true);
      ReplicationSlotInfo slot = replication.unwrap(PGConnection.class).getReplicationAPI()
          .createReplicationSlot().logical().withSlotName(SLOT_NAME).withOutputPlugin("pgoutput")
          .make();
      readSnapshot(slot.getSnapshotName());
      try (PGReplicationStream stream = openStream(replication, slot.getConsistentPoint())) {
        for (int count = 0; count < FIRST_RUN_EVENT_COUNT; count++) {
          System.out.println(readEventId(stream));
        }
        System.out.println(stream.getLastReceiveLSN().asString());
        stream.forceUpdateStatus();
      }
    }
  }

  private void readSnapshot(String snapshotName) throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "
          + "SET TRANSACTION SNAPSHOT '" + snapshotName + "'");
      statement.execute("SET lock_timeout = 10000; LOCK TABLE events IN ACCESS SHARE MODE");
      inspectEventsTable();
      statement.setFetchSize(10);
      ResultSet rows = statement.executeQuery("SELECT event_id, order_id FROM public.events");
      assertEquals("events", rows.getMetaData().getTableName(1));
      readColumn(rows, "event_id").forEach(System.out::println);
    }
    connection.setAutoCommit(true);
  }

  private void resumeCapture(LogSequenceNumber storedLsn) throws SQLException {
    assertEquals(true, querySlot("invalidation_reason").contains(null));
    // The first pass only proves that the stored LSN is still in the stream.
    for (boolean isFinalPass : List.of(false, true)) {
      try (Connection replication = connectForReplication();
          PGReplicationStream stream = openStream(replication, storedLsn)) {
        String eventId;
        do {
          eventId = readEventId(stream);
        } while (stream.getLastReceiveLSN().compareTo(storedLsn) < 0);
        assertEquals(storedLsn, stream.getLastReceiveLSN());
        while (isFinalPass && !eventId.equals("0")) {
          eventId = readEventId(stream);
          System.out.println(eventId);
        }
      }
    }
  }

  /** Reads pgoutput messages up to the next insert into events, and confirms each commit. */
  private String readEventId(PGReplicationStream stream) throws SQLException {
    while (true) {
      ByteBuffer message = stream.read();
      byte type = message.get();
      if (type == 'R') {
        inspectEventsTable();
      } else if (type == 'C') {
        stream.setFlushedLSN(stream.getLastReceiveLSN());
      } else if (type == 'I' && message.getInt() == eventsTableOid) {
        message.getInt(); // The tuple marker, the column count and the first column's format.
        byte[] text = new byte[message.getInt()];
        message.get(text);
        return new String(text, StandardCharsets.UTF_8);
      }
    }
  }
}
