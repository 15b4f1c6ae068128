package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.OwnWrite;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Finds a statement's {@link OwnWrite}, and the columns whose values its row changes show. */
public final class OwnWriteFinder {
  private OwnWriteFinder() {}

  static @Nullable OwnWrite of(Schema schema, @Nullable Command command, Effects effects) {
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
    var write = new OwnWrite(table, effects.writing.mayDropRows.contains(table));
    followTriggers(write, schema, effects);
    if (upsert != null) {
      followProposals(write, upsert, effects.command, new Triggers(schema, table).usedEarly());
    }
    return write;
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

  private static void followTriggers(OwnWrite write, Schema schema, Effects effects) {
    Table table = write.table;
    var triggers = new Triggers(schema, table);
    long hidden = effects.writing.indirect ? triggers.usedEarly() : 0;
    if (effects.count(table, Effects.Mode.INSERT) > 0) {
      hidden |= triggers.assigned(Catalog.Trigger.INSERT);
    }
    if (effects.count(table, Effects.Mode.UPDATE) > 0) {
      hidden |= triggers.assigned(Catalog.Trigger.UPDATE);
    }
    for (String column : table.columnTypes().keySet()) {
      if ((hidden & table.maskOrAll(List.of(column))) == 0) {
        write.stored.add(column);
      }
    }
  }

  private static long proposalsUsed(Table table, Tokens sql) {
    long used = 0;
    for (int at : places(sql, "excluded")) {
      boolean named = sql.is(at + 1, ".") && table.hasColumn(sql.name(at + 2));
      used |= named ? table.mask(List.of(sql.name(at + 2))) : Table.ALL;
    }
    return used;
  }

  private static void followProposals(
      OwnWrite write, Command.Insert upsert, Tokens sql, long readByTriggers) {
    Table table = write.table;
    for (Command.Assignment it : upsert.assignments()) {
      if (!it.partial()
          && it.value()
              .equals(new Expr.Name(List.of("excluded", it.columns().getFirst()), false))) {
        write.copied.add(it.columns().getFirst());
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
    for (String column : table.columnTypes().keySet()) {
      if ((decisive & table.maskOrAll(List.of(column))) == 0 && !table.mayReject(column)) {
        write.discarded.add(column);
      }
    }
  }

  private static int[] places(Tokens sql, String name) {
    return IntStream.range(0, sql.size()).filter(i -> sql.name(i).equals(name)).toArray();
  }
}
