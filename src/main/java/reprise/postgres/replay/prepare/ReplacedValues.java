package reprise.postgres.replay.prepare;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.ProductionNames;
import reprise.postgres.sql.text.FreshCalls;
import reprise.postgres.sql.text.SteadySql;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/** Finds the changes that a replay cannot test, because it hands out production's values. */
public final class ReplacedValues {
  private static final long TIMESTAMPTZ = 1184;
  private static final Set<String> CLOCKS =
      Tokens.words(
          "clock_timestamp statement_timestamp timeofday now transaction_timestamp"
              + " current_timestamp current_date current_time localtimestamp localtime");

  private static final Pattern SETS_OWN_SETTING =
      Pattern.compile("(?i)\\bset_config\\b|\\bset\\s+(local\\s+|session\\s+)?\"?\\w+\\.");

  private final AsRestored restored;
  private final Schema production;
  private final Schema test;
  private final Map<String, String> defaults = new HashMap<>();
  private final Set<String> sequences = new HashSet<>();

  /** Those that are GENERATED ALWAYS, or may have been before an earlier run. */
  private final List<String> strictIdentities;

  private final List<Tokens> changedCode;

  /** The names by which a default may come to another value than production's. */
  private final Set<String> suspects;

  /** Whether a setting has changed whose readers are not known by name. */
  private final boolean hasUnlistedSetting;

  /**
   * @param settings the names of those that differ from production's, and can alter a value
   */
  public ReplacedValues(
      AsRestored restored, Schema production, Schema test, List<String> settings) {
    this.restored = restored;
    this.production = production;
    this.test = test;
    for (Catalog.Relation table : production.catalog().relations()) {
      table.columns().forEach(it -> defaults.put(ProductionNames.plain(id(table, it)), it.fill()));
    }
    production
        .catalog()
        .sequences()
        .forEach(it -> sequences.add(ProductionNames.plain(it.qualified())));
    strictIdentities =
        restored.definitions.only("identity").all().stream()
            .filter(it -> !it.text().equals("d"))
            .map(Definition::id)
            .toList();
    changedCode =
        restored.changed().only("routine|rule").all().stream()
            .map(it -> Tokens.of(it.text()))
            .toList();
    RestoredCode code = restored.definitions.only("routine|operator");
    var names = new HashSet<>(restored.changedCode());
    boolean unlisted = false;
    if (!names.isEmpty()) {
      // Dynamic SQL may compute the name of what it runs.
      names.add("execute");
    }
    if (Stream.of(restored.original, code)
        .flatMap(it -> it.all().stream())
        .anyMatch(it -> names.contains(it.name()) && SETS_OWN_SETTING.matcher(it.text()).find())) {
      names.add("current_setting");
    }
    for (String setting : settings) {
      switch (setting) {
        case "bytea_output" ->
            names.addAll(Tokens.words("bytea gen_random_bytes uuid_send digest"));
        case "extra_float_digits" -> names.add("random");
        case "lc_numeric", "lc_time", "lc_monetary" -> names.addAll(Tokens.words("to_char money"));
        case "role" -> names.addAll(Tokens.words("current_user current_role user"));
        case "search_path" ->
            production.catalog().routines().stream()
                .filter(it -> it.language().matches("sql|plpgsql"))
                .forEach(it -> names.add(it.name()));
        case "TimeZone", "DateStyle" -> names.addAll(CLOCKS);
        case "default_text_search_config" ->
            names.addAll(
                Tokens.words(
                    "to_tsvector json_to_tsvector jsonb_to_tsvector to_tsquery plainto_tsquery"
                        + " phraseto_tsquery websearch_to_tsquery ts_headline get_current_ts_config"
                        + " @@"));
        case "IntervalStyle" -> names.addAll(Tokens.words("interval age make_interval"));
        default -> unlisted |= !setting.contains(".");
      }
      names.add("current_setting");
    }
    suspects = code.withUsers(names);
    hasUnlistedSetting = unlisted;
  }

  /** The columns and sequences whose values something other than production's code makes. */
  public List<String> untested() {
    var untested = new ArrayList<String>();
    for (Catalog.Relation table : test.catalog().relations()) {
      for (Catalog.Column column : table.columns()) {
        if (isUntested(table, column)) {
          untested.add(id(table, column));
        }
      }
    }
    restored.changed().only("sequence").all().stream()
        .map(Definition::id)
        .filter(this::hasValuesOf)
        .forEach(untested::add);
    restored.changed().only("routine").all().stream()
        .filter(it -> FreshCalls.isOne(it.name()))
        .forEach(it -> untested.add("the columns that " + it.id() + " fills"));
    return untested;
  }

  /** Whether production had the sequence. */
  boolean hasValuesOf(String sequence) {
    return sequences.contains(ProductionNames.plain(sequence));
  }

  /** Whether a test database's default may give other values than it did as it was restored. */
  boolean isChanged(Catalog.Relation table, Catalog.Column column) {
    String original = original(table, column);
    return restored.isChanged("default", id(table, column))
        || (hasUnlistedSetting && !SteadySql.is(Tokens.of(original), Set.of()))
        || (new Definition("", "", "", original).mayUse(suspects)
            && !(column.type() == TIMESTAMPTZ && original.matches("(clock|statement)_\\w+\\(\\)")));
  }

  /** An identity is replayed as a default, which takes any value that a statement gives it. */
  private boolean isUntested(Catalog.Relation table, Catalog.Column column) {
    String original = original(table, column);
    if (original.isEmpty() || column.fill().isEmpty()) {
      return false;
    }
    return restored.isChanged("identity", id(table, column))
        || (strictIdentities.contains(id(table, column))
            && changedCode.stream()
                .anyMatch(it -> ExplicitValues.areIn(it, table.name(), column.name())))
        || (production.isVolatile(original)
            && isChanged(table, column)
            && (column.fill().contains(ColumnDefaults.TAKE) || test.isVolatile(column.fill())));
  }

  /** Production's default for the column, or empty. */
  private String original(Catalog.Relation table, Catalog.Column column) {
    return defaults.getOrDefault(ProductionNames.plain(id(table, column)), "");
  }

  private static String id(Catalog.Relation table, Catalog.Column column) {
    return table.qualified() + "." + column.name();
  }
}
