import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Prints and confirms a test_decoding stream. Arguments: JDBC_URL SLOT_NAME END_LSN. */
public class ConsumeChanges {
  public static void main(String[] arguments) throws SQLException {
    String url =
        arguments[0] + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=10";
    LogSequenceNumber endLsn = LogSequenceNumber.valueOf(arguments[2]);
    try (Connection connection = DriverManager.getConnection(url);
        PGReplicationStream stream = connection.unwrap(PGConnection.class).getReplicationAPI()
            .replicationStream().logical().withSlotName(arguments[1]).start()) {
      while (stream.getLastFlushedLSN().compareTo(endLsn) < 0) {
        String line = StandardCharsets.UTF_8.decode(stream.read()).toString();
        System.out.println(line);
        if (line.startsWith("COMMIT")) {
          stream.setFlushedLSN(stream.getLastReceiveLSN());
        }
      }
      stream.forceUpdateStatus();
    }
  }
}
