package reprise.postgres.order.doubt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Bounds what a transaction taints when it is ordered against every table. A refresh changes only
 * its view. For code that cannot be read, the row changes show what it wrote, and its words what
 * else it may write in a replay.
 */
final class TaintBounds {
  private static final Set<String> OF_ROWS = Tokens.words("insert update delete merge truncate");
  private static final Set<String> OF_SCHEMA = Tokens.words("create alter drop");
  private static final Set<String> TEMPORARY = Tokens.words("temp temporary pg_temp");
  private static final Set<Doubt> UNBOUNDED =
      EnumSet.of(Doubt.UNREPLAYED, Doubt.REMOTE, Doubt.SCHEMA_CHANGE);

  private final Schema schema;
  private final UnfollowedCode code;

  TaintBounds(Schema schema) {
    this.schema = schema;
    code = new UnfollowedCode(schema);
  }

  /** Gives some of a transaction's touches, with that of every table replaced if it can be. */
  List<Touch> narrow(List<Touch> touches, CapturedTransaction transaction) {
    if (touches.stream().noneMatch(TaintBounds::isEverything)) {
      return touches;
    }
    var narrow = new ArrayList<>(touches);
    narrow.removeIf(TaintBounds::isEverything);
    for (Action action : transaction.actions) {
      if (action.mayDrop() && !action.footprint.effects.keepsDefinitions()) {
        Set<String> tables = tablesOf(action);
        if (tables == null) {
          return touches;
        }
        tables.forEach(it -> narrow.add(Touch.wholeTable(Touch.Mode.WRITE, it)));
      }
    }
    return narrow;
  }

  /** Filling one that is there counts too. */
  boolean mayMakeTemporaryTable(Action action) {
    return !Collections.disjoint(code.of(action.footprint).words(), TEMPORARY)
        || action.footprint.changes.stream()
            .anyMatch(it -> !isEverything(it.rows()) && schema.mayBeTransient(it.rows().table()));
  }

  boolean mayUseTemporaryTable(Action action) {
    return action.footprint.uses.stream().anyMatch(it -> schema.mayBeTransient(it.rows().table()));
  }

  boolean isView(Touch rows) {
    return schema.table(rows.table()).qualifiedNames().stream()
        .allMatch(it -> it.startsWith(Table.MATERIALIZED));
  }

  /** Null if it may be any. */
  private @Nullable Set<String> tablesOf(Action action) {
    Footprint footprint = action.footprint;
    List<RowChange> changes = footprint.values.rowChanges().orElse(null);
    if (changes == null
        || action.verb == Verb.SCHEMA
        || footprint.effects.defersCode()
        || !Collections.disjoint(footprint.doubts, UNBOUNDED)) {
      return null;
    }
    UnfollowedCode.Extent extent = code.of(footprint);
    var words = new HashSet<>(extent.words());
    var commands = new HashSet<>(extent.commands());
    var prefixes = new HashSet<>(extent.prefixes());
    boolean beyondPartitions = extent.beyondPartitions();
    for (byte[] argument : action.call.arguments) {
      if (argument != null) {
        String text = new String(argument, UTF_8);
        UnfollowedCode.collect(text, words, commands, prefixes);
        beyondPartitions |= UnfollowedCode.definesBeyondPartitions(text);
      }
    }
    boolean writes = !Collections.disjoint(commands, OF_ROWS) || onlyTruncates(footprint, words);
    boolean defines = !Collections.disjoint(words, OF_SCHEMA);
    if (prefixes.contains("")
        || (defines ? beyondPartitions && !schema.changesOnlyPartitions() : !writes)) {
      return null;
    }
    var tables = new TreeSet<String>();
    changes.stream()
        .flatMap(it -> it.truncated().isEmpty() ? Stream.of(it.table()) : it.truncated().stream())
        .distinct()
        .forEach(it -> tables.add(schema.table(Tokens.of(it).lastName()).name()));
    if (writes) {
      words.stream().filter(schema::hasTable).forEach(it -> tables.add(schema.table(it).name()));
      schema.catalog().relations().stream()
          .map(Catalog.Relation::name)
          .filter(name -> prefixes.stream().anyMatch(name.toLowerCase(Locale.ROOT)::startsWith))
          .forEach(it -> tables.add(schema.table(it).name()));
      tables.addAll(footprint.values.undecodedTables());
    }
    tables.add(Taints.TRANSIENT);
    return tables;
  }

  /** A TRUNCATE is ordered as a schema change, but code that could be read names its tables. */
  private static boolean onlyTruncates(Footprint footprint, Set<String> words) {
    return words.contains("truncate")
        && !words.contains("cascade")
        && !words.contains("execute")
        && !footprint.doubts.contains(Doubt.UNREADABLE);
  }

  private static boolean isEverything(Touch touch) {
    return touch.table().equals(Touch.EVERY_TABLE);
  }
}
