package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Touch;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.kv.Counters;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.syntax.StoreParser;
import reprise.store.sql.table.Column;
import reprise.store.sql.table.Keys;
import reprise.store.sql.table.Relation;
import reprise.store.sql.table.Sequence;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.StoreTable;
import reprise.store.sql.table.TableView;

/** Runs one change to the schema. Like any write, it takes effect when its transaction commits. */
final class SchemaChange {
  private static final int MAX_COLUMNS = 1600;
  private static final int MAX_KEY_COLUMNS = 32;

  private final Execution execution;
  private final Transaction transaction;

  private SchemaChange(Execution execution) {
    this.execution = execution;
    this.transaction = execution.transaction;
  }

  static StatementPlan plan(StoreCommand.Ddl ddl) {
    return new StatementPlan() {
      @Override
      public List<ResultColumn> columns() {
        return List.of();
      }

      @Override
      public CompletableFuture<StatementResult> run(Execution execution) {
        return new SchemaChange(execution)
            .run(ddl)
            .thenApply(_ -> new StatementResult(tag(ddl), false, 0));
      }
    };
  }

  static String tag(StoreCommand.Ddl ddl) {
    return switch (ddl) {
      case StoreCommand.CreateTable _ -> "CREATE TABLE";
      case StoreCommand.CreateSequence _ -> "CREATE SEQUENCE";
      case StoreCommand.Drop drop -> drop.sequences() ? "DROP SEQUENCE" : "DROP TABLE";
      case StoreCommand.Truncate _ -> "TRUNCATE TABLE";
      case StoreCommand.AddPrimaryKey _ -> "ALTER TABLE";
    };
  }

  private CompletableFuture<Done> run(StoreCommand.Ddl ddl) {
    return switch (ddl) {
      case StoreCommand.CreateTable create -> createTable(create);
      case StoreCommand.CreateSequence(
              String name,
              boolean ifMissing,
              long start,
              long increment) ->
          isFree(name, ifMissing)
              ? startSequences(List.of(new Sequence(name, 0, start, increment, "")))
              : Futures.done();
      case StoreCommand.Drop drop -> drop(drop);
      case StoreCommand.Truncate truncate -> truncate(truncate);
      case StoreCommand.AddPrimaryKey add -> addPrimaryKey(add);
    };
  }

  private CompletableFuture<Done> createTable(StoreCommand.CreateTable create) {
    String name = create.name();
    if (create.ifMissing() && !isFree(name, true)) {
      return Futures.done();
    }
    if (create.columns().size() > MAX_COLUMNS) {
      throw new SqlError("54011", "tables can have at most " + MAX_COLUMNS + " columns");
    }
    var columns = new ArrayList<Column>();
    var sequences = new ArrayList<Sequence>();
    for (StoreCommand.ColumnDefinition column : create.columns()) {
      String defaultSql = column.defaultSql();
      if (column.serial()) {
        sequences.add(new Sequence(sequenceName(name, column.name(), sequences), 0, 1, 1, name));
        defaultSql = "nextval(" + quote(quote(sequences.getLast().name(), "\""), "'") + ")";
      }
      columns.add(new Column(column.name(), column.type(), column.notNull(), defaultSql));
    }
    var table = new StoreTable(name, columns, List.of());
    for (List<String> key : create.keys()) {
      table = withKey(table, key);
    }
    table.requireDistinct(columns.stream().map(Column::name).toList());
    isFree(name, false);
    StoreTable keyed = table;
    return startSequences(sequences)
        .thenApply(
            done -> {
              List<Column> checked = keyed.columns().stream().map(this::checkDefault).toList();
              transaction.define(name, new StoreTable(name, checked, keyed.key()));
              return done;
            });
  }

  /** A timestamptz literal is read in the zone of the session that creates the table. */
  private Column checkDefault(Column column) {
    var binder = new Binder(transaction.catalog(), List.of(), false);
    try {
      Defaults.bind(binder, column);
    } finally {
      binder.namesUsed().forEach(this::find);
    }
    if (!binder.parameterTypes().isEmpty()) {
      throw new SqlError(SqlError.UNDEFINED_PARAMETER, "a default cannot have parameters");
    }
    return Defaults.withFixedInstants(column, transaction.catalog(), execution.frame.zone);
  }

  /** PostgreSQL's choice: table_column_seq, cut to fit, with a number if that is taken. */
  private String sequenceName(String table, String column, List<Sequence> chosen) {
    for (int attempt = 0; ; attempt++) {
      String suffix = attempt == 0 ? "_seq" : "_seq" + attempt;
      String first = table;
      String second = column;
      while ((first + "_" + second + suffix).getBytes(UTF_8).length > StoreParser.MAX_NAME_BYTES) {
        if (first.length() > second.length()) {
          first = first.substring(0, first.offsetByCodePoints(first.length(), -1));
        } else {
          second = second.substring(0, second.offsetByCodePoints(second.length(), -1));
        }
      }
      String name = first + "_" + second + suffix;
      if (find(name) == null && chosen.stream().noneMatch(other -> other.name().equals(name))) {
        return name;
      }
    }
  }

