package reprise.store.sql;

import java.util.List;

/**
 * What a test sends to the store and to PostgreSQL alike.
 *
 * @param ordered whether the order of the rows is defined
 * @param copyData for COPY FROM, or else empty
 */
record Query(
    String sql,
    List<Parameter> parameters,
    boolean binaryResult,
    boolean ordered,
    String copyData) {

  /** A type OID of 0 leaves the type to the server. */
  record Parameter(int oid, boolean binary, byte[] value) {}

  static Query of(String sql) {
    return new Query(sql, List.of(), false, true, "");
  }

  static Query copy(String sql, String data) {
    return new Query(sql, List.of(), false, true, data);
  }
}
