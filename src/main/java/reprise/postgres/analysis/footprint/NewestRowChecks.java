package reprise.postgres.analysis.footprint;

import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Effects.Mode;
import reprise.postgres.analysis.tables.Table;

/** The checks of keys that look at the newest rows, whatever their transaction's snapshot sees. */
public final class NewestRowChecks {
  private NewestRowChecks() {}

  /** Whether an insert may meet a row with its primary key. */
  public static boolean decideInsert(Effects effects) {
    return effects.accesses.stream()
        .anyMatch(it -> it.mode() == Mode.INSERT && !it.table().surelyHasNoPrimaryKey());
  }

  /** Whether a foreign key may look for children, or for a parent in a partitioned table. */
  public static boolean decideForeignKey(Effects effects) {
    return effects.code.opaque
        || effects.setsConstraints()
        || effects.accesses.stream().anyMatch(NewestRowChecks::decideForeignKey);
  }

  private static boolean decideForeignKey(Access access) {
    Table table = access.table();
    return switch (access.mode()) {
      case UPDATE, DELETE ->
          !table.children.isEmpty() && (access.changes() & table.identityMask()) != 0;
      case SHARE -> table.hasKind("p");
      case READ, LOCK, INSERT -> false;
    };
  }
}
