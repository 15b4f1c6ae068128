package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.catalog.Triggers;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/**
 * A client's INSERT or UPDATE that alone writes to its table, so that the table's row changes show
 * which values it gave to columns.
 */
public final class OwnWrite {
  /** Stands for a value that had no effect. A replay keeps its own. */
  public static final String UNUSED = "\u001E";

  public final Table table;

  /** Whether a row that it proposes may leave no change. */
  public final boolean dropsRows;

  /** The columns that no trigger sets. */
  private final Set<String> stored = new HashSet<>();

  /** Those whose proposed values an upsert takes for the row that it updates. */
  private final Set<String> copied = new HashSet<>();

  /** Those whose proposed values have no effect if it updates. */
  private final Set<String> discarded = new HashSet<>();

  private final Set<String> names;

  private OwnWrite(Schema schema, Table table, Effects effects) {
    this.table = table;
    names = Set.copyOf(table.qualifiedNames());
    dropsRows = effects.writing.mayDropRows.contains(table);
    var triggers = new Triggers(schema, table);
    long hidden = effects.writing.indirect ? triggers.usedEarly() : 0;
    if (effects.count(table, Effects.Mode.INSERT) > 0) {
      hidden |= triggers.assigned(Catalog.Trigger.INSERT);
    }
    if (effects.count(table, Effects.Mode.UPDATE) > 0) {
      hidden |= triggers.assigned(Catalog.Trigger.UPDATE);
    }
    for (String column : table.rows().columns().keySet()) {
      if ((hidden & table.maskOrAll(List.of(column))) == 0) {
        stored.add(column);
      }
    }
  }

  public static @Nullable OwnWrite of(Schema schema, @Nullable Command command, Effects effects) {
    String name =
        switch (command) {
          case Command.Insert it when it.rows() != null -> it.target().name();
          case Command.Change it when it.kind() == Command.Change.Kind.UPDATE -> it.target().name();
          case null, default -> "";
        };
    if (name.isEmpty() || effects.maySubcommit() || effects.isExecute()) {
      return null;
    }
    Table table = schema.table(name);
    Command.Insert upsert =
        command instanceof Command.Insert it && it.onConflict() == Command.OnConflict.UPDATE
            ? it
            : null;
    List<Effects.Access> writes =
        effects.accesses.stream().filter(it -> it.table() == table && it.changes() != 0).toList();
    if (writes.size() != (upsert == null ? 1 : 2)
        || table.columnsOf(name).isEmpty()
        || !table.parts.stream().allMatch(it -> it.kind().matches("[rp]"))) {
      return null;
    }
    var write = new OwnWrite(schema, table, effects);
    if (upsert != null) {
      write.followProposals(upsert, effects.command, new Triggers(schema, table).usedEarly());
    }
    return write;
  }

  /** Those that an execution made to the table, if they were recorded and show all its rows. */
  public Optional<List<RowChange>> changes(Exchange call, WritingTransaction writer) {
    return writer
        .changes(call)
        .map(all -> all.stream().filter(it -> names.contains(it.table())).toList())
        .filter(it -> !call.outcome.failed() && it.size() == call.outcome.rowCount());
  }

  /** What the statement gave a column in that change, or null if that is not known. */
  public @Nullable String given(RowChange change, String column) {
    String cell = stored.contains(column) ? change.after().get(column) : null;
    return cell == null || cell.isEmpty() || !canBeListed(cell) ? null : cell;
  }

  /** Whether a replay can tell the value from the marks in a list of given ones. */
  public static boolean canBeListed(String value) {
    return !value.equals(UNUSED) && !value.startsWith(UNUSED + "+") && value.indexOf('\u001F') < 0;
  }

  /**
   * Whether what a client's upsert proposed for a column may have had an effect, though the row
   * that it updated has another value there.
   */
  public static boolean hidesProposal(Schema schema, Effects effects, Table table, String column) {
    OwnWrite own = effects.ownWrite;
    if (places(effects.command, "conflict").length == 0
        || effects.count(table, Effects.Mode.UPDATE) == 0
        || (own != null && own.copied.contains(column) && own.stored.contains(column))) {
      return false;
    }
    long used = proposalsUsed(table, effects.command) | new Triggers(schema, table).usedEarly();
    for (Catalog.Column it : table.filled()) {
      used |= it.derived() && (used & table.bit(it)) != 0 ? table.mentioned(it.fill()) : 0;
    }
    return ((used | table.checkedMask()) & table.maskOrAll(List.of(column))) != 0;
  }

  private static long proposalsUsed(Table table, Tokens sql) {
    long used = 0;
    for (int at : places(sql, "excluded")) {
      boolean named = sql.is(at + 1, ".") && table.hasColumn(sql.name(at + 2));
      used |= named ? table.mask(List.of(sql.name(at + 2))) : Table.ALL;
    }
    return used;
  }

  /** What an INSERT proposed for a column in each of those changes, or none if that is unknown. */
  public List<String> proposed(List<RowChange> changes, String column) {
    var values = new ArrayList<String>(changes.size());
    for (RowChange change : changes) {
      String value =
          change.kind() == RowChange.Kind.INSERT || copied.contains(column)
              ? given(change, column)
              : discarded.contains(column) ? UNUSED : null;
      if (value == null) {
        return List.of();
      }
      values.add(value);
    }
    return values;
  }

  private void followProposals(Command.Insert upsert, Tokens sql, long readByTriggers) {
    for (Command.Assignment it : upsert.assignments()) {
      if (!it.partial()
          && it.value()
              .equals(new Expr.Name(List.of("excluded", it.columns().getFirst()), false))) {
        copied.add(it.columns().getFirst());
      }
    }
    long decisive = readByTriggers | proposalsUsed(table, sql);
    for (int at : places(sql, "conflict")) {
      // The arbiter's columns, if it lists them and has no predicate.
      Tokens listed = sql.is(at + 1, "(") ? sql.inside(at + 1) : null;
      decisive |=
          listed != null && sql.is(at + listed.size() + 3, "do")
              ? table.mentioned(listed.text())
              : table.constrainedMask();
    }
    for (Catalog.Column column : table.filled()) {
      decisive |= column.derived() ? table.mentioned(column.fill()) : 0;
    }
    for (String column : table.rows().columns().keySet()) {
      if ((decisive & table.maskOrAll(List.of(column))) == 0 && !table.mayReject(column)) {
        discarded.add(column);
      }
    }
  }

  private static int[] places(Tokens sql, String name) {
    return IntStream.range(0, sql.size()).filter(i -> sql.name(i).equals(name)).toArray();
  }
}
