package reprise.postgres.analysis.walk;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;

/**
 * Finds the tables that both a statement and the code that it runs meanwhile insert into. The
 * statement's rows then have the lower command ID, whichever defaults were computed first.
 */
final class NestedInserts {
  private record Frame(Set<Table> own, Set<Table> ofCode) {
    Frame() {
      this(new HashSet<>(0), new HashSet<>(0));
    }
  }

  private final Effects effects;
  private Frame frame = new Frame();

  NestedInserts(Effects effects) {
    this.effects = effects;
  }

  /** Follows one statement, a client's or a routine's. */
  <T> T statement(Supplier<T> follow) {
    Frame outer = frame;
    frame = new Frame();
    T result = follow.get();
    frame.own.stream().filter(frame.ofCode::contains).forEach(effects.generation.interleaved::add);
    frame = outer;
    return result;
  }

  /** Follows code that runs once the statement has stored all its rows. */
  void afterwards(Runnable follow) {
    Frame outer = frame;
    frame = new Frame();
    follow.run();
    frame = outer;
  }

  void inserts(Table table) {
    frame.own.add(table);
  }

  void runs(CodeEffects code) {
    for (Effects.Access access : code.accesses) {
      if (access.mode() == Effects.Mode.INSERT) {
        frame.ofCode.add(access.table());
      }
    }
  }
}
