package reprise.vault;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Whether a recorder has caught up since it started, and the evidence that it keeps of lost data.
 *
 * <p>Any start may be on an old disk, and whatever the recorder once confirmed is on one of its
 * peers. So it is current once it has copied from both. With one peer gone that never happens, so
 * it then settles for the other, but only if nothing shows a loss. Each recorder raises a durable
 * <em>mark</em> as it stores data, and its peers remember the highest that they have seen. An old
 * or empty disk has a lower one, and a disk with fewer blobs than it last counted has none.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);
  private static final String FILE = "standing";
  private static final String DRAFT = "standing.new";
  private static final Codec<Saved> SAVED = Codec.json(Saved.class);

  /** {@code marks} has this recorder's own and those seen of its peers. */
  record Saved(SortedMap<String, Long> marks, SortedMap<String, Long> census) {}

  private final Env env;
  private final String self;
  private final BlobStore store;
  private final long incarnation;
  private SortedMap<String, Long> savedMarks = new TreeMap<>();
  private final SortedMap<String, Long> marks = new TreeMap<>();
  private long markAtStart;
  private long markSeenByPeers;
  private long markedChange = -1;
  private boolean current;
  private boolean saving;

  Standing(Env env, String self, BlobStore store) {
    this.env = env;
    this.self = self;
    this.store = store;
    incarnation = env.random().nextLong();
    env.metrics().gauge("recorder_current", "1 once it has caught up", () -> current ? 1 : 0);
  }

  /** Call it once the store has loaded. */
  CompletableFuture<Done> load() {
    if (!env.disk().list("").contains(FILE)) {
      return Futures.done();
    }
    Disk.File file = env.disk().open(FILE);
    return file.read(0, Math.toIntExact(file.size()))
        .whenComplete((_, _) -> file.close())
        .thenApply(
            bytes -> {
              Records.read(bytes).forEach(in -> restore(SAVED.reader().apply(in)));
              return Done.DONE;
            });
  }

  private void restore(Saved saved) {
    marks.putAll(saved.marks);
    SortedMap<String, Long> census = store.census();
    saved.census.forEach(
        (folder, keys) -> {
          if (census.getOrDefault(folder, 0L) < keys && !store.isDeleted(folder)) {
            LOG.warn("the disk has lost blobs of {}", folder);
            marks.remove(self);
          }
        });
    savedMarks = new TreeMap<>(marks);
    markAtStart = marks.getOrDefault(self, 0L);
  }

  Protocol.Status status() {
    return new Protocol.Status(incarnation, current);
  }

  boolean isCurrent() {
    return current;
  }

  /** Its own mark is one that the disk has. Those of its peers are the latest. */
  Map<String, Long> marks() {
    var told = new TreeMap<>(marks);
    told.put(self, savedMarks.getOrDefault(self, 0L));
    return told;
  }

  void heard(String peer, Map<String, Long> peersMarks) {
    marks.merge(peer, peersMarks.getOrDefault(peer, 0L), Math::max);
    markSeenByPeers = Math.max(markSeenByPeers, peersMarks.getOrDefault(self, 0L));
  }

  boolean showsLoss() {
    return markSeenByPeers > markAtStart;
  }

  void becomeCurrent(String why) {
    if (!current) {
      LOG.info("caught up: {}", why);
      current = true;
      save();
    }
  }

  /** Raises the mark if the store has changed, and saves any marks that are new. */
  void save() {
    if (saving) {
      return;
    }
    if (current
        && (markedChange != store.lastChange() || markSeenByPeers > marks.getOrDefault(self, 0L))) {
      markedChange = store.lastChange();
      marks.put(self, Math.max(marks.getOrDefault(self, 0L), markSeenByPeers) + 1);
    }
    if (marks.equals(savedMarks)) {
      return;
    }
    saving = true;
    var saved = new Saved(new TreeMap<>(marks), store.census());
    write(saved)
        .whenComplete(
            (_, error) -> {
              saving = false;
              if (error == null) {
                savedMarks = saved.marks;
              } else {
                LOG.debug("cannot save the marks yet: {}", Failure.describe(error));
              }
            });
  }

  private CompletableFuture<?> write(Saved saved) {
    var out = new ByteWriter();
    Records.write(out, body -> SAVED.writer().accept(saved, body));
    Disk disk = env.disk();
    // Making and renaming a file waits for the file system's journal, which bulk writes hold up.
    return env.offload(() -> disk.open(DRAFT))
        .thenCompose(
            draft ->
                Futures.all(List.of(draft.truncate(0), draft.write(0, out.toArray()), draft.sync()))
                    .whenComplete((_, _) -> draft.close()))
        .thenCompose(
            done ->
                env.offload(
                    () -> {
                      disk.rename(DRAFT, FILE);
                      return done;
                    }));
  }
}
