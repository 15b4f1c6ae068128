# jhipster/generator-jhipster 8146, readysettech/readyset 1700: an ORM's @Lob field is a large object, which the JDBC driver reads by fast-path calls. Here it is only read.
# Right: the client gets its text, and the capture is usable.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c "CREATE TABLE memo (id int PRIMARY KEY, body oid); INSERT INTO memo VALUES (1, lo_from_bytea(0, 'water the ferns'))"
cat >"$W/Client.java" <<'J'
import java.sql.*;
public class Client {
  public static void main(String[] args) throws Exception {
    try (Connection c = DriverManager.getConnection(args[0] + "?user=postgres")) {
      c.setAutoCommit(false);
      ResultSet r = c.createStatement().executeQuery("SELECT body, lo_get(body) FROM memo WHERE id = 1");
      r.next();
      System.out.println(new String(args[1].equals("blob") ? r.getBlob(1).getBytes(1, 99) : r.getBytes(2)));
      c.commit();
    }
  }
}
J
cluster; start
[ "$(java -cp "$JAR" "$W/Client.java" "jdbc:postgresql://${GW#*@}" "$(when blob bytes)")" = 'water the ferns' ] || fail "the client failed"
stop; expect consistent
