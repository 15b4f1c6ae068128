package reprise.postgres.analysis.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Parser;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.PasswordMask;
import reprise.postgres.sql.text.Tokens;

/**
 * What a database's catalog says about which statement touches what.
 *
 * @param user who read it
 * @param majorVersion the server's, or null in a capture before format 4
 * @param indexes none in a capture before format 5
 * @param signatures none in a capture before format 10, which has no {@code stableBuiltins} either
 * @param tableCode none in a capture before format 11, which has no {@code routineTypes} either
 * @param exactFields the names that some row types with floats have for fields, and none for a
 *     field that holds floats. None in a capture before format 13.
 * @param comparesTextExactly whether it has no nondeterministic collation, which a routine's
 *     variables might get from its arguments. False in a capture before format 13.
 */
public record Catalog(
    String user,
    List<Relation> relations,
    List<Routine> routines,
    List<Sequence> sequences,
    List<Type> types,
    List<String> eventTriggers,
    List<Setting> settings,
    List<String> volatileBuiltins,
    @Nullable Integer majorVersion,
    List<Index> indexes,
    List<Signatures.Signature> signatures,
    List<String> stableBuiltins,
    List<TableCode> tableCode,
    List<RoutineTypes> routineTypes,
    List<String> exactFields,
    Boolean comparesTextExactly) {
  /** Lower OIDs are the same on every server. */
  public static final int FIRST_USER_OID = 16_384;

  public Catalog {
    indexes = Objects.requireNonNullElse(indexes, List.of());
    signatures = Objects.requireNonNullElse(signatures, List.of());
    stableBuiltins = Objects.requireNonNullElse(stableBuiltins, List.of());
    tableCode = Objects.requireNonNullElse(tableCode, List.of());
    routineTypes = Objects.requireNonNullElse(routineTypes, List.of());
    exactFields = Objects.requireNonNullElse(exactFields, List.of());
    comparesTextExactly = Objects.requireNonNullElse(comparesTextExactly, false);
  }

  /**
   * A table or a view.
   *
   * @param kind as in {@code pg_class}
   * @param ancestors the tables that it is a partition or heir of, the topmost first
   * @param key its primary key, if that is checked at once and covers all its rows
   * @param uniques the definitions of its other unique and exclusion indexes
   * @param onAccess the SQL that any access runs: a view's query, or policies
   * @param checks the SQL that a write runs: constraints, or a materialized view's query
   * @param defers true if a constraint on it may be checked at commit
   */
  public record Relation(
      long oid,
      String name,
      String qualified,
      String kind,
      List<String> ancestors,
      List<Column> columns,
      List<String> key,
      List<String> uniques,
      List<ForeignKey> foreignKeys,
      List<Trigger> triggers,
      String onAccess,
      String checks,
      boolean defers,
      boolean hasRules) {
    /** The OID of what {@link WindowCatalog} reads from a definition, which may be only a part. */
    public static final long DEFINED_IN_WINDOW = 0;

    /** The kind of such a one that is temporary. */
    public static final String TEMPORARY = "temporary";

    /** The kind of such a one that neither end has, and that all sessions saw. */
    public static final String SHARED = "shared";

    /** The kind of such a one that may give the table's keys another meaning. */
    public static final String REKEYED = "rekeyed";

    /** The kind of such a one that may leave a hole in the table's row changes. */
    public static final String UNDECODED = "undecoded";

    public Relation {
      onAccess = PasswordMask.maskIfOutgoing(onAccess);
      checks = PasswordMask.maskIfOutgoing(checks);
    }

    /** One that the capture made a partition or an heir. */
    public static Relation heir(String name, String parent) {
      return bare(name, "", List.of(parent), List.of());
    }

    /** One that the capture defined, with no columns and no code. */
    public static Relation bare(
        String name, String kind, List<String> ancestors, List<String> uniques) {
      return new Relation(
          DEFINED_IN_WINDOW,
          name,
          name,
          kind,
          ancestors,
          List.of(),
          List.of(),
          uniques,
          List.of(),
          List.of(),
          "",
          "",
          false,
          false);
    }
  }

  /**
   * @param deterministic false if values that look different may be equal, as 1.0 and 1.00 are
   * @param fill its default or generating expression, or empty
   * @param derived true if it is computed from other columns
   * @param checked true if its type has a domain's check. Captures before format 6 do not say.
   * @param always true if it is an identity that is GENERATED ALWAYS. Those before 10 do not say.
   * @param scale that of a {@code numeric} or the width of a {@code char}, and 0 for an {@code
   *     interval} that is rounded. Null if it has no such modifier, or before format 13.
   * @param holdsFloats true if its type has floats in it. Captures before format 13 do not say.
   */
  public record Column(
      String name,
      int number,
      long type,
      boolean deterministic,
      String fill,
      boolean derived,
      Boolean checked,
      Boolean always,
      @Nullable Integer scale,
      Boolean holdsFloats) {
    public Column {
      holdsFloats = Objects.requireNonNullElse(holdsFloats, false);
      checked = Objects.requireNonNullElse(checked, false);
      always = Objects.requireNonNullElse(always, false);
      fill = PasswordMask.maskIfOutgoing(fill);
    }
  }

  /**
   * @param acts true if a change to the parent changes its children
   * @param setsDefault true if that may give them their defaults
   */
  public record ForeignKey(
      String parent,
      List<String> columns,
      List<String> parentColumns,
      boolean acts,
      Boolean setsDefault) {
    /** Captures before format 4 do not say. */
    public ForeignKey {
      setsDefault = Objects.requireNonNullElse(setsDefault, false);
    }

    /** Its columns in the order of the parent's given ones, or none if it lacks one of those. */
    public List<String> columnsFor(List<String> parentKey) {
      return parentColumns.containsAll(parentKey)
          ? parentKey.stream().map(it -> columns.get(parentColumns.indexOf(it))).toList()
          : List.of();
    }

    /** Captures before format 4 list its columns in their tables' order, and not in pairs. */
    public boolean isLike(ForeignKey other) {
      return parent.equals(other.parent)
          && acts == other.acts
          && setsDefault.equals(other.setsDefault)
          && Set.copyOf(columns).equals(Set.copyOf(other.columns))
          && Set.copyOf(parentColumns).equals(Set.copyOf(other.parentColumns));
    }
  }

  /** {@code type} holds the bits of {@code pg_trigger.tgtype}. */
  public record Trigger(String routine, int type, String definition) {
    public static final int ROW = 1;
    public static final int BEFORE = 2;
    public static final int INSERT = 4;
    public static final int DELETE = 8;
    public static final int UPDATE = 16;
    public static final int TRUNCATE = 32;
    public static final int INSTEAD = 64;

    public Trigger {
      definition = PasswordMask.mask(definition);
    }

    public boolean is(int bits) {
      return (type & bits) == bits;
    }

    /** Its WHEN clause, or nothing. */
    public String condition() {
      Tokens sql = Tokens.of(definition);
      return sql.inside(sql.find(0, Set.of("when")) + 1).text();
    }

    /** Whether it may run at its transaction's commit. */
    public boolean isDeferrable() {
      Tokens sql = Tokens.of(definition);
      return sql.has("initially", "deferred")
          || (sql.has("deferrable") && !sql.has("not", "deferrable"));
    }

    /** Whether its routine gets the changed rows as a table. */
    public boolean seesAllRows() {
      return Tokens.of(definition).has("referencing");
    }

    /** The names of those tables, among other words. */
    public List<String> transitionTables() {
      Tokens sql = Tokens.of(definition);
      int first = sql.find(0, Set.of("referencing"));
      return IntStream.range(first, sql.find(first, Set.of("for", "execute")))
          .mapToObj(sql::name)
          .toList();
    }

    /** Its routine's {@code TG_ARGV}, with an empty string for each that is no word or string. */
    public List<String> argv() {
      Tokens sql = Tokens.of(definition);
      Tokens list = sql.inside(sql.find(sql.find(0, Set.of("execute")), Set.of("(")));
      return list.split(",").stream().map(it -> it.string(0) + it.name(0)).toList();
    }

    /** The strings that its routine is given. A client may write them as names. */
    public List<String> arguments() {
      Tokens sql = Tokens.of(definition);
      Tokens call = sql.from(sql.find(0, Set.of("execute")));
      return IntStream.range(0, call.size()).mapToObj(i -> call.string(i) + call.name(i)).toList();
    }
  }

  /**
   * An operator counts as one. So do an aggregate, whose body calls its parts, and a type's casts
   * and checks, under the name {@code ::type}.
   *
   * @param firstRow true for a SQL function that returns no set
   * @param parameters their names. Captures before format 5 have none.
   * @param settings the names in its SET clauses, and {@code lock_timeout=VALUE}. Captures before
   *     format 6 have none.
   * @param signature null unless it is in SQL or PL/pgSQL and a catalog of format 13 shows it
   */
  public record Routine(
      String name,
      String language,
      String volatility,
      boolean firstRow,
      String body,
      List<String> parameters,
      List<String> settings,
      @Nullable List<Parameter> signature) {
    private static final Pattern RETURNS_ROWS = Pattern.compile("(?i)return\\s+(query|next)");

    public Routine {
      body = isCutOff(language) ? PasswordMask.mask(body) : PasswordMask.maskIfOutgoing(body);
      parameters = Objects.requireNonNullElse(parameters, List.of());

      // Any other value may be a secret.
      settings =
          Objects.requireNonNullElse(settings, List.<String>of()).stream()
              .map(it -> it.startsWith("lock_timeout=") ? it : it.split("=", 2)[0])
              .toList();
    }

    /** For one that no catalog shows. */
    public Routine(
        String name,
        String language,
        String volatility,
        boolean firstRow,
        String body,
        List<String> parameters) {
      this(name, language, volatility, firstRow, body, parameters, List.of(), null);
    }

    /** Those that stay defined after a call, with an empty value. */
    public Stream<String> customSettings() {
      return settings.stream().filter(it -> it.matches("[^=]*\\.[^=]*"));
    }

    public boolean isReadable() {
      return language.equals("sql") || language.equals("plpgsql") || isAggregate();
    }

    public Code parse(Parser parser) {
      return language.equals("plpgsql") ? parser.plPgSql(body, name, parameters) : parser.sql(body);
    }

    /** What follows its own code: its parameters' defaults, and the code of their types. */
    public String appendix() {
      int start = body.indexOf("\n;");
      return start < 0 ? "" : body.substring(start + 2);
    }

    public boolean mayReturnRows() {
      return language.equals("sql") ? !firstRow : RETURNS_ROWS.matcher(body).find();
    }

    public boolean isAggregate() {
      return language.equals("aggregate");
    }

    /** Whether a restore replaces it for its language, unless the user trusts it. */
    public boolean isCutOff() {
      return isCutOff(language);
    }

    private static boolean isCutOff(String language) {
      return !Outside.SAFE_LANGUAGES.contains(language) && !language.equals("aggregate");
    }
  }

  /**
   * A routine's.
   *
   * @param name empty if it has none
   * @param number as in {@code $1}, or 0 if the code has none for it
   * @param place that of its argument in a call, from 1, or 0 if it takes none
   * @param type 0 if it is variadic, or none of the server's own or a domain over one
   */
  public record Parameter(String name, int number, int place, long type, boolean isReturned) {}

  /** {@code cached} is true if sessions may take its values in batches, which no probe counts. */
  public record Sequence(long oid, String name, String qualified, long increment, boolean cached) {
    /** For one whose cache or increment changes in a capture. */
    public Sequence uncountable() {
      return new Sequence(oid, name, qualified, increment, true);
    }
  }

  /**
   * @param rejects true if a row can fail it: by a key, an expression or a value's size
   * @param columns those that it holds or computes on. None in a capture before format 6.
   * @param approximateOperators those that it serves, unless its method is known to be exact. None
   *     in a capture before format 8.
   */
  public record Index(
      String name,
      String table,
      boolean rejects,
      List<String> columns,
      List<String> approximateOperators) {
    public Index {
      approximateOperators = Objects.requireNonNullElse(approximateOperators, List.of());
      columns = Objects.requireNonNullElse(columns, List.of());
    }
  }

  /**
   * A routine that a table runs on its rows for an index, an exclusion constraint or its partition
   * key: in an expression, a predicate or an operator class.
   *
   * @param onlySampled true if it is for extended statistics, so that only ANALYZE runs it
   */
  public record TableCode(String table, String routine, boolean onlySampled) {}

  /**
   * What a routine's types decide. One that returns no set and takes no float or {@code numeric}
   * has none.
   *
   * @param floats the parameters that hold floats, by name and as {@code $1}, and such fields of
   *     the others, as {@code row.field}
   * @param decimals likewise, those that are {@code numeric}. None in a capture before format 13.
   */
  public record RoutineTypes(
      String name, boolean returnsSet, List<String> floats, List<String> decimals) {
    public RoutineTypes {
      decimals = Objects.requireNonNullElse(decimals, List.of());
    }
  }

  /** One of the database's own types. {@code scalar} is false if its binary form holds OIDs. */
  public record Type(long oid, String qualified, boolean scalar) {}

  /** A default from ALTER ROLE, or from ALTER DATABASE if the role is empty. */
  public record Setting(String role, String name, String value) {}

  public static Catalog read(Database database) {
    String json = database.text(Database.script(Catalog.class, "catalog.sql"));
    return Json.MAPPER.treeToValue(
        CatalogPasswords.masked(Json.MAPPER.readTree(json)), Catalog.class);
  }

  /** Whether a relation lies in it. The default search path begins with the user's own schema. */
  public boolean usesSchema(String name) {
    return relations.stream().anyMatch(it -> Tokens.of(it.qualified).name(0).equals(name));
  }

  /** The routines of C extensions that are not known to keep within the database. */
  public List<String> unknownCompiledCode() {
    return routines.stream()
        .filter(it -> it.language.equals("unknown c"))
        .map(Routine::name)
        .toList();
  }

  /** Everything that either catalog has, for a window in which the schema may have changed. */
  public Catalog union(Catalog later) {
    return new Catalog(
        user,
        union(relations, later.relations),
        union(routines, later.routines),
        union(sequences, later.sequences),
        union(types, later.types),
        union(eventTriggers, later.eventTriggers),
        settings,
        volatileBuiltins,
        majorVersion,
        union(indexes, later.indexes),
        union(signatures, later.signatures),
        stableBuiltins,
        union(tableCode, later.tableCode),
        union(routineTypes, later.routineTypes),
        exactFields.stream().filter(Set.copyOf(later.exactFields)::contains).toList(),
        comparesTextExactly && later.comparesTextExactly);
  }

  /** Its routines, and its relations that have no parent. */
  public Set<Object> withoutPartitions() {
    return Stream.concat(routines.stream(), relations.stream().filter(it -> it.ancestors.isEmpty()))
        .collect(Collectors.toSet());
  }

  /** With more definitions. */
  public Catalog with(
      List<Relation> moreRelations,
      List<Routine> moreRoutines,
      List<Sequence> moreSequences,
      List<TableCode> moreCode,
      List<RoutineTypes> moreTypes) {
    return union(
        new Catalog(
            user,
            moreRelations,
            moreRoutines,
            moreSequences,
            List.of(),
            List.of(),
            settings,
            volatileBuiltins,
            majorVersion,
            List.of(),
            List.of(),
            List.of(),
            moreCode,
            moreTypes,
            exactFields,
            comparesTextExactly));
  }

  /**
   * One for its server's version. Where that is not known, no word is taken as reserved in error.
   */
  public Parser parser() {
    return new Parser(Objects.requireNonNullElse(majorVersion, 0));
  }

  private static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
