package reprise.postgres.objects;

import reprise.postgres.objects.Effects.Access;
import reprise.postgres.objects.Effects.Mode;

/** The checks of keys that look at the newest rows, whatever their transaction's snapshot sees. */
public final class NewestRows {
  private NewestRows() {}

  /** Whether an insert may meet a row with its primary key. */
  public static boolean decideInsert(Effects effects) {
    return effects.accesses.stream()
        .anyMatch(it -> it.mode() == Mode.INSERT && !it.table().surelyHasNoPrimaryKey());
  }

  /** Whether a foreign key may look for children, or for a parent in a partitioned table. */
  public static boolean decideForeignKey(Effects effects) {
    return effects.opaque
        || effects.command.is(0, "set", "constraints")
        || effects.accesses.stream().anyMatch(NewestRows::decideForeignKey);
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
