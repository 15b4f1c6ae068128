package reprise.postgres.state.cut;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The sessions' states at a cut. It goes on from the last cut, so each part is read once. */
final class SessionHistories {
  private static final int READS_AT_ONCE = 8;

  /** An index before version 14 does not tell which parts lie behind a cut. */
  private static final int MOST_WAITING = 1 << 16;

  private final Map<Long, SessionChange.History> histories = new HashMap<>();

  /** Those that have been read, and lie behind the last cut. */
  private List<SessionChange> waiting = List.of();

  private int partsRead;
  private long lastCut;

  /** The changes before the cut lie in the first so many {@code parts}. */
  synchronized Map<Long, List<SessionChange>> at(
      long cut,
      int parts,
      Predicate<SessionChange> isBefore,
      Function<Integer, List<SessionChange>> read) {
    if (cut < lastCut) {
      histories.clear();
      waiting = List.of();
      partsRead = 0;
    }
    lastCut = Long.MAX_VALUE;
    var later = new ArrayList<SessionChange>();
    Stream.concat(
            waiting.stream(),
            IntStream.range(partsRead, parts)
                .boxed()
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, read))
                .flatMap(List::stream))
        .forEachOrdered(
            change -> {
              if (isBefore.test(change)) {
                add(change);
              } else if (later.size() < MOST_WAITING) {
                later.add(change);
              }
            });
    waiting = later;
    partsRead = Math.max(partsRead, parts);
    // Otherwise, or after a failure, the next call starts anew.
    lastCut = later.size() < MOST_WAITING ? cut : lastCut;
    var sessions = new HashMap<Long, List<SessionChange>>();
    histories.forEach((session, history) -> sessions.put(session, List.copyOf(history.inOrder())));
    return sessions;
  }

  private void add(SessionChange change) {
    if (change.kind() == SessionChange.Kind.DISCONNECT) {
      histories.remove(change.session());
    } else {
      histories.computeIfAbsent(change.session(), _ -> new SessionChange.History()).add(change);
    }
  }
}
