package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.postgres.raw.Suspect;

/** Looks through the stream for commits that could not be applied if they bypassed the gateways. */
final class SuspectCommitFinder {
  /** Enough for the longest qualified name and the kind of change. */
  private static final int HEAD_BYTES = 300;

  /** Set once, from another thread. */
  volatile @Nullable RowKeys keys;

  private final Consumer<List<Suspect>> alarm;
  private List<Suspect> suspects = new ArrayList<>();
  private @Nullable RowObstacle obstacle;

  SuspectCommitFinder(Consumer<List<Suspect>> alarm) {
    this.alarm = alarm;
  }

  void change(ByteReader line) {
    RowKeys known = keys;
    if (known != null && obstacle == null) {
      try {
        RowChange change = new ChangeParser().head(text(line));
        obstacle = known.obstacle(change.table(), change.kind()).orElse(null);
      } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
        // Only a TRUNCATE of many tables is longer, and the WAL shows that too.
      }
    }
  }

  void commit(int xid, ByteReader line) {
    if (obstacle != null) {
      suspects.add(new Suspect(xid, Part.timeOfCommit(text(line)), obstacle.describe(), false));
      obstacle = null;
    }
  }

  void report() {
    if (!suspects.isEmpty()) {
      alarm.accept(suspects);
      suspects = new ArrayList<>();
    }
  }

  private static String text(ByteReader line) {
    return new String(line.array(), line.position(), Math.min(line.remaining(), HEAD_BYTES), UTF_8);
  }
}
