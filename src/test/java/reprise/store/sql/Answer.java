package reprise.store.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import reprise.model.ByteReader;

/** All that a client sees of a statement. A failure has only its SQLSTATE. */
record Answer(
    String sqlState,
    String tag,
    List<Integer> parameterTypes,
    List<ResultColumn> columns,
    List<String> rows) {

  static Answer failure(String sqlState) {
    return new Answer(sqlState, "", List.of(), List.of(), List.of());
  }

  /** The body of a DataRow, with one character for each byte. */
  static String row(ByteReader body) {
    var fields = new ArrayList<String>();
    for (int left = body.int16(); left > 0; left--) {
      int length = body.int32();
      fields.add(length < 0 ? "<null>" : new String(body.raw(length), ISO_8859_1));
    }
    return String.join("|", fields);
  }

  boolean failed() {
    return !sqlState.isEmpty();
  }

  Answer sorted() {
    return new Answer(sqlState, tag, parameterTypes, columns, rows.stream().sorted().toList());
  }
}
