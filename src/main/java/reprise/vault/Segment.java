package reprise.vault;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * A file of blobs, end to end, and a file that indexes them. Only the incarnation that made a
 * segment appends to it, so a torn tail is never written after. A durable blob is synced before its
 * index record is written, so a crash cannot leave one that looks damaged.
 */
final class Segment {
  static final String INDEX = ".index";
  static final String DATA = ".data";
  private static final long FULL_BYTES = 1L << 30;

  /** Where a copy lies, and where its record begins in the index. */
  record Place(Segment segment, long offset, int length, long hash, long recordAt) {
    boolean withinFile() {
      return offset + length <= segment.committedBytes;
    }

    /** Empty if the copy is damaged or cannot be read. */
    CompletableFuture<Optional<byte[]>> read() {
      return intact(segment.data.read(offset, length));
    }

    /** The same, as the next start would find it: by the files' names, and through the index. */
    CompletableFuture<Optional<byte[]>> readAfresh(String key) {
      var record = new ByteWriter();
      writeRecord(key, record);
      return intact(
          segment
              .readByName(INDEX, recordAt, record.size())
              .thenCompose(
                  found ->
                      Arrays.equals(found, record.toArray())
                          ? segment.readByName(DATA, offset, length)
                          : failedFuture(Failure.failed("the index lacks " + key))));
    }

    private void writeRecord(String key, ByteWriter records) {
      Records.write(records, out -> out.string(key).varint(offset).varint(length).int64(hash));
    }

    private CompletableFuture<Optional<byte[]>> intact(CompletableFuture<byte[]> read) {
      return read.handle(
          (bytes, error) ->
              error == null && bytes.length == length && Hashes.of(bytes) == hash
                  ? Optional.of(bytes)
                  : Optional.empty());
    }
  }

  private record Append(
      String key, Place place, CompletableFuture<Done> written, CompletableFuture<Place> done) {}

  final boolean durable;
  private final Env env;
  private final String path;
  private final Disk.File data;
  private final Disk.File index;
  private List<Append> queued = new ArrayList<>();
  private long committedBytes;
  private long indexBytes;
  private long queuedIndexBytes;
  private boolean spoiled;
  private boolean committing;
  private boolean ended;

  /** {@code path} lacks the files' endings. */
  Segment(Env env, String path, boolean durable) {
    this.env = env;
    this.path = path;
    this.durable = durable;
    data = env.disk().open(path + DATA);
    try {
      index = env.disk().open(path + INDEX);
    } catch (UncheckedIOException failed) {
      data.close();
      throw failed;
    }
    committedBytes = data.size();
  }

  /** Reads an earlier incarnation's index, and syncs it in case that one was killed just before. */
  CompletableFuture<Done> load(BiConsumer<String, Place> found) {
    return (durable ? index.sync() : Futures.done())
        .thenCompose(_ -> index.read(0, Math.toIntExact(index.size())))
        .whenComplete((_, _) -> retire())
        .thenApply(
            bytes -> {
              for (ByteReader in : Records.read(bytes)) {
                long at = (long) in.position() - Records.HEADER_BYTES;
                found.accept(
                    in.string(), new Place(this, in.varint(), in.smallVarint(), in.int64(), at));
              }
              return Done.DONE;
            });
  }

  boolean hasRoom() {
    return !ended && !spoiled && data.size() < FULL_BYTES;
  }

  /** A copy in it was lost, so its files may be gone, and take no more. */
  void spoil() {
    spoiled = true;
    if (!committing) {
      retire();
    }
  }

  private CompletableFuture<byte[]> readByName(String ending, long position, int length) {
    return Futures.done()
        .thenCompose(
            _ -> {
              requireFiles();
              Disk.File file = env.disk().open(path + ending);
              return file.read(position, length).whenComplete((_, _) -> file.close());
            });
  }

  /** A file that was deleted still takes writes and gives reads for as long as it is open. */
  private void requireFiles() {
    int slash = path.lastIndexOf('/');
    String name = path.substring(slash + 1);
    if (!env.disk()
        .list(path.substring(0, slash))
        .containsAll(List.of(name + DATA, name + INDEX))) {
      throw Failure.failed(path + " has been deleted");
    }
  }

  /** Completes once the blob is indexed, and synced if the segment is durable. */
  CompletableFuture<Place> append(String key, byte[] bytes, long hash) {
    var place = new Place(this, data.size(), bytes.length, hash, queuedIndexBytes);
    var record = new ByteWriter();
    place.writeRecord(key, record);
    queuedIndexBytes += record.size();
    var append = new Append(key, place, data.write(place.offset, bytes), new CompletableFuture<>());
    queued.add(append);
    if (!committing) {
      committing = true;
      env.execute(this::commit);
    }
    return append.done;
  }

  /** For a folder that is deleted: appends under way fail. */
  void close() {
    retire();
    data.close();
  }

  /** Commits everything that was appended during the commit before. */
  private void commit() {
    List<Append> group = queued;
    queued = new ArrayList<>();
    var records = new ByteWriter();
    group.forEach(append -> append.place.writeRecord(append.key, records));
    Futures.all(group.stream().map(Append::written).toList())
        .thenCompose(_ -> sync(data))
        .thenCompose(_ -> unlessEnded(() -> index.write(indexBytes, records.toArray())))
        .thenCompose(_ -> sync(index))
        .thenRun(this::requireFiles)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                abandon(group, error);
              } else {
                committed(group, records.size());
              }
            });
  }

  private CompletableFuture<Done> sync(Disk.File file) {
    return durable ? unlessEnded(file::sync) : Futures.done();
  }

  private CompletableFuture<Done> unlessEnded(Supplier<CompletableFuture<Done>> step) {
    return ended ? failedFuture(Failure.failed(path + " is closed")) : step.get();
  }

  private void committed(List<Append> group, int recordBytes) {
    Place last = group.getLast().place;
    committedBytes = last.offset + last.length;
    indexBytes += recordBytes;
    committing = !queued.isEmpty();
    if (committing) {
      env.execute(this::commit);
    } else if (!hasRoom()) {
      retire();
    }
    group.forEach(append -> append.done.complete(append.place));
  }

  /** After a failed write nothing later in the files can be trusted, so it is given back. */
  private void abandon(List<Append> group, Throwable error) {
    group.addAll(queued);
    queued = new ArrayList<>();
    if (!ended) {
      index.truncate(indexBytes);
      data.truncate(committedBytes);
      retire();
    }
    group.forEach(append -> append.done.completeExceptionally(error));
  }

  /** True once it has failed before its first commit. */
  boolean isUseless() {
    return ended && indexBytes == 0 && committedBytes == 0;
  }

  void delete() {
    close();
    env.disk().delete(path + INDEX);
    env.disk().delete(path + DATA);
  }

  private void retire() {
    if (!ended) {
      ended = true;
      index.close();
    }
  }
}
