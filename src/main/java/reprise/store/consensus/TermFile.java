package reprise.store.consensus;

import java.util.concurrent.CompletableFuture;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Halt;

/** What a voter keeps beside its log: two numbers that only grow. */
final class TermFile {
  private static final int SLOT_BYTES = 4096;

  /** The last term in which this node voted. */
  final Slots term = new Slots(0);

  /** An entry that is known to be committed, whether this node holds it or not. */
  final Slots committed = new Slots(2 * SLOT_BYTES);

  private final Env env;
  private final Disk.File file;

  TermFile(Env env) {
    this.env = env;
    this.file = Log.onDisk(() -> env.disk().open("term"));
  }

  CompletableFuture<Done> load() {
    return term.load().thenCompose(_ -> committed.load());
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
      return Halt.onError(env, "cannot read the store's term", file.read(start, 2 * SLOT_BYTES))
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
      CompletableFuture<Done> written = file.write(start + (long) next * SLOT_BYTES, out.toArray());
      next ^= 1;
      return Halt.onError(
          env, "cannot save the store's term", written.thenCombine(file.sync(), (_, done) -> done));
    }
  }

  private static long numberIn(byte[] bytes, int offset) {
    ByteReader body = Checked.read(new ByteReader(bytes, offset, bytes.length - offset));
    return body == null ? 0 : body.varint();
  }
}
