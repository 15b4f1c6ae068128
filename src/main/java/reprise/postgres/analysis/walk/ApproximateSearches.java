package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.text.Tokens;

/**
 * Finds whether a plan may answer a statement from an index that is not known to be exact, such as
 * pgvector's. A restore builds that index anew, and it then offers other rows.
 */
public final class ApproximateSearches {
  private static final Set<String> ON_NUMBERS = Tokens.words("< <= > >= + - * /");

  private final Schema schema;

  /** The uses of such indexes' operators that a scan may serve. */
  private final List<Term> searches = new ArrayList<>(0);

  public ApproximateSearches(Schema schema) {
    this.schema = schema;
  }

  /** Takes each operator, after its operands. */
  public void note(Term operator) {
    // No index serves a distance that is compared or computed with.
    if (ON_NUMBERS.contains(operator.symbol())) {
      operator.operands().forEach(this::dismiss);
    }
    if (schema.approximateIndexes.stream().anyMatch(index -> serves(index, operator))) {
      searches.add(operator);
    }
  }

  /** Takes the client's select list. What that only shows is computed for each row. */
  public void noteShown(List<Term> shown, List<Term> sorted) {
    shown.stream()
        .filter(term -> sorted.stream().noneMatch(it -> it.id() == term.id()))
        .forEach(this::dismiss);
  }

  public boolean areAmong(List<Effects.Access> accesses) {
    return schema.approximateIndexes.stream()
        .filter(index -> searches.stream().anyMatch(it -> serves(index, it)))
        .anyMatch(index -> accesses.stream().anyMatch(it -> covers(index, it)));
  }

  @SuppressWarnings("ReferenceEquality") // An equal term may stand where an index serves it.
  private void dismiss(Term term) {
    searches.removeIf(it -> it == term);
  }

  private static boolean serves(Catalog.Index index, Term operator) {
    return index.approximateOperators().contains(operator.symbol().split(" ", 2)[0]);
  }

  private boolean covers(Catalog.Index index, Effects.Access access) {
    Table table = access.table();
    return table == schema.tables.get(index.table())
        && (access.uses() & table.maskOrAll(index.columns())) != 0;
  }
}
