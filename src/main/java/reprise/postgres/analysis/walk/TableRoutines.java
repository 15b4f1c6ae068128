package reprise.postgres.analysis.walk;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.text.Tokens;

/**
 * Follows {@link Catalog.TableCode}. It is declared immutable, which keeps it neither from reading
 * tables nor from calling code that writes.
 */
public record TableRoutines(Analysis analysis) {
  /**
   * The qualified names of the tables in which storing a row writes more, even with triggers off.
   */
  public static Set<String> writingTables(Schema schema) {
    return DeepStack.call(
        () ->
            schema.catalog().tableCode().stream()
                .filter(
                    it ->
                        !it.onlySampled()
                            && new Analysis(schema).routines.call(it.routine()).hasEffects())
                .flatMap(it -> schema.table(it.table()).qualifiedNames().stream())
                .collect(Collectors.toSet()));
  }

  /** An insert runs it for each row. An update does not if the new version fits in its page. */
  void onWrite(Table table, int event) {
    if (event == Catalog.Trigger.INSERT || event == Catalog.Trigger.UPDATE || table.hasKind("m")) {
      follow(
          it -> !it.onlySampled() && analysis.schema.table(it.table()).name.equals(table.name),
          event == Catalog.Trigger.INSERT);
    }
  }

  /** For a command that may sample the tables that it names, or else all, or index them anew. */
  void onUpkeep(Tokens sql) {
    boolean ofAll = sql.list().stream().noneMatch(it -> analysis.schema.hasTable(it.name()));
    follow(
        code ->
            ofAll
                || sql.list().stream()
                    .map(it -> analysis.schema.table(it.name()).name)
                    .anyMatch(analysis.schema.table(code.table()).name::equals),
        false);
  }

  private void follow(Predicate<Catalog.TableCode> runs, boolean forEachRow) {
    analysis.schema.catalog().tableCode().stream()
        .filter(runs)
        .map(Catalog.TableCode::routine)
        .distinct()
        .forEach(routine -> follow(routine, forEachRow));
  }

  /** No statement shows its result, so what only makes that uncertain is no doubt. */
  private void follow(String routine, boolean forEachRow) {
    if (!analysis.filling.add(routine)) {
      return;
    }
    var apart = new Analysis(analysis.schema, analysis.filling);
    CodeEffects alone = apart.routines.call(routine);
    analysis.filling.remove(routine);
    if (!mayAct(alone, apart.effects)) {
      alone.accesses.forEach(analysis::add);
      return;
    }
    CodeEffects code = analysis.routines.call(routine);
    analysis.effects.generation.unordered |= code.draws;
    if (code.dependsOnOrder()) {
      analysis.repeats.orderedValue();
    }
    if (!forEachRow) {
      analysis.choices.leaveToServer(Choices.Runs.of(code));
    }
  }

  private static boolean mayAct(CodeEffects code, Effects effects) {
    return code.accesses.stream().anyMatch(it -> it.mode() != Effects.Mode.READ)
        || code.doubts.contains(Doubt.UNREADABLE)
        || code.draws
        || code.raisesNotices
        || effects.notifies
        || effects.usesAdvisoryLocks()
        || effects.session.changes;
  }
}
