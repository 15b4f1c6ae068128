package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.ValueType;

/**
 * What can be proved of the rows of one level that are equal in some expressions. A key fixes its
 * table's row, which may fix the key of a joined table, and so on. A form that is not known proves
 * nothing.
 */
final class Proofs {
  private final Scope scope;
  private final Set<Long> equal;

  /** The sources of which such rows may hold different rows. */
  private final List<Source> open;

  private final long openBits;

  /** Whether they are the groups of grouping sets, in which a key fixes no other column. */
  private final boolean ofSets;

  Proofs(Scope scope, List<Term> items) {
    this(scope, items, scope.sources);
  }

  /** The level's other sources than {@code among} are taken as fixed. */
  Proofs(Scope scope, List<Term> items, List<Source> among) {
    this(scope, items, among, false);
  }

  private Proofs(Scope scope, List<Term> items, List<Source> among, boolean ofSets) {
    this.scope = scope;
    this.ofSets = ofSets;
    equal = items.stream().map(Term::id).collect(Collectors.toSet());
    open = new ArrayList<>(among);
    while (!ofSets && open.removeAll(open.stream().filter(it -> isFixed(it, items)).toList())) {
      // Each source that is fixed may fix others.
    }
    openBits = bitsOf(open);
  }

  /** For the rows of one group, or of all if there are no groups. */
  static Proofs inGroup(Scope scope, List<Term> items) {
    List<Term> shared = scope.groupingSets ? List.of() : scope.groups;
    return new Proofs(scope, Stream.concat(items.stream(), shared.stream()).toList());
  }

  /** For the rows that are left once the level has grouped them, if it does. */
  static Proofs afterGrouping(Scope scope, List<Term> items) {
    return new Proofs(scope, items, scope.sources, scope.groupingSets);
  }

  List<Source> openSources() {
    return open;
  }

  /** Whether they are one and the same row. */
  boolean isOneRow() {
    return open.isEmpty() && !ofSets;
  }

  /**
   * Whether they are one row, or else come in one order. A sort is trusted to keep that only for a
   * list, since a large one breaks its ties by how much memory it has.
   */
  boolean hasOneOrder() {
    return isOneRow()
        || (scope.groups.isEmpty()
            && !ofSets
            && !scope.joinsSubquery
            && scope.sources.size() == 1
            && open.getFirst().rows.order() == ResultFacts.Order.FIXED
            && (equal.isEmpty() || open.getFirst().rows.listed()));
  }

  /** Whether they are in one group. */
  boolean isOneGroup() {
    return !ofSets
        && scope.groups.stream().allMatch(it -> equal.contains(it.id()) || looksAlike(it));
  }

  boolean looksAlike(List<Term> values) {
    return values.stream().allMatch(this::looksAlike);
  }

  private boolean looksAlike(Term value) {
    return (value.sources() & openBits) == 0
        || (equal.contains(value.id()) && hasOneLook(value.type()))
        || (!ofSets && !value.operands().isEmpty() && looksAlike(value.operands()));
  }

  private boolean hasOneLook(ValueType type) {
    if (!type.hasOneLook()) {
      return false;
    }
    scope.assumed.add(type.scale());
    return true;
  }

  private boolean isFixed(Source source, List<Term> items) {
    long unknown = bitsOf(open);
    Set<String> sorted =
        items.stream()
            .map(Term::field)
            .filter(Objects::nonNull)
            .filter(field -> field.source() == source)
            .map(Term.Field::column)
            .collect(Collectors.toSet());
    return source.isFixedBy(
            source.constraints.stream()
                .filter(it -> it.operator().equals("=") && it.values().size() == 1)
                .filter(it -> (it.values().getFirst().sources() & unknown) == 0)
                .map(Source.Constraint::column)
                .collect(Collectors.toSet()),
            sorted)
        && source.isPresentAlike(unknown, sorted)
        // A lateral subquery has one such row for each row of what it depends on.
        && (source.rows.correlated() & unknown & ~source.bit) == 0;
  }

  static long bitsOf(List<Source> sources) {
    return sources.stream().mapToLong(source -> source.bit).reduce(0, (a, b) -> a | b);
  }
}
