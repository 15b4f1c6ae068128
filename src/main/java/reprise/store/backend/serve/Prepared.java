package reprise.store.backend.serve;

import java.util.List;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Frontend;
import reprise.store.sql.Description;
import reprise.store.sql.Parsed;
import reprise.store.sql.ResultColumn;

/** A statement that a client has parsed. */
final class Prepared {
  private static final int OVERHEAD_BYTES = 200;

  final Parsed parsed;
  final Description description;

  private Statement latest;

  Prepared(Parsed parsed, String text, Description description) {
    this.parsed = parsed;
    this.description = description;
    // Inferred types are pinned: the client encodes its arguments for them from now on.
    latest =
        new Statement(text, false, description.parameterTypes(), List.of(), List.of(), List.of());
  }

  int size() {
    return latest.text().length();
  }

  /** About what it takes of the heap. */
  long bytes() {
    return OVERHEAD_BYTES + 2L * size() + 4L * description.parameterTypes().size();
  }

  /** The statement as a Bind message runs it. Equal formats give the same object again. */
  Statement bind(Frontend.Bind bind) {
    int parameters = description.parameterTypes().size();
    if (bind.arguments().size() != parameters) {
      throw new SqlError(
          SqlError.PROTOCOL_VIOLATION,
          "bind message supplies "
              + bind.arguments().size()
              + " parameters, but prepared statement \""
              + bind.statement()
              + "\" requires "
              + parameters);
    }
    if (!bind.parameterFormats().equals(latest.parameterFormats())
        || !bind.resultFormats().equals(latest.resultFormats())) {
      check(bind.parameterFormats(), parameters, "parameter");
      check(bind.resultFormats(), description.columns().size(), "result");
      List<Integer> columnTypes =
          bind.resultFormats().contains(1)
              ? description.columns().stream().map(ResultColumn::typeOid).toList()
              : List.of();
      latest =
          new Statement(
              latest.text(),
              false,
              latest.parameterTypes(),
              bind.parameterFormats(),
              bind.resultFormats(),
              columnTypes);
    }
    return latest;
  }

  private static void check(List<Integer> formats, int expected, String what) {
    if (formats.size() > 1 && formats.size() != expected) {
      throw new SqlError(
          SqlError.PROTOCOL_VIOLATION,
          "bind message has " + formats.size() + " " + what + " formats but needs " + expected);
    }
    for (int format : formats) {
      if (format != 0 && format != 1) {
        throw new SqlError(SqlError.INVALID_VALUE, "unsupported format code: " + format);
      }
    }
  }
}
