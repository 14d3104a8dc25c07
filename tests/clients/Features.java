// Prints what JDBC sees of a server. PostgreSQL and Tideline must print the same.
import java.io.*;
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;
import org.postgresql.util.*;

public class Features {
  static void print(ResultSet rows, String... columns) throws SQLException {
    while (rows.next()) {
      for (String column : columns) System.out.print(column + "=" + rows.getString(column) + " ");
      System.out.println();
    }
  }

  static void values(Connection connection) throws SQLException {
    var document = new PGobject();
    document.setType("jsonb");
    document.setValue("{\"b\": 1.50, \"a\": []}");
    var insert = connection.prepareStatement(
        "INSERT INTO items (name, amount, key, at, day, wait, body, doc, rate) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
        Statement.RETURN_GENERATED_KEYS);
    // From the fifth use on, a statement is prepared on the server and its values are binary.
    for (int i = 0; i < 8; i++) {
      Object[] row = {"żółć " + i, new BigDecimal("-12345.675"), new UUID(i, -1),
          OffsetDateTime.parse("2024-03-31T01:30:00.5Z"), LocalDate.of(2024, 2, 29),
          new PGInterval("1 year -3 days 04:05:06"), new byte[] {0, -1}, document, (float) i / 4};
      for (int column = 0; column < row.length; column++) insert.setObject(column + 1, row[column]);
      insert.addBatch();
    }
    System.out.println(Arrays.toString(insert.executeBatch()));
    print(insert.getGeneratedKeys(), "id");

    var select = connection.prepareStatement("SELECT * FROM items WHERE id = ANY (?) AND at > ? ORDER BY id");
    for (long i = 1; i <= 8; i++) {
      select.setArray(1, connection.createArrayOf("bigint", new Long[] {i, null}));
      select.setTimestamp(2, new Timestamp(0));
      var rows = select.executeQuery();
      rows.next();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        System.out.print(Arrays.deepToString(new Object[] {rows.getObject(column)}));
      }
      System.out.println();
    }
    var shape = select.getMetaData();
    for (int i = 1; i <= shape.getColumnCount(); i++) {
      System.out.println(List.of(shape.getColumnName(i), shape.getColumnTypeName(i), shape.getPrecision(i),
          shape.getScale(i), shape.isNullable(i), shape.isAutoIncrement(i), shape.getTableName(i)));
    }
  }

  static void transactions(Connection connection) throws SQLException {
    System.out.println(List.of(connection.isValid(5), connection.getTransactionIsolation(), connection.getSchema()));
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    var statement = connection.createStatement();
    var savepoint = connection.setSavepoint();
    try {
      statement.execute("INSERT INTO items (name) VALUES ('żółć 1')");
    } catch (PSQLException error) {
      var said = error.getServerErrorMessage();
      System.out.println(Arrays.asList(said.getSQLState(), said.getConstraint(), said.getTable(), said.getDetail()));
      connection.rollback(savepoint);
    }
    statement.setFetchSize(3);
    print(statement.executeQuery("SELECT id FROM items ORDER BY id DESC"), "id");
    statement.setMaxRows(1);
    System.out.println(statement.executeUpdate("UPDATE items SET rate = 0"));
    connection.commit();
    connection.setAutoCommit(true);
    System.out.println(connection.getTransactionIsolation());
  }

  static void calls(Connection connection) throws SQLException {
    connection.createStatement().execute(
        "CREATE FUNCTION fee(n int) RETURNS int LANGUAGE sql AS 'SELECT n / 10';"
        + "CREATE FUNCTION split(n int, OUT half int, OUT note text) LANGUAGE sql AS 'SELECT n / 2, n::text';"
        + "CREATE PROCEDURE pay(n int, OUT paid int) LANGUAGE plpgsql AS 'BEGIN paid := n + 1; END'");
    var fee = connection.prepareCall("{? = call fee(?)}");
    var split = connection.prepareCall("{call split(?, ?, ?)}");
    var pay = connection.prepareCall("CALL pay(?, ?)");
    fee.registerOutParameter(1, Types.INTEGER);
    split.registerOutParameter(2, Types.INTEGER);
    split.registerOutParameter(3, Types.VARCHAR);
    pay.registerOutParameter(2, Types.INTEGER);
    for (int n = 0; n < 800; n += 100) {
      fee.setInt(2, n);
      split.setInt(1, n);
      pay.setInt(1, n);
      for (var call : List.of(fee, split, pay)) call.execute();
      System.out.println(fee.getInt(1) + " " + split.getInt(2) + " " + split.getString(3) + " " + pay.getInt(2));
    }
  }

  public static void main(String[] arguments) throws Exception {
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    System.setOut(new PrintStream(System.out, true, "UTF-8"));
    try (var connection = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
      values(connection);
      calls(connection);
      transactions(connection);
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      System.out.println(copy.copyIn("COPY items (name) FROM STDIN (FORMAT csv)", new StringReader("\"a,b\"\n")));
      copy.copyOut("COPY (SELECT name, at FROM items ORDER BY id) TO STDOUT", System.out);

      var catalog = connection.getMetaData();
      print(catalog.getSchemas(null, "public"), "TABLE_SCHEM");
      print(catalog.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE", "REMARKS");
      print(catalog.getColumns(null, "public", "items", "%"), "COLUMN_NAME", "TYPE_NAME", "DATA_TYPE", "COLUMN_SIZE",
          "DECIMAL_DIGITS", "IS_NULLABLE", "COLUMN_DEF", "ORDINAL_POSITION", "IS_AUTOINCREMENT");
    }
  }
}
