package reprise.store.consensus;

import java.util.concurrent.CompletableFuture;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Halt;

/** The last term in which this node voted. It has two slots, so a torn write spares the older. */
final class TermFile {
  private static final int SLOT_BYTES = 4096;

  private final Env env;
  private final Disk.File file;
  private int nextSlot;

  TermFile(Env env) {
    this.env = env;
    this.file = Log.onDisk(() -> env.disk().open("term"));
  }

  CompletableFuture<Long> load() {
    return Halt.onError(env, "cannot read the store's term", file.read(0, 2 * SLOT_BYTES))
        .thenApply(
            bytes -> {
              long first = termIn(bytes, 0);
              long second = termIn(bytes, SLOT_BYTES);
              nextSlot = first > second ? 1 : 0;
              return Math.max(first, second);
            });
  }

  CompletableFuture<Done> save(long term) {
    var out = new ByteWriter();
    Checked.write(out, body -> body.varint(term));
    CompletableFuture<Done> written = file.write((long) nextSlot * SLOT_BYTES, out.toArray());
    nextSlot ^= 1;
    return Halt.onError(
        env, "cannot save the store's term", written.thenCombine(file.sync(), (_, done) -> done));
  }

  private static long termIn(byte[] bytes, int offset) {
    ByteReader body = Checked.read(new ByteReader(bytes, offset, bytes.length - offset));
    return body == null ? 0 : body.varint();
  }
}
