package reprise.postgres.analysis.nondeterminism;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.walk.DeepStack;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.Scope;
import reprise.postgres.sql.text.Tokens;

/**
 * What the values that a statement makes up can decide, beside the values that it stores.
 *
 * @param mayFail whether code or a constraint refuses it
 * @param mayBeUnfit whether they give an error as they are computed on, or meet any constraint
 * @param sequences those whose draws they decide. An empty name may be any.
 * @param changesSession whether it changes its session, or to what
 */
public record Consequences(
    boolean mayFail, boolean mayBeUnfit, Set<String> sequences, boolean changesSession) {
  public static final Consequences NONE = new Consequences(false, false, Set.of(), false);

  private static final Pattern RAISES =
      Pattern.compile(
          "(?i)\\b(raise\\s++(?!debug|log|info|notice|warning|;)|assert\\s|into\\s+strict\\s)");

  public static Consequences of(Schema schema, Effects effects) {
    return DeepStack.call(() -> of(Nondeterminism.ofMadeUpValues(schema, effects)));
  }

  private static Consequences of(Nondeterminism found) {
    Effects effects = found.effects;
    return new Consequences(
        found.mayRaise || effects.accesses.stream().anyMatch(it -> mayBeRefused(it, found)),
        found.computes || effects.accesses.stream().anyMatch(it -> meetsConstraint(it, found)),
        effects.generation.values.stream()
            .filter(it -> it.table() == null ? found.decidesDraws : picksRows(it.table(), found))
            .filter(it -> it.table() == null || !it.sequence().isEmpty())
            .map(Effects.Generated::sequence)
            .collect(Collectors.toSet()),
        found.changesSession);
  }

  /** Whether any of the routines that it reaches can raise an error of its own. */
  public static boolean mayRaise(Effects effects) {
    return effects.routines().stream()
        .anyMatch(it -> it.name().startsWith("::") || raises(it.body()));
  }

  static boolean raises(String code) {
    return RAISES.matcher(code).find();
  }

  private static boolean mayBeRefused(Effects.Access write, Nondeterminism found) {
    Table table = write.table();
    if (write.changes() == 0) {
      return false;
    }
    long open = found.openIn(table) & write.changes();
    boolean isChecked =
        table.columnTypes().entrySet().stream()
            .filter(it -> it.getValue().is(ValueType.Trait.TIME))
            .map(Map.Entry::getKey)
            .anyMatch(it -> (open & table.mask(List.of(it))) != 0 && isChecked(table, it));
    return (write.mode() != Effects.Mode.DELETE && (isChecked || checksByChance(table, found)))
        || (picksRows(table, found) && mayMeetKey(write, found.effects));
  }

  private static boolean meetsConstraint(Effects.Access write, Nondeterminism found) {
    Table table = write.table();
    long constrained =
        table.isPartitioned()
            ? Table.ALL
            : Table.EXISTENCE | table.constrainedMask() | table.maskWhere(Catalog.Column::checked);
    return (found.openIn(table) & write.changes() & constrained) != 0;
  }

  private static boolean isChecked(Table table, String column) {
    return table.definitions.stream().anyMatch(it -> Tokens.of(it.checks()).has(column));
  }

  private static boolean checksByChance(Table table, Nondeterminism found) {
    return table.definitions.stream()
        .flatMap(it -> Stream.of(it.checks(), it.onAccess()))
        .anyMatch(
            code ->
                found.decides(
                    new Scope(new Scope.Context(true, null, Set.of())),
                    it -> it.routines.sql(code, null)));
  }

  /** Whether a key may turn away a write to a row that production left alone. */
  private static boolean mayMeetKey(Effects.Access write, Effects effects) {
    Table table = write.table();
    long generated =
        table.mask(
            effects.generation.values.stream()
                .filter(it -> it.table() == table)
                .map(Effects.Generated::column)
                .toList());
    long keys = (table.keyMask() | table.uniqueMask()) & ~generated;
    return write.mode() == Effects.Mode.DELETE
        ? table.children.stream().anyMatch(it -> !it.key().acts())
        : (write.changes() & keys) != 0 && !effects.handlesConflicts(table);
  }

  private static boolean picksRows(Table table, Nondeterminism found) {
    return (found.openIn(table) & Table.EXISTENCE) != 0;
  }
}
