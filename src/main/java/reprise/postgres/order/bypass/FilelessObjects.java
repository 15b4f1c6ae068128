package reprise.postgres.order.bypass;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.sql.text.Tokens;

/**
 * Counts by name the lasting views, routines and types that recorded commits made and dropped. They
 * have no file, so in the server's log the drop of one looks like that of a temporary one.
 */
public record FilelessObjects(Map<String, Integer> made) {
  private static final Set<String> KINDS =
      Tokens.words("view function procedure aggregate type domain");

  /**
   * Whether a client of the gateways is known to have dropped each one that is gone.
   *
   * @param atStart the names of those that were there at the start and are gone at the end
   */
  public boolean accountsFor(List<String> atStart) {
    var left = new HashMap<>(made);
    atStart.forEach(name -> left.merge(name, 1, Integer::sum));
    return left.values().stream().allMatch(count -> count <= 0);
  }

  /** A drop under IF EXISTS, or one that a savepoint may have undone, need not have dropped any. */
  void note(CapturedTransaction committed) {
    for (Action action : committed.actions) {
      Tokens sql = action.footprint.effects.command();
      int kind = sql.slice(0, 5).find(0, KINDS);
      if (!action.footprint.effects.isExclusive() || !sql.isAny(kind, KINDS) || action.failed()) {
        continue;
      }
      if (sql.is(0, "create") && !sql.has("pg_temp", ".")) {
        made.merge(nameAt(sql.from(kind + 1)), 1, Integer::sum);
      } else if (sql.is(0, "drop") && !sql.is(kind + 1, "if", "exists") && !committed.nests) {
        sql.from(kind + 1).split(",").forEach(it -> made.merge(nameAt(it), -1, Integer::sum));
      }
    }
  }

  private static String nameAt(Tokens qualified) {
    return qualified.name(qualified.is(1, ".") ? 2 : 0);
  }
}
