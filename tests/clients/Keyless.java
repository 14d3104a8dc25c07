// Pays without keys until its input ends, through HikariCP with default settings. Prints each success.
import com.zaxxer.hikari.HikariDataSource;
import java.sql.*;
import java.util.ArrayList;

public class Keyless {
  static volatile boolean stopping;

  static void pay(HikariDataSource pool, int payer, int number) throws SQLException {
    try (var connection = pool.getConnection();
        var insert = connection.prepareStatement("INSERT INTO paid VALUES (?, ?) RETURNING serial")) {
      connection.setAutoCommit(payer % 2 == 0);
      insert.setInt(1, payer);
      insert.setInt(2, number);
      var row = insert.executeQuery();
      row.next();
      long serial = row.getLong(1);
      if (!connection.getAutoCommit()) connection.commit();
      System.out.println(payer + " " + number + " " + serial);
    } catch (SQLException error) {
      if (!"40001".equals(error.getSQLState())) throw error;
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (var pool = new HikariDataSource()) {
      pool.setJdbcUrl(System.getenv("JDBC_URL").split("&targetServerType")[0]);
      var payers = new ArrayList<Thread>();
      for (int payer : new int[] {0, 1, 2, 3}) {
        payers.add(new Thread(() -> {
          try {
            for (int number = 0; !stopping; ++number) pay(pool, payer, number);
          } catch (SQLException error) {
            error.printStackTrace();
            System.exit(1);
          }
        }));
      }
      payers.forEach(Thread::start);
      System.in.read();
      stopping = true;
      for (var payer : payers) payer.join();
    }
  }
}
