package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.capture.block.Block;
import reprise.model.Done;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Reads blocks whose key ranges may overlap, and gives their requests in key order. It holds only
 * the blocks that span the current key, and a few ahead.
 */
public final class BlockMerge {
  private static final int READ_AHEAD = 12;
  private static final int BATCH = 8192;

  private record Coming(OrderKey lowest, CompletableFuture<List<Request>> requests) {}

  private static final class Cursor {
    final Iterator<Request> rest;
    Request head;

    Cursor(List<Request> requests) {
      rest = requests.iterator();
      head = rest.next();
    }
  }

  private final Env env;
  private final Iterator<BlockInfo> unread;
  private final Function<String, CompletableFuture<byte[]>> fetch;
  private final Captures.Reader reader;
  private final Deque<Coming> coming = new ArrayDeque<>();
  private final PriorityQueue<Cursor> open =
      new PriorityQueue<>(Comparator.comparing(cursor -> cursor.head.key()));
  private List<Request> batch = new ArrayList<>();
  private long nextId = 1;

  private BlockMerge(
      Env env,
      List<BlockInfo> blocks,
      Function<String, CompletableFuture<byte[]>> fetch,
      Captures.Reader reader) {
    this.env = env;
    this.unread = blocks.stream().sorted(Comparator.comparing(BlockInfo::lowest)).iterator();
    this.fetch = fetch;
    this.reader = reader;
  }

  /** {@code fetch} reads a block by its key. */
  public static CompletableFuture<Done> run(
      Env env,
      List<BlockInfo> blocks,
      Function<String, CompletableFuture<byte[]>> fetch,
      Captures.Reader reader) {
    return Futures.repeat(new BlockMerge(env, blocks, fetch, reader)::step);
  }

  private CompletableFuture<Boolean> step() {
    while (coming.size() < READ_AHEAD && unread.hasNext()) {
      BlockInfo block = unread.next();
      coming.add(
          new Coming(
              block.lowest(),
              fetch
                  .apply(block.key())
                  .thenCompose(bytes -> env.offload(() -> Block.decode(bytes)))));
    }
    Coming next = coming.peek();
    while (batch.size() < BATCH
        && !open.isEmpty()
        && (next == null || open.element().head.key().compareTo(next.lowest) < 0)) {
      Cursor cursor = open.remove();
      batch.add(cursor.head);
      if (cursor.rest.hasNext()) {
        cursor.head = cursor.rest.next();
        open.add(cursor);
      }
    }
    if (batch.size() < BATCH && next != null) {
      return coming.remove().requests.thenApply(requests -> open.add(new Cursor(requests)));
    }
    if (batch.isEmpty()) {
      return completedFuture(false);
    }
    List<Request> full = batch;
    batch = new ArrayList<>(BATCH);
    nextId += full.size();
    return reader.accept(nextId - full.size(), full).thenApplyAsync(_ -> true, env);
  }
}
