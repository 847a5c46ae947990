import java.sql.*;
import java.util.Scanner;

/** For each input line, commits the statement args[1] on the URL args[0] and prints its result. */
public class KeepSession {
  public static void main(String[] args) throws SQLException {
    try (Connection connection = DriverManager.getConnection(args[0] + "&prepareThreshold=1")) {
      connection.createStatement().execute("SET app.tenant = 'north'");
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      PreparedStatement increment = connection.prepareStatement(args[1].replace("$1", "?"));
      for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
        increment.setInt(1, Integer.parseInt(input.nextLine()));
        ResultSet rows = increment.executeQuery();
        rows.next();
        String result = rows.getString(1);
        connection.commit();
        System.out.println(result);
      }
    }
  }
}
