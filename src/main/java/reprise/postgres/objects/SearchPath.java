package reprise.postgres.objects;

import java.util.List;
import reprise.postgres.raw.Exchange;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** A session's search path, for as long as a plain SET is known to have given it. */
public final class SearchPath {
  /** Empty if it is not known. */
  private List<String> schemas;

  private boolean setInTransaction;
  private boolean setLocally;

  /** Takes the setting's value, or nothing. */
  public SearchPath(String initial) {
    schemas = parse(Tokens.of(initial));
  }

  /** Takes the session's next statement, and gives the schemas in which it sought its names. */
  List<String> follow(Effects effects, Exchange call) {
    Tokens sql = effects.command;
    if (setInTransaction && (call.outcome.failed() || effects.verb == Verb.ROLLBACK_TO)) {
      schemas = List.of();
    } else if (sql.is(0, "set")) {
      int name = sql.is(1, "local") || sql.is(1, "session") ? 2 : 1;
      boolean isPath = sql.name(name).equalsIgnoreCase("search_path") && !sql.is(name + 1, ".");
      if ((isPath || sql.is(name, "schema")) && !call.outcome.failed()) {
        schemas = parse(sql.from(isPath ? name + 2 : name + 1));
        setInTransaction = true;
        setLocally |= sql.is(1, "local");
      }
    } else if (effects.changesSession
        || effects.isObscure()
        || sql.is(0, "reset")
        || sql.is(0, "discard")
        || call.is(Exchange.Flag.UNREPLAYED)) {
      schemas = List.of();
      setLocally |= effects.defersCode;
    }
    return call.is(Exchange.Flag.BOUND_EARLY) ? List.of() : schemas;
  }

  public void endTransaction(boolean committed) {
    if (setLocally || (setInTransaction && !committed)) {
      schemas = List.of();
    }
    setInTransaction = false;
    setLocally = false;
  }

  private static List<String> parse(Tokens list) {
    List<String> names =
        list.split(",").stream()
            .map(it -> it.size() == 1 ? it.name(0) + it.string(0) : "")
            .toList();
    return names.stream().allMatch(it -> it.matches("(?!default$|current$)[\\w-]{1,63}"))
        ? names
        : List.of();
  }
}
