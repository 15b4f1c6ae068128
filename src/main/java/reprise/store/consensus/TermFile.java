package reprise.store.consensus;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;

/** What a voter keeps beside its log: two numbers that only grow, and the eras that it knows. */
final class TermFile {
  private static final int SLOT_BYTES = 4096;
  private static final int ERAS_START = 4 * SLOT_BYTES;

  /** The last term in which this node voted. */
  final Slots term = new Slots(0);

  /** An entry that is known to be committed, whether this node holds it or not. */
  final Slots committed = new Slots(2 * SLOT_BYTES);

  private final Env env;
  private final Disk.File file;
  private final Set<Long> eras = new LinkedHashSet<>();
  private long erasEnd = ERAS_START;
  private boolean lostEras;

  TermFile(Env env) {
    this.env = env;
    this.file = Log.onDisk(() -> env.disk().open("term"));
  }

  CompletableFuture<Done> load() {
    return term.load().thenCompose(_ -> committed.load()).thenCompose(_ -> loadEras());
  }

  List<Long> eras() {
    return List.copyOf(eras);
  }

  /** Whether damage hid some of the eras when it was loaded. */
  boolean lostEras() {
    return lostEras;
  }

  /** It is durable no later than what is saved after it. */
  CompletableFuture<Done> noteEras(List<Long> heard) {
    var out = new ByteWriter();
    for (long era : heard) {
      if (era != 0 && eras.add(era)) {
        Checked.write(out, body -> body.varint(era));
      }
    }
    erasEnd += out.size();
    return out.size() == 0 ? Futures.done() : write(erasEnd - out.size(), out);
  }

  /** Those that damage hides are heard from the other voters again. */
  private CompletableFuture<Done> loadEras() {
    return read(ERAS_START, Math.toIntExact(Math.max(0, file.size() - ERAS_START)))
        .thenApply(
            bytes -> {
              var in = new ByteReader(bytes);
              for (ByteReader body = Checked.read(in); body != null; body = Checked.read(in)) {
                eras.add(body.varint());
                erasEnd = (long) ERAS_START + in.position();
              }
              lostEras = erasEnd - ERAS_START < bytes.length;
              return Done.DONE;
            });
  }

  private CompletableFuture<byte[]> read(long position, int length) {
    return Halt.onError(env, "cannot read the store's term", file.read(position, length));
  }

  private CompletableFuture<Done> write(long position, ByteWriter out) {
    CompletableFuture<Done> written = file.write(position, out.toArray());
    return Halt.onError(
        env, "cannot save the store's term", written.thenCombine(file.sync(), (_, done) -> done));
  }

  boolean isBlank() {
    return term.value == 0 && committed.value == 0;
  }

  /** One number. It has two slots, so a torn write spares the older. */
  final class Slots {
    private final int start;
    private long value;
    private int next;

    private Slots(int start) {
      this.start = start;
    }

    long value() {
      return value;
    }

    private CompletableFuture<Done> load() {
      return read(start, 2 * SLOT_BYTES)
          .thenApply(
              bytes -> {
                long first = numberIn(bytes, 0);
                long second = numberIn(bytes, SLOT_BYTES);
                next = first > second ? 1 : 0;
                value = Math.max(first, second);
                return Done.DONE;
              });
    }

    CompletableFuture<Done> save(long number) {
      value = number;
      var out = new ByteWriter();
      Checked.write(out, body -> body.varint(number));
      long position = start + (long) next * SLOT_BYTES;
      next ^= 1;
      return write(position, out);
    }
  }

  private static long numberIn(byte[] bytes, int offset) {
    ByteReader body = Checked.read(new ByteReader(bytes, offset, bytes.length - offset));
    return body == null ? 0 : body.varint();
  }
}
