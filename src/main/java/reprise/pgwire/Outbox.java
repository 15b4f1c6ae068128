package reprise.pgwire;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reprise.runtime.Link;

/** Keeps a link's output in order when some of it must be fetched first. */
final class Outbox {
  private final Link link;
  private final Consumer<Throwable> failed;
  private final ArrayDeque<Supplier<CompletableFuture<byte[]>>> waiting = new ArrayDeque<>(0);
  private boolean fetching;

  Outbox(Link link, Consumer<Throwable> failed) {
    this.link = link;
    this.failed = failed;
  }

  void send(byte[] bytes, int offset, int length) {
    if (waiting.isEmpty()) {
      link.send(bytes, offset, length);
    } else {
      byte[] kept = Arrays.copyOfRange(bytes, offset, offset + length);
      waiting.add(() -> CompletableFuture.completedFuture(kept));
    }
  }

  void sendFetched(Supplier<CompletableFuture<byte[]>> fetch) {
    waiting.add(fetch);
    advance();
  }

  /** Fetches only while the peer keeps up. */
  void advance() {
    while (!fetching && !waiting.isEmpty() && link.writable()) {
      fetching = true;
      CompletableFuture<byte[]> next = waiting.element().get();
      boolean waits = !next.isDone();
      next.whenComplete(
          (bytes, error) -> {
            if (error != null) {
              failed.accept(error);
              return;
            }
            link.send(bytes);
            waiting.poll();
            fetching = false;
            if (waits) {
              advance();
            }
          });
    }
  }

  /** Fetches nothing more. */
  void clear() {
    waiting.clear();
  }
}
