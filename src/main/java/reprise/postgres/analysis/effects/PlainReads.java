package reprise.postgres.analysis.effects;

import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.sql.text.Verb;

/** Tells which queries need little of a gateway's probes. Gateways and ordering both go by it. */
public final class PlainReads {
  private PlainReads() {}

  /** Whether it is a query that leaves nothing, and reads under one snapshot. */
  public static boolean include(Effects query) {
    return query.verb == Verb.QUERY
        && query.accesses.stream().allMatch(it -> it.mode() == Effects.Mode.READ)
        && query.generation.values.isEmpty()
        && !(query.mayWrite()
            || query.hasEffectsBeyondRows()
            || query.seesOwnWrites()
            || query.isExclusive()
            || query.isExecute()
            || query.generation.peeksAtSequences
            || query.session.exportsSnapshot);
  }

  /** Whether such a query asks for some keys or values in each table, and so meets few commits. */
  public static boolean isNarrow(Effects query) {
    return !(query.code.readsAnything || query.largeObjects.reads)
        && query.accesses.stream().allMatch(it -> isNarrow(it, query.selections.get(it)));
  }

  private static boolean isNarrow(Effects.Access read, @Nullable Selection selection) {
    return read.rows() instanceof RowReach.Keys
        || (selection != null && !selection.columns().isEmpty());
  }
}
