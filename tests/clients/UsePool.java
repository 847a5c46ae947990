import com.zaxxer.hikari.HikariDataSource;
import java.sql.*;
import java.util.concurrent.*;
import java.util.stream.Stream;

/** The HikariCP program of test_pools.py. */
public class UsePool {
  static volatile boolean isStopping = false;

  static int runWorker(HikariDataSource pool, String text) throws SQLException {
    int commitCount = 0;
    for (; !isStopping; ++commitCount) {
      try (Connection connection = pool.getConnection();
           PreparedStatement statement = connection.prepareStatement(text.replace("$1", "?"))) {
        connection.setAutoCommit(false);
        statement.setString(1, "pgjdbc");
        statement.execute();
        connection.commit();
      }
    }
    return commitCount;
  }

  public static void main(String[] args) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(args[0] + "&prepareThreshold=1");
      pool.setMaximumPoolSize(Integer.parseInt(args[1]));
      pool.setConnectionInitSql(args[2]);
      var workers = Stream.generate(() -> executor.submit(() -> runWorker(pool, args[3])))
          .limit(2 * pool.getMaximumPoolSize()).toList();
      System.in.read();
      isStopping = true;
      int commitCount = 0;
      for (Future<Integer> worker : workers) {
        commitCount += worker.get();
      }
      System.out.println(commitCount);
    } finally {
      executor.shutdown();
    }
  }
}
