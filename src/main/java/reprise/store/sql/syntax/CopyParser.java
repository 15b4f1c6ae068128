package reprise.store.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Token.Kind;
import reprise.store.sql.syntax.StoreCommand.Output;

/** Parses COPY, with its options in parentheses or in the older style. */
final class CopyParser {
  private final TokenCursor in;
  private boolean csv;
  private boolean header;
  private byte @Nullable [] delimiter;
  private byte @Nullable [] nullText;

  CopyParser(TokenCursor in) {
    this.in = in;
  }

  StoreCommand copy(Supplier<StoreCommand.Select> select) {
    in.expect("copy");
    if (in.take("(")) {
      if (!in.sees("select")) {
        throw in.unsupportedAfter("copy of");
      }
      StoreCommand.Select query = select.get();
      in.expect(")", "to");
      return new StoreCommand.CopyTo(query, format());
    }
    String table = in.relation();
    List<String> columns = in.sees("(") ? in.parenthesized(in::name) : List.of();
    if (in.take("from")) {
      return new StoreCommand.CopyFrom(table, columns, format());
    }
    in.expect("to");
    List<Output> outputs =
        columns.isEmpty()
            ? List.of(new Output(new SyntaxNode.Star(null), null))
            : columns.stream()
                .map(name -> new Output(new SyntaxNode.ColumnName(null, name), null))
                .toList();
    var from = new StoreCommand.Source(table, table);
    return new StoreCommand.CopyTo(
        new StoreCommand.Select(outputs, from, null, List.of(), null, null), format());
  }

  private StoreCommand.CopyFormat format() {
    if (in.peek().kind() == Kind.STRING || in.sees("program")) {
      throw SqlError.unsupported("COPY with a file or a program");
    }
    if (!in.take("stdin")) {
      in.expect("stdout");
    }
    in.take("with");
    if (in.take("(")) {
      do {
        option();
      } while (in.take(","));
      in.expect(")");
    }
    while (!in.atEnd()) {
      option();
    }
    byte[] separator = delimiter != null ? delimiter : new byte[] {(byte) (csv ? ',' : '\t')};
    if (separator.length != 1) {
      throw SqlError.unsupported("a COPY delimiter of other than one byte");
    }
    String forbidden = csv ? "\r\n\"" : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
    if (forbidden.indexOf(separator[0]) >= 0) {
      throw new SqlError(SqlError.INVALID_VALUE, "COPY cannot use this delimiter");
    }
    return new StoreCommand.CopyFormat(
        csv,
        separator[0],
        nullText != null ? nullText : (csv ? "" : "\\N").getBytes(UTF_8),
        header);
  }

  private void option() {
    if (in.take("format")) {
      String format = in.peek().kind() == Kind.STRING ? new String(in.string(), UTF_8) : in.label();
      csv = format.equals("csv");
      if (!csv && !format.equals("text")) {
        throw SqlError.unsupported("COPY FORMAT " + format.toUpperCase(Locale.ROOT));
      }
    } else if (in.take("csv")) {
      csv = true;
    } else if (in.take("header")) {
      header = flag();
    } else if (in.take("freeze")) {
      flag();
    } else if (in.take("delimiter", "as") || in.take("delimiter")) {
      delimiter = in.string();
    } else if (in.take("null", "as") || in.take("null")) {
      nullText = in.string();
    } else {
      throw in.unsupportedAfter("copy with");
    }
  }

  private boolean flag() {
    if (in.peek().kind() == Kind.NUMBER) {
      return in.integer() != 0;
    }
    return in.take("on") || in.take("true") || !(in.take("off") || in.take("false"));
  }
}
