package reprise.postgres.order.cuts;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Request;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.order.doubt.UnfollowedCode;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Judges which schema changes can be run again on the way to a cut. */
final class Redefinitions {
  private static final Set<String> RETYPING = Tokens.words("type rename");
  private static final Set<String> OF_A_DROP =
      Tokens.words(
          "table view materialized function procedure column schema domain if exists cascade"
              + " restrict public");
  private static final Set<String> UNTYPED =
      Tokens.words("index constraint trigger policy default not");
  private static final Set<String> QUERYING = Tokens.words("select join using");

  private final UnfollowedCode code;
  private final Set<String> dropped = new HashSet<>();

  Redefinitions(UnfollowedCode code) {
    this.code = code;
  }

  boolean mayRedefine(Action action) {
    return action.verb == Verb.SCHEMA
        || Set.of(UnfollowedCode.Reach.SCHEMA, UnfollowedCode.Reach.ANYTHING)
            .contains(code.of(action.footprint).reach());
  }

  /** Takes them in their order. It tells whether a name may have another type afterwards. */
  boolean mayRetype(Action action) {
    Effects effects = action.footprint.effects;
    if (action.verb != Verb.SCHEMA) {
      UnfollowedCode.Extent extent = code.of(action.footprint);
      return extent.reach() == UnfollowedCode.Reach.ANYTHING
          || (extent.reach() == UnfollowedCode.Reach.SCHEMA
              && !Collections.disjoint(extent.words(), RETYPING));
    }
    Tokens sql = effects.command();
    boolean again =
        !sql.is(0, "drop") && !sql.is(0, "truncate") && namesIn(sql).anyMatch(dropped::contains);
    Tokens gone = sql.from(Math.min(sql.size(), sql.find(0, Set.of("drop")) + 1));
    if (!gone.isAny(0, UNTYPED)) {
      namesIn(gone).filter(it -> !OF_A_DROP.contains(it)).forEach(dropped::add);
    }
    return again || (sql.is(0, "alter") && (sql.from(2).hasAny(RETYPING) || gone.has("add")));
  }

  /** Whether it may leave a table whose writes no row change repeats. */
  static boolean hidesRows(Action action) {
    Tokens sql = action.footprint.effects.command();
    return sql.has("unlogged") || sql.has("enable", "always") || sql.has("enable", "replica");
  }

  /** Whether its statements write the same, if all get the rows that the last one found. */
  static boolean ignoresOtherCommits(CapturedTransaction transaction) {
    var locked = new HashSet<String>();
    List<Action> statements =
        transaction.actions.stream().filter(it -> it.kind() != Request.Kind.AUXILIARY).toList();
    for (Action action : statements.subList(0, statements.size() - 1)) {
      Effects effects = action.footprint.effects;
      Tokens sql = effects.command();
      if (action.verb == Verb.SCHEMA) {
        if (sql.is(0, "refresh")
            || sql.has("into")
            || (sql.slice(0, 3).hasAny(Set.of("table", "materialized"))
                && sql.is(0, "create")
                && sql.find(0, Set.of("as")) < sql.size())) {
          return false;
        } else if (sql.is(1, "table")) {
          namesIn(sql.slice(2, sql.find(2, Set.of("(", "add", "alter", "drop"))))
              .forEach(locked::add);
        }
      } else if (action.kind() == Request.Kind.WRITE
          && !action.locksAllItReads()
          && !new SessionResidue(action.footprint).onlyUsesLargeObjects()
          && (effects.isOpaque()
              || sql.hasAny(QUERYING)
              || sql.from(2).has("from")
              || !effects.rewrittenTables().allMatch(locked::contains))) {
        return false;
      }
    }
    return true;
  }

  private static Stream<String> namesIn(Tokens sql) {
    return IntStream.range(0, sql.size()).mapToObj(sql::name).filter(it -> !it.isEmpty());
  }
}
