package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;

/** One item of a FROM clause, or a write's target, and what its statement does with it. */
public final class Source {
  /** A condition that all its rows in the result meet, as in {@code column = value}. */
  record Constraint(String column, String operator, List<Term> values) {
    /** The operator whose one value is an array. */
    static final String AMONG = "= any";
  }

  /** Stands for it in sets. Sources that share one only make each other's proofs fail. */
  final long bit;

  /** Its own alias, even behind that of a join. */
  final String name;

  public final Set<String> aliases = new HashSet<>();
  final List<Constraint> constraints = new ArrayList<>();
  public final @Nullable Table table;
  public final ResultFacts rows;

  /** The table's columns that the statement reads. */
  public long used = Table.EXISTENCE;

  /** The names of the columns that it reads, if it is no table. */
  public final Set<String> usedNames = new HashSet<>(0);

  /** The places of those that it has read since a {@link PartFinder} last looked. */
  final BitSet usedPlaces = new BitSet(0);

  /** Those of the table's that decide which rows it takes. */
  long tested;

  /** The schema that its table was named with, if it has no alias. Otherwise empty. */
  String schema = "";

  /** The same, even if it has an alias. */
  String qualifier = "";

  /** The subquery that it is, as long as its columns keep their names. */
  @Nullable Command query;

  /** The results that its rows come from, if it is a view, a WITH query or a subquery. */
  List<QueryResult> origins = List.of();

  /** The arguments of the {@code unnest} that it is, if it names its first columns. */
  List<Term> arrays = List.of();

  private boolean keepsNames = true;

  /** Whether an outer join may show nulls in its place. */
  boolean mayBeAbsent;

  /** The bits of the sources whose rows decide whether an outer join shows nulls in its place. */
  private long deciders;

  /** How many of its constraints hold only where it is shown. */
  private int conditional;

  private final int number;

  /** Whether its names for the table's columns are the catalog's. */
  private boolean plain;

  public Source(int number, String alias, @Nullable Table table, ResultFacts rows, boolean plain) {
    this.number = number;
    this.table = table;
    this.rows = rows;
    this.plain = plain;
    bit = 1L << number;
    name = alias;
    aliases.add(alias);
  }

  /** Gives it the name of a join that it is in, which hides its own and may rename its columns. */
  void hideBehind(From.Alias join) {
    aliases.clear();
    aliases.add(join.name());
    schema = "";
    plain &= join.columns().isEmpty();
    if (!join.columns().isEmpty()) {
      query = null;
      keepsNames = false;
      arrays = List.of();
      useAnyPlace();
    }
  }

  /** Notes an outer join that may show nulls for it, once that has given it its constraints. */
  void mayBeAbsent(long decidedBy) {
    mayBeAbsent = true;
    deciders |= decidedBy;
    conditional = constraints.size();
  }

  /**
   * Whether rows that differ only in the {@code open} sources, and are equal in some of its
   * columns, all have a row of it or all have nulls. No constraint holds for a null.
   */
  boolean isPresentAlike(long open, Collection<String> sorted) {
    return (deciders & open) == 0
        || constraints.size() > conditional
        || constraints.stream().anyMatch(it -> sorted.contains(it.column()))
        || (table != null && !table.hasKind("v") && sorted.stream().anyMatch(this::isKey));
  }

  /** Whether each of its columns surely is the one in that place of its {@link #origins}. */
  boolean showsItsOrigins() {
    return !origins.isEmpty() && keepsNames && rows.complete() && (table == null || plain);
  }

  int placeOf(String column) {
    return List.copyOf(rows.columns().keySet()).indexOf(column);
  }

  String nameAt(int place) {
    return List.copyOf(rows.columns().keySet()).get(place);
  }

  void useAnyPlace() {
    usedPlaces.set(0, rows.columns().size());
  }

  public boolean has(String column) {
    return rows.columns().containsKey(column);
  }

  boolean mayHave(String column) {
    return has(column) || !rows.complete() || (table != null && !plain);
  }

  /** Notes that a column is read. One that is not listed stands for all. */
  void use(String column, boolean testing) {
    long mask = table != null && plain ? table.maskOrAll(List.of(column)) : Table.ALL;
    used |= mask;
    if (table == null) {
      usedNames.add(column);
    }
    tested |= testing ? mask : 0;
    if (!has(column)) {
      useAnyPlace();
    } else if (rows.parts() != null) {
      usedPlaces.set(placeOf(column));
    }
  }

  /** A column. One that is not listed stands for anything that depends on the whole row. */
  Term term(String column) {
    ValueType type = rows.columns().get(column);
    ValueType known = type == null ? rows.anyType() : type.with(ValueType.Trait.VARIES);
    return new Term(
        new Expr.Name(List.of(column), false),
        Hashes.of(number, Hashes.of(column)),
        List.of(),
        bit,
        type == null ? null : new Term.Field(this, column),
        table == null ? known : known.with(ValueType.Trait.STORED));
  }

  /** The primary key, if its rows are objects of their own. */
  List<Catalog.Column> rowKey() {
    return table != null && plain ? table.key() : List.of();
  }

  /** The table's columns, if the statement's names for them surely are the catalog's. */
  List<Catalog.Column> columns() {
    return table != null && plain ? table.columns() : List.of();
  }

  boolean isKey(String column) {
    List<String> key = key();
    return key != null && key.contains(column);
  }

  /** Columns in which its rows differ, even as ORDER BY compares them, or null. */
  private @Nullable List<String> key() {
    return table == null || plain ? rows.key() : null;
  }

  /**
   * Whether one row at most has given values. Sorting fixes none by a unique key, which may be NULL
   * many times.
   */
  boolean isFixedBy(Collection<String> equal, Collection<String> sorted) {
    List<String> key = key();
    return (key != null && key.stream().allMatch(it -> equal.contains(it) || sorted.contains(it)))
        || (table != null && plain && table.uniqueKeys().stream().anyMatch(equal::containsAll));
  }
}
