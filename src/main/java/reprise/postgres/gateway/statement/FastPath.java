package reprise.postgres.gateway.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.result.ResultColumns;
import reprise.postgres.sql.text.Sql;

/** A FunctionCall message for a large object, which is recorded as the query that does the same. */
public record FastPath(Frame message, ParsedStatement statement, Frontend.Bind bind) {
  private static final int BYTEA = 17;
  private static final int BIGINT = 20;
  private static final int INTEGER = 23;
  private static final int OID = 26;

  /** By their OIDs, which are the same in every version. */
  private static final Map<Integer, Builtin> FUNCTIONS =
      Map.ofEntries(
          function(715, "lo_create", OID, OID),
          function(952, "lo_open", INTEGER, OID, INTEGER),
          function(953, "lo_close", INTEGER, INTEGER),
          function(954, "loread", BYTEA, INTEGER, INTEGER),
          function(955, "lowrite", INTEGER, INTEGER, BYTEA),
          function(956, "lo_lseek", INTEGER, INTEGER, INTEGER, INTEGER),
          function(957, "lo_creat", OID, INTEGER),
          function(958, "lo_tell", INTEGER, INTEGER),
          function(964, "lo_unlink", INTEGER, OID),
          function(1004, "lo_truncate", INTEGER, INTEGER, INTEGER),
          function(3170, "lo_lseek64", BIGINT, INTEGER, BIGINT, INTEGER),
          function(3171, "lo_tell64", BIGINT, INTEGER),
          function(3172, "lo_truncate64", INTEGER, INTEGER, BIGINT),
          function(3457, "lo_from_bytea", OID, OID, BYTEA),
          function(3458, "lo_get", BYTEA, OID),
          function(3459, "lo_get", BYTEA, OID, BIGINT, INTEGER));

  private record Builtin(String name, int result, List<Integer> parameters) {
    ParsedStatement query(int format) {
      String places =
          IntStream.rangeClosed(1, parameters.size())
              .mapToObj(i -> "$" + i)
              .collect(Collectors.joining(", "));
      var query =
          new ParsedStatement(
              new Sql("SELECT pg_catalog." + name + "(" + places + ")", false), parameters, false);
      query.result =
          new ResultDescription(
              0,
              List.of(),
              List.of(result),
              List.of(),
              List.of(),
              ResultColumns.UNKNOWN,
              format == 1);
      return query;
    }
  }

  /** Null for a call of any other function. */
  public static @Nullable FastPath of(Frame message) {
    ByteReader in = message.body();
    Builtin function = FUNCTIONS.get(in.int32());
    if (function == null) {
      return null;
    }
    var formats = new ArrayList<Integer>();
    for (int left = in.int16(); left > 0; left--) {
      formats.add((int) in.int16());
    }
    List<byte @Nullable []> arguments = Fields.values(in);
    int format = in.int16();
    var call =
        new FastPath(
            message.copy(),
            function.query(format),
            new Frontend.Bind("", "", formats, arguments, List.of(format)));
    call.statement.fastPath = call;
    return call;
  }

  /** The DataRow with the value of a FunctionCallResponse, or the first part of that. */
  public static Frame asRow(Frame response) {
    var row = new ByteWriter(response.length() + Short.BYTES).int8('D');
    row.int32(Integer.BYTES + Short.BYTES + response.bodyLength() + response.missingBytes());
    row.int16(1).raw(response.bytes(), response.bodyOffset(), response.bodyLength());
    return new Frame(row.array(), 0, row.size());
  }

  private static Map.Entry<Integer, Builtin> function(
      int oid, String name, int result, Integer... parameters) {
    return Map.entry(oid, new Builtin(name, result, List.of(parameters)));
  }
}
