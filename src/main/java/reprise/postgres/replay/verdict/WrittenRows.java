package reprise.postgres.replay.verdict;

import java.util.Set;

/**
 * The late tables of which a {@link WrittenRowsCheck} can tell whether they have production's last
 * rows. Only scans can tell that of any other.
 */
public record WrittenRows(Set<String> equal, Set<String> differing) {
  static final WrittenRows UNKNOWN = new WrittenRows(Set.of(), Set.of());
}
