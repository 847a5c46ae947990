import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.UUID;

/** Runs an application's statements on the JDBC URL args[0], and prints their results. */
public class RunOrders {
  public static void main(String[] args) throws SQLException {
    try (Connection connection = DriverManager.getConnection(args[0])) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      PreparedStatement insert = connection.prepareStatement(
          "INSERT INTO orders VALUES (DEFAULT, ?, ?, ?, ?, ?, ?::jsonb, ?)",
          Statement.RETURN_GENERATED_KEYS);
      for (int index = 0; index < 10; index++) {
        insert.setObject(1, new UUID(0, index));
        insert.setObject(2, "paid", Types.OTHER);
        insert.setArray(3, connection.createArrayOf("status", new String[] {"new", null}));
        insert.setBigDecimal(4, new BigDecimal("19.995"));
        insert.setObject(5, OffsetDateTime.parse("2024-02-29T12:00:00.5+02:00"));
        insert.setString(6, "{\"gift\": true}");
        insert.setBytes(7, new byte[] {0, -1});
        insert.addBatch();
      }
      insert.executeBatch();
      printRows(insert.getGeneratedKeys());

      Savepoint savepoint = connection.setSavepoint();
      try {
        insert.executeUpdate();
      } catch (SQLException error) {
        System.out.println(error.getSQLState());
        connection.rollback(savepoint);
      }
      connection.commit();

      // From the fifth execution on, the driver uses a named statement and binary results.
      PreparedStatement select = connection.prepareStatement(
          "SELECT id, token, state, history, total, placed_at, details FROM orders"
              + " WHERE id > ? ORDER BY id FOR SHARE");
      select.setFetchSize(2);
      for (int id = 3; id < 10; id++) {
        select.setLong(1, id);
        printRows(select.executeQuery());
      }
      connection.commit();
    }
  }

  static void printRows(ResultSet rows) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    while (rows.next()) {
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        System.out.println(metadata.getColumnTypeName(column) + " " + rows.getString(column));
      }
    }
  }
}
