package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.objects.ResultParts.Part;

/**
 * Sorts what the client's query is found to depend on into {@link ResultParts}. Each call takes all
 * that has been followed since the last. For any other level of a statement it does nothing.
 */
final class PartFinder {
  private final Analysis analysis;
  private final Scope scope;
  private final boolean own;
  private final List<Part> rows = new ArrayList<>();
  private final List<Part> columns = new ArrayList<>();

  /** The columns of each source that earlier parts have read. */
  private final Map<Source, Long> used = new HashMap<>();

  private final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);

  PartFinder(Analysis analysis, Scope scope, boolean own) {
    this.analysis = analysis;
    this.scope = scope;
    this.own = own;
  }

  void decidesRows() {
    if (own) {
      rows.add(take());
    }
  }

  void isColumn() {
    if (own) {
      columns.add(take());
    }
  }

  /** As when the query sorts by it. */
  void columnDecidesRows(int index) {
    if (own) {
      rows.add(columns.get(index));
    }
  }

  /** {@code separate} is false if the columns have a say in which rows there are. */
  void finish(boolean separate) {
    decidesRows();
    used.forEach((source, columns) -> source.used |= columns);
    analysis.effects.doubts.addAll(doubts);
    if (own && separate && !analysis.recurses) {
      analysis.effects.parts = new ResultParts(rows, columns);
    }
  }

  private Part take() {
    Trace trace = analysis.cut();
    doubts.addAll(trace.doubts);
    var reads = new ArrayList<>(trace.accesses);
    for (Source source : scope.sources) {
      if (source.table != null && source.used != 0) {
        Rows keys = new Keys(source, scope, analysis).selected();
        reads.add(
            new Effects.Access(source.table, Effects.Mode.READ, keys, source.used, 0, 0, false));
      }
      used.merge(source, source.used, (a, b) -> a | b);
      source.used = 0;
    }
    return new Part(trace.doubts, reads);
  }
}
