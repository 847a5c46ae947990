import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;

/** Prints the pgjdbc metadata that Debezium reads for the table "orders". Argument: a JDBC URL. */
public class PrintMetadata {
  static void printRows(ResultSet rows, String... columnNames) throws SQLException {
    while (rows.next()) {
      for (String columnName : columnNames) {
        System.out.print(rows.getString(columnName) + "|");
      }
      System.out.println();
    }
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      DatabaseMetaData metadata = connection.getMetaData();
      printRows(metadata.getTables(null, "public", null, new String[] {"TABLE"}), "TABLE_NAME");
      printRows(metadata.getColumns(null, "public", "orders", null), "COLUMN_NAME", "DATA_TYPE",
          "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "NULLABLE", "COLUMN_DEF",
          "ORDINAL_POSITION", "IS_AUTOINCREMENT");
      printRows(metadata.getPrimaryKeys(null, "public", "orders"), "COLUMN_NAME", "KEY_SEQ");
      printRows(metadata.getIndexInfo(null, "public", "orders", false, true), "INDEX_NAME",
          "NON_UNIQUE", "COLUMN_NAME", "ORDINAL_POSITION", "ASC_OR_DESC");
      ResultSetMetaData columns =
          connection.createStatement().executeQuery("TABLE orders").getMetaData();
      for (int index = 1; index <= columns.getColumnCount(); index++) {
        System.out.println(columns.getColumnTypeName(index) + "|" + columns.isNullable(index));
      }
    }
  }
}
