package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.StreamWriter;
import reprise.model.Done;
import reprise.postgres.raw.Exchange;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** A gateway's raw stream in one capture. It lives on the main loop, and the workers feed it. */
final class RawWriter {
  final String folder;
  private final Env env;
  private final StreamWriter stream;
  private final long began;
  private final List<Feed> feeds = new ArrayList<>();
  private long records;
  private boolean closed;

  RawWriter(Env env, Vault vault, Control.Start start, String name) {
    this.env = env;
    folder = start.folder();
    began = start.clock();
    stream = new StreamWriter(env, vault, Control.rawFolder(folder), name);
  }

  Feed newFeed() {
    var feed = new Feed();
    feeds.add(feed);
    return feed;
  }

  /** Takes no more records. What was written is deleted with its capture. */
  void discard() {
    closed = true;
  }

  /** Call it once every worker has handed over its last records. */
  CompletableFuture<Done> seal() {
    closed = true;
    return stream.seal();
  }

  /** One worker's way into the stream. Its methods may be called from any loop. */
  final class Feed {
    private long horizon = began;

    /**
     * Completes on the main loop. Every transaction of the worker that began before {@code reached}
     * is in this batch or an earlier one.
     */
    CompletableFuture<Done> append(List<Exchange> batch, long reached) {
      var taken = new CompletableFuture<Done>();
      whileOpen(
          () -> {
            long common = feeds.stream().mapToLong(feed -> feed.horizon).min().orElseThrow();
            for (Exchange exchange : batch) {
              exchange.horizon = common;
              stream.append(exchange.toRequest(++records));
            }
            horizon = reached;
            taken.complete(Done.DONE);
          });
      return taken;
    }

    void gap(String cause) {
      whileOpen(() -> stream.markGap(cause));
    }

    private void whileOpen(Runnable work) {
      env.execute(
          () -> {
            if (!closed) {
              work.run();
            }
          });
    }
  }
}
