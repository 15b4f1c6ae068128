package reprise.postgres.analysis.generated;

import java.util.List;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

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
  public List<String> follow(Effects effects, Exchange call) {
    SetCommand set = effects.setCommand().orElse(null);
    if (setInTransaction && (call.outcome.failed() || effects.verb == Verb.ROLLBACK_TO)) {
      schemas = List.of();
    } else if (set != null && set.isSet()) {
      if (set.name().equals("search_path") && !call.outcome.failed()) {
        schemas = parse(set.given());
        setInTransaction = true;
        setLocally |= set.local();
      }
    } else if (effects.session.changes
        || effects.isObscure()
        || set != null
        || effects.command.is(0, "discard")
        || call.is(Exchange.Flag.UNREPLAYED)) {
      schemas = List.of();
      setLocally |= effects.code.runsAtCommit;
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
