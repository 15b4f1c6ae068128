package reprise.store.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.store.sql.Parsed;
import reprise.store.sql.Parsed.Assignment;
import reprise.store.sql.Parsed.Kind;

/** Parses the statements that need no snapshot: transaction control, settings and upkeep. */
final class SessionParser {
  private final TokenCursor in;

  SessionParser(TokenCursor in) {
    this.in = in;
  }

  Parsed statement() {
    if (in.atEnd()) {
      return Parsed.of(Kind.EMPTY, "");
    } else if (in.take("begin")) {
      skipNoiseWord();
      return new Parsed(Kind.BEGIN, "BEGIN", "", modes(true));
    } else if (in.take("start", "transaction")) {
      return new Parsed(Kind.BEGIN, "START TRANSACTION", "", modes(true));
    } else if (in.take("commit") || in.take("end")) {
      return end(Kind.COMMIT);
    } else if (in.take("rollback") || in.take("abort")) {
      return end(Kind.ROLLBACK);
    } else if (in.take("set")) {
      return new Parsed(Kind.SET, "SET", "", set());
    } else if (in.take("reset")) {
      return new Parsed(Kind.SET, "RESET", "", List.of(assignment(setting(), null, false)));
    } else if (in.take("show")) {
      return new Parsed(Kind.SHOW, "SHOW", setting(), List.of());
    } else if (in.take("deallocate", "prepare") || in.take("deallocate")) {
      return in.take("all")
          ? Parsed.of(Kind.DEALLOCATE, "DEALLOCATE ALL")
          : new Parsed(Kind.DEALLOCATE, "DEALLOCATE", in.name(), List.of());
    } else if (in.take("discard")) {
      if (!in.take("all")) {
        throw in.unsupportedAfter("discard");
      }
      return Parsed.of(Kind.DISCARD, "DISCARD ALL");
    } else if (in.sees("vacuum") || in.sees("analyze")) {
      String tag = in.next().name().toUpperCase(Locale.ROOT);
      while (!in.atEnd()) {
        in.next();
      }
      return Parsed.of(Kind.NO_OP, tag);
    }
    throw in.syntaxError();
  }

  private Parsed end(Kind kind) {
    skipNoiseWord();
    if (in.sees("to")) {
      throw SqlError.unsupported("ROLLBACK TO SAVEPOINT");
    }
    if (in.sees("prepared") || in.take("and")) {
      throw in.unsupportedAfter(kind.name());
    }
    return Parsed.of(kind, kind.name());
  }

  private List<Assignment> set() {
    if (in.take("session", "characteristics", "as", "transaction")) {
      return modes(false);
    }
    boolean local = !in.take("session") && in.take("local");
    if (in.take("transaction")) {
      return modes(true);
    }
    boolean timeZone = in.sees("time", "zone");
    String name = setting();
    if (!timeZone && !in.take("to") && !in.take("=")) {
      throw in.atEnd() ? in.syntaxError() : SqlError.unsupported("SET " + name);
    }
    boolean reset = in.take("default") || (timeZone && in.take("local"));
    return List.of(assignment(name, reset ? null : String.join(", ", in.list(this::value)), local));
  }

  /** A transaction's own mode ends with it, with or without LOCAL. */
  private static Assignment assignment(String name, @Nullable String value, boolean local) {
    return new Assignment(name, value, local || name.equals("transaction_read_only"));
  }

  private String setting() {
    if (in.take("time", "zone")) {
      return "timezone";
    }
    if (in.take("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    String name = in.label();
    return (in.take(".") ? name + "." + in.label() : name).toLowerCase(Locale.ROOT);
  }

  private String value() {
    String sign = in.take("-") ? "-" : "";
    return switch (in.peek().kind()) {
      case STRING -> new String(in.string(), UTF_8);
      case NUMBER -> sign + in.next().text();
      default -> in.label();
    };
  }

  /** Modes of this transaction, or else the session's defaults. */
  private List<Assignment> modes(boolean local) {
    String prefix = local ? "transaction_" : "default_transaction_";
    var modes = new ArrayList<Assignment>();
    while (!in.atEnd()) {
      if (in.take("isolation", "level")) {
        modes.add(new Assignment(prefix + "isolation", level(), local));
      } else if (in.take("read", "only")) {
        modes.add(new Assignment(prefix + "read_only", "on", local));
      } else if (in.take("read", "write")) {
        modes.add(new Assignment(prefix + "read_only", "off", local));
      } else if (in.sees("snapshot")) {
        throw SqlError.unsupported("SET TRANSACTION SNAPSHOT");
      } else if (!in.take("not", "deferrable") && !in.take("deferrable")) {
        throw in.syntaxError();
      }
      in.take(",");
    }
    return modes;
  }

  private String level() {
    for (String level : List.of("repeatable read", "read committed", "read uncommitted")) {
      if (in.take(level.split(" "))) {
        return level;
      }
    }
    throw in.sees("serializable") ? in.unsupportedAfter("isolation level") : in.syntaxError();
  }

  private void skipNoiseWord() {
    if (!in.take("work")) {
      in.take("transaction");
    }
  }
}
