package reprise.postgres.capture.lifecycle;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.BlockInfo;
import reprise.capture.DraftWriter;
import reprise.model.OrderKey;
import reprise.model.Reloadable;
import reprise.model.Request;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.WorkQueue;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** The capture's one stream, while it is written. Other threads make and encode its requests. */
final class DraftStream implements Reloadable {
  private final DraftWriter writer;
  private transient WorkQueue backlog = new WorkQueue(WorkQueue.ofThisMachine());

  DraftStream(OffLoop loop, Vault vault, String folder) {
    writer = new DraftWriter(loop.env(), vault, folder);
  }

  @Override
  public void reloaded() {
    backlog = new WorkQueue(WorkQueue.ofThisMachine());
  }

  void append(Supplier<List<Request>> batch) {
    backlog.add(
        earlier ->
            CompletableFuture.allOf(
                earlier, Futures.done().thenComposeAsync(_ -> writer.add(batch.get()))));
  }

  /** The durable blocks from one key up to another, all of whose requests have been appended. */
  List<BlockInfo> blocks(OrderKey from, OrderKey to) {
    backlog.await();
    return writer.blocks(from, to);
  }

  /** Returns the stream's name. */
  String seal(long wallMicros) {
    backlog.await();
    return OffLoop.await(writer.seal(wallMicros));
  }
}
