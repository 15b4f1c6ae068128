package reprise.vault;

import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Lineage;

/** A recorder's {@link Lineage}, on its disk. Each record has the mark, and some that it knows. */
final class Marks {
  private static final Logger LOG = LoggerFactory.getLogger(Marks.class);
  private static final String FILE = "marks";

  /**
   * What a disk from before the marks carries until it gets one of its own. It says nothing of the
   * disk's history, so only other such disks know it.
   */
  private static final long EARLIER_RELEASE = 1;

  private final Env env;
  private final Set<Long> known = new LinkedHashSet<>();
  private long mark;
  private boolean blank;
  private boolean triedToCreate;
  private CompletableFuture<Boolean> turn = CompletableFuture.completedFuture(true);

  Marks(Env env) {
    this.env = env;
  }

  CompletableFuture<Done> load(boolean holdsData) {
    if (!env.disk().list("").contains(FILE)) {
      mark = holdsData ? EARLIER_RELEASE : 0;
      blank = !holdsData;
      return Futures.done();
    }
    Disk.File file = env.disk().open(FILE);
    // The last process may have been killed before its sync.
    return file.sync()
        .thenCompose(_ -> file.read(0, Math.toIntExact(file.size())))
        .whenComplete((_, _) -> file.close())
        .thenApply(
            bytes -> {
              for (ByteReader in : Records.read(bytes)) {
                take(in.int64(), in.list(Codec.LONG));
              }
              return Done.DONE;
            });
  }

  /** An empty disk gets the file before any data, or it would pass for an earlier release's. */
  void create() {
    if (blank) {
      triedToCreate = true;
      try {
        env.disk().open(FILE).close();
      } catch (UncheckedIOException error) {
        throw Failure.unreachable("cannot write to its disk: " + Failure.describe(error));
      }
      blank = false;
    }
  }

  boolean couldNotCreate() {
    return blank && triedToCreate;
  }

  Lineage lineage() {
    var marks = new LinkedHashSet<>(known);
    marks.remove(EARLIER_RELEASE);
    marks.add(mark);
    return new Lineage(mark, List.copyOf(marks));
  }

  /** False if the disk did not take it. */
  CompletableFuture<Boolean> note(long ofPeer) {
    return save(0, List.of(ofPeer));
  }

  /** Notes all that the peers know, and carries {@code next} from now on unless it is 0. */
  CompletableFuture<Boolean> save(long next, List<Long> marks) {
    turn =
        turn.thenCompose(
            _ -> {
              List<Long> news =
                  marks.stream().distinct().filter(it -> !known.contains(it)).toList();
              return next == 0 && news.isEmpty()
                  ? CompletableFuture.completedFuture(true)
                  : append(next == 0 ? mark : next, news);
            });
    return turn;
  }

  private CompletableFuture<Boolean> append(long next, List<Long> news) {
    var out = new ByteWriter();
    Records.write(out, body -> body.int64(next).list(news, Codec.LONG));
    return Futures.done()
        .thenCompose(
            _ -> {
              Disk.File file = env.disk().open(FILE);
              file.write(file.size(), out.toArray());
              return file.sync().whenComplete((_, _) -> file.close());
            })
        .handle(
            (_, error) -> {
              if (error == null) {
                take(next, news);
              } else if (Failure.unwrap(error) instanceof UncheckedIOException) {
                LOG.warn("cannot write to the disk: {}", Failure.describe(error));
              } else {
                throw new IllegalStateException(error);
              }
              return error == null;
            });
  }

  private void take(long carried, List<Long> news) {
    mark = carried;
    known.add(carried);
    known.addAll(news);
  }
}
