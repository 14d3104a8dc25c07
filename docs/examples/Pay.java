// Makes each payment on standard input ("key payer payee amount") exactly once. Uses pgJDBC.
//
// JDBC_URL lists every node: jdbc:postgresql://db1:5432,db2:5432/ledger?user=app&targetServerType=primary
import java.sql.*;
import java.util.Properties;
import java.util.Scanner;

public class Pay {
  static void pay(Connection connection, String key, long payer, long payee, long amount) throws SQLException {
    connection.setAutoCommit(false);
    try (var insert = connection.prepareStatement(
            "INSERT INTO transfers VALUES (?, ?, ?, ?) ON CONFLICT (key) DO NOTHING");
        var move = connection.prepareStatement("UPDATE accounts SET balance = balance + ? WHERE id = ?")) {
      insert.setString(1, key);
      insert.setLong(2, payer);
      insert.setLong(3, payee);
      insert.setLong(4, amount);
      if (insert.executeUpdate() == 1) { // Otherwise an earlier attempt was saved.
        long[] debit = {payer, -amount}, credit = {payee, amount};
        for (long[] change : payer < payee ? new long[][] {debit, credit} : new long[][] {credit, debit}) {
          move.setLong(1, change[1]);
          move.setLong(2, change[0]);
          move.addBatch();
        }
        for (int rows : move.executeBatch()) {
          if (rows == 1) continue;
          connection.rollback();
          throw new IllegalArgumentException("an account of " + key + " does not exist");
        }
      }
    }
    connection.commit();
  }

  public static void main(String[] arguments) throws Exception {
    var limits = new Properties(); // In seconds. A paused primary never answers.
    limits.setProperty("connectTimeout", "2");
    limits.setProperty("socketTimeout", "10");
    Connection connection = null;
    for (var input = new Scanner(System.in); input.hasNext(); ) {
      String key = input.next();
      long payer = input.nextLong(), payee = input.nextLong(), amount = input.nextLong();
      for (long deadline = System.nanoTime() + 60_000_000_000L; ; Thread.sleep(50)) {
        try {
          if (connection == null) connection = DriverManager.getConnection(System.getenv("JDBC_URL"), limits);
          pay(connection, key, payer, payee, amount);
          break;
        } catch (SQLException error) {
          boolean temporary = String.valueOf(error.getSQLState()).matches("(08|40|53|57).*|25006");
          // Past the deadline the outcome is unknown: keep the key, and try again later.
          if (!temporary || System.nanoTime() > deadline) throw error;
          if (connection != null) connection.close();
          connection = null;
        }
      }
      System.out.println("paid " + key);
    }
  }
}
