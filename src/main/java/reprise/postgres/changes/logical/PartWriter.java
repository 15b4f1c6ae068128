package reprise.postgres.changes.logical;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Cuts a stretch of the change stream into {@link Part}s, and stores them and their bookmarks. */
final class PartWriter {
  private static final int MAX_UNSTORED = 16;

  /** It may complete on any thread. */
  interface BlobSink {
    CompletableFuture<Done> put(String folder, String key, byte[] blob);
  }

  final Bookmark from;

  private final Env env;
  private final String folder;
  private final BlobSink sink;

  /** Each completes once a part and all before it are stored. */
  private final ArrayDeque<CompletableFuture<Done>> unstored = new ArrayDeque<>();

  private CompletableFuture<Done> allStored = Futures.done();
  private CompletableFuture<Bookmark> bookmarked;

  /** The last cut between two transactions. */
  private Bookmark boundary;

  private Part part = new Part();
  private int parts;
  private int xid;
  private long micros;
  private boolean hasRows;
  private boolean cutIsDue;

  PartWriter(Env env, String folder, Bookmark from, BlobSink sink) {
    this.env = env;
    this.folder = folder;
    this.from = from;
    this.sink = sink;
    boundary = from;
    bookmarked = CompletableFuture.completedFuture(from);
    parts = from.parts();
    micros = from.micros();
  }

  void begin(int next) {
    xid = next;
    hasRows = false;
  }

  void add(long position, ByteReader line) {
    if (!hasRows) {
      hasRows = true;
      part.begin(xid);
    }
    part.add(position, line);
    if (part.isFull()) {
      part.end();
      store();
      part.begin(xid);
      cutAtCommit();
    }
  }

  /** {@code position} is where the commit's record ends. */
  void commit(long position, ByteReader line, long time) {
    if (hasRows) {
      part.add(position, line);
      part.end();
    } else {
      part.addRowless(xid, position, time);
    }
    micros = time;
    if (cutIsDue || part.isNearlyFull()) {
      cutAt(position);
    }
  }

  void cutAtCommit() {
    cutIsDue = true;
  }

  /** Call it between transactions, once every commit before the position has come. */
  void cutAt(long position) {
    if (!part.isEmpty()) {
      store();
    }
    cutIsDue = false;
    boundary = new Bookmark(position, micros, parts, from.takeovers(), null);
  }

  /** Completes with the last cut, once all its parts are stored. */
  CompletableFuture<Bookmark> stored() {
    Bookmark cut = boundary;
    return allStored.thenApply(_ -> cut);
  }

  /** Stores one for the last cut, unless that has one or an earlier one is still under way. */
  Optional<CompletableFuture<Bookmark>> bookmark() {
    if (!Futures.succeeded(bookmarked) || bookmarked.resultNow().equals(boundary)) {
      return Optional.empty();
    }
    bookmarked =
        stored()
            .thenCompose(
                cut ->
                    sink.put(
                            GatewayControl.rawFolder(folder), cut.key(), Bookmark.CODEC.encode(cut))
                        .thenApply(_ -> cut));
    return Optional.of(bookmarked);
  }

  boolean isBehind() {
    while (!unstored.isEmpty() && Futures.succeeded(unstored.getFirst())) {
      unstored.removeFirst();
    }
    return unstored.size() >= MAX_UNSTORED;
  }

  /** While it {@link #isBehind}, this completes once one more part is stored. */
  CompletableFuture<Done> room() {
    return unstored.getFirst();
  }

  private void store() {
    allStored =
        sink.put(folder, from.keyOfPart(parts++), part.pack())
            .thenCombineAsync(allStored, (done, _) -> done, env);
    unstored.add(allStored);
    part = new Part();
  }
}
