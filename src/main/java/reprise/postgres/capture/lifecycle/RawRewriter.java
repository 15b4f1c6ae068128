package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.List;
import reprise.capture.SealedStream;
import reprise.capture.StreamWriter;
import reprise.model.Request;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Exchange;
import reprise.vault.Vault;

/** Writes a raw stream from off the loop, and drops nothing. */
final class RawRewriter {
  private static final int BATCH = 4096;

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String name;
  private final StreamWriter writer;
  private final List<Request> batch = new ArrayList<>();
  private long records;

  RawRewriter(OffLoop loop, Vault vault, String folder, String name) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.name = name;
    writer = new StreamWriter(loop.env(), vault, folder, name);
  }

  void append(Exchange record) {
    batch.add(record.toRequest(++records));
    if (batch.size() == BATCH) {
      flush();
    }
  }

  RawBlocks seal() {
    flush();
    loop.call(writer::seal);
    return new RawBlocks(
        loop,
        vault,
        folder,
        loop.call(() -> SealedStream.read(vault, folder, name)).orElseThrow().blocks());
  }

  private void flush() {
    loop.call(() -> writer.appendAll(batch));
    batch.clear();
  }
}