  /** Defines each sequence with a counter that was never used. */
  private CompletableFuture<Done> startSequences(List<Sequence> sequences) {
    if (sequences.isEmpty()) {
      return Futures.done();
    }
    return execution
        .frame
        .inputs
        .nextValues(Counters.GENERATIONS, 1)
        .thenApply(
            generation -> {
              for (Sequence old : sequences) {
                transaction.define(
                    old.name(),
                    new Sequence(
                        old.name(), generation, old.start(), old.increment(), old.owner()));
              }
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> drop(StoreCommand.Drop drop) {
    readDefinitions(drop.names());
    StoreCatalog before = transaction.catalog();
    var sequences = new ArrayList<String>();
    for (String name : drop.names().stream().distinct().toList()) {
      if (find(name) == null && drop.ifExists()) {
        continue;
      }
      if (!drop.sequences()) {
        table(name);
        for (Sequence sequence : ownedBy(name)) {
          transaction.define(sequence.name(), null);
          sequences.add(sequence.name());
        }
      } else if (!transaction.catalog().require(name, Sequence.class).owner().isEmpty()) {
        throw new SqlError("2BP01", "cannot drop sequence " + name + ": a column depends on it");
      } else {
        sequences.add(name);
      }
      transaction.define(name, null);
    }
    if (drop.cascades()) {
      sequences.forEach(sequence -> requireUnused(sequence, before));
    }
    return Futures.done();
  }

  /** CASCADE would have to drop the defaults that name the sequence. */
  private void requireUnused(String sequence, StoreCatalog before) {
    execution.read(Touch.wholeTable(Touch.Mode.READ, Touch.EVERY_TABLE));
    if (transaction.catalog().tables().stream()
        .flatMap(table -> table.columns().stream())
        .anyMatch(column -> Defaults.uses(column, sequence, before))) {
      throw SqlError.unsupported("CASCADE to a default that names the sequence " + sequence);
    }
  }

  private CompletableFuture<Done> truncate(StoreCommand.Truncate truncate) {
    readDefinitions(truncate.tables());
    var restarted = new ArrayList<Sequence>();
    for (String name : truncate.tables()) {
      execution.view(table(name)).clear();
      restarted.addAll(truncate.restartIdentity() ? ownedBy(name) : List.of());
    }
    return startSequences(restarted);
  }

  /** Every row is written again under its new key. */
  private CompletableFuture<Done> addPrimaryKey(StoreCommand.AddPrimaryKey add) {
    execution.read(StoreCatalog.definition(add.table()));
    StoreTable old = transaction.catalog().require(add.table(), StoreTable.class);
    StoreTable keyed = withKey(old, add.columns());
    var scan = new Scan(new Access(old, null), execution.forLastRead(), Long.MAX_VALUE);
    scan.freeze();
    transaction.define(keyed.name(), keyed);
    TableView view = execution.view(keyed);
    var withNull = new ArrayList<Scan.Match>();
    return scan.forEach(
            page -> {
              for (Scan.Match match : page) {
                if (keyed.hasKey(match.values())) {
                  byte[] key = Keys.of(keyed, match.values());
                  if (view.latest(key, null) != null) {
                    throw keyed.duplicateKey();
                  }
                  view.put(key, keyed.encode(match.values()));
                } else if (withNull.isEmpty()) {
                  withNull.add(match);
                }
              }
              return Futures.done();
            })
        .thenApply(
            done -> {
              // PostgreSQL reports a duplicate before a null.
              withNull.forEach(match -> keyed.checkNotNull(match.values()));
              return done;
            });
  }

  private static StoreTable withKey(StoreTable table, List<String> names) {
    List<Integer> key = table.requireDistinct(names);
    if (!table.key().isEmpty()) {
      throw new SqlError(
          SqlError.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + table.name() + "\" are not allowed");
    }
    if (key.size() > MAX_KEY_COLUMNS) {
      throw new SqlError("54011", "a key can have at most " + MAX_KEY_COLUMNS + " columns");
    }
    var columns = new ArrayList<>(table.columns());
    for (int index : key) {
      Column column = columns.get(index);
      columns.set(index, new Column(column.name(), column.declared(), true, column.defaultSql()));
    }
    return new StoreTable(table.name(), columns, key);
  }

  /** A name that is taken is an error unless it is {@code tolerated}. */
  private boolean isFree(String name, boolean tolerated) {
    boolean free = find(name) == null;
    if (!free && !tolerated) {
      throw new SqlError(SqlError.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    return free;
  }

  /** A replay may get past the name at which production failed. */
  private void readDefinitions(List<String> names) {
    names.stream().skip(1).forEach(name -> execution.read(StoreCatalog.definition(name)));
  }

  private @Nullable Relation find(String name) {
    execution.read(StoreCatalog.definition(name));
    return transaction.catalog().find(name);
  }

  /** The commit will conflict with a change to any of its rows. */
  private StoreTable table(String name) {
    execution.read(Touch.wholeTable(Touch.Mode.READ, name));
    return transaction.catalog().require(name, StoreTable.class);
  }

  private List<Sequence> ownedBy(String table) {
    List<Sequence> owned = transaction.catalog().ownedBy(table);
    owned.forEach(sequence -> find(sequence.name()));
    return owned;
  }

  private static String quote(String text, String mark) {
    return mark + text.replace(mark, mark + mark) + mark;
  }
}
