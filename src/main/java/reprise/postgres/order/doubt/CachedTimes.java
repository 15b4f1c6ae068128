package reprise.postgres.order.doubt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Objects;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.sql.text.ZoneChanges;

/** Finds the statements that may use a time which their session read under other settings. */
final class CachedTimes {
  private CachedTimes() {}

  /** Takes a session's next statement. Returns whether it is such a one. */
  static boolean follow(Action action, ZoneChanges zones) {
    CapturedSession client = action.transaction.client;

    Effects effects = action.footprint.effects;
    if (action.verb == Verb.SESSION || effects.changesSession()) {
      Tokens sql = effects.command();
      String text = action.call.statement.text();
      List<String> arguments =
          action.call.arguments.stream()
              .filter(Objects::nonNull)
              .map(it -> new String(it, ISO_8859_1))
              .toList();
      boolean inCode = effects.routines().stream().anyMatch(it -> ZoneChanges.mayBeIn(it.body()));
      if (inCode
          || ZoneChanges.mayBeIn(text)
          || arguments.stream().anyMatch("timezone"::equalsIgnoreCase)
          || (SetCommand.isResetAll(sql)
              && (zones.hasSet() || client.state.settings().containsKey("TimeZone")))) {
        zones.set(text + arguments, inCode);
      }
    }
    // The server reads a constant at the Parse, and a replay parses at the first run.
    boolean parsedOtherwise =
        action.call.is(Exchange.Flag.PARSED_UNDER_OTHER_TIMES)
            && (effects.times.hasZonedTime || effects.times.hasStyledDate);
    if (!action.footprint.cachesZonedTime()) {
      return parsedOtherwise;
    }
    zones.noteCode();
    return parsedOtherwise || zones.changed();
  }
}
