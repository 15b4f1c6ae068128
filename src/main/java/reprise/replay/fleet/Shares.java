package reprise.replay.fleet;

import java.util.ArrayList;
import java.util.List;
import reprise.capture.Manifest;
import reprise.model.TableDigests;

/**
 * Cuts a stretch for databases that skip forward. Each round of slices takes half of what is left,
 * so a database of half the others' speed holds nobody up, and the last slices are short. See
 * journal/going-on-between-slices.md.
 */
final class Shares {
  /** A slice's start and end take some seconds, and its sessions start cold. */
  private static final long FEWEST_IN_A_ROUND = 400_000;

  /**
   * Each slice ends with a scan, which for so many rows takes about a tenth of a request's time.
   */
  private static final long ROWS_PER_REQUEST = 16;

  /** Each database loads all before its last slice, so a later one gets a shorter slice. */
  private static final double SHRINKING = 1 - Turns.LOAD_MILLIS / Turns.REPLAY_MILLIS;

  private Shares() {}

  /** From one position to another, with both. No slice has under about {@code fewest} requests. */
  static List<Long> cuts(Manifest capture, long from, long end, int databases, long fewest) {
    long rows =
        capture.opening().digests().tables().values().stream()
            .mapToLong(TableDigests.Digest::rows)
            .sum();
    return cuts(from, end, databases, fewest, Math.max(FEWEST_IN_A_ROUND, rows / ROWS_PER_REQUEST));
  }

  static List<Long> cuts(long from, long end, int databases, long fewest, long fewestInARound) {
    var cuts = new ArrayList<>(List.of(from));
    while (databases > 1
        && end - cuts.getLast() >= 2 * fewestInARound * databases
        && cuts.size() + 2 * databases <= Fleet.MOST_SLICES) {
      long each = (end - cuts.getLast()) / (2L * databases);
      for (int i = 0; i < databases; i++) {
        cuts.add(cuts.getLast() + each);
      }
    }
    long start = cuts.getLast();
    int count = Math.clamp((end - start) / fewest, 1, databases);
    for (int i = 1; i < count; i++) {
      cuts.add(
          start
              + (long)
                  ((end - start)
                      * (1 - Math.pow(SHRINKING, i))
                      / (1 - Math.pow(SHRINKING, count))));
    }
    cuts.add(end);
    return cuts.stream().distinct().toList();
  }
}
