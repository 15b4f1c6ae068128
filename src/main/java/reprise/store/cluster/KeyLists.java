package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Gathers the rows of lists of keys from the shards' answers. Their size is known only as they
 * arrive. So once the unfinished lists are over their share, one goes on, and the others drop what
 * they have and wait to start again.
 */
final class KeyLists {
  /** A part of the share of reads, since a node may have several loops. */
  private static final int HEAP_PARTS = 64;

  /** Gives the values of the first of a partition's keys. */
  interface Source
      extends BiFunction<Integer, List<byte[]>, CompletableFuture<List<byte @Nullable []>>> {}

  private final Env env;
  private final ArrayDeque<CompletableFuture<Done>> waiting = new ArrayDeque<>();
  private long gathered;
  private boolean turnTaken;

  KeyLists(Env env) {
    this.env = env;
  }

  CompletableFuture<List<byte @Nullable []>> get(
      List<byte[]> keys, ToIntFunction<byte[]> partitionOf, Source source) {
    var places = new TreeMap<Integer, IntArrayList>();
    for (int i = 0; i < keys.size(); i++) {
      places.computeIfAbsent(partitionOf.applyAsInt(keys.get(i)), _ -> new IntArrayList()).add(i);
    }
    var first = new Read(keys, source, false);
    return first
        .run(places)
        .thenCompose(
            values ->
                first.dropped
                    ? turn().thenCompose(_ -> new Read(keys, source, true).run(places))
                    : completedFuture(values));
  }

  private CompletableFuture<Done> turn() {
    if (!turnTaken) {
      turnTaken = true;
      return Futures.done();
    }
    waiting.add(new CompletableFuture<>());
    return waiting.getLast();
  }

  private void passTurn() {
    CompletableFuture<Done> next = waiting.poll();
    turnTaken = next != null;
    if (next != null) {
      env.execute(() -> next.complete(Done.DONE));
    }
  }

  private final class Read {
    private final List<byte[]> keys;
    private final Source source;
    private final List<byte @Nullable []> values;
    private boolean hasTurn;
    private boolean dropped;
    private int missing;
    private long bytes;

    /** Its part of what is gathered. One that has the turn has none. */
    private long counted;

    Read(List<byte[]> keys, Source source, boolean hasTurn) {
      this.keys = keys;
      this.source = source;
      this.hasTurn = hasTurn;
      missing = keys.size();
      values = new ArrayList<>(Collections.<byte @Nullable []>nCopies(missing, null));
    }

    CompletableFuture<List<byte @Nullable []>> run(Map<Integer, IntArrayList> places) {
      return Futures.forEach(
              places.entrySet(), places.size(), part -> read(part.getKey(), part.getValue()))
          .whenComplete(
              (_, _) -> {
                count(0);
                if (hasTurn) {
                  passTurn();
                }
              })
          .thenApply(_ -> values);
    }

    private CompletableFuture<Done> read(int partition, IntArrayList at) {
      List<byte[]> wanted = at.intStream().mapToObj(keys::get).toList();
      int[] got = {0};
      return Futures.repeat(
          () ->
              source
                  .apply(partition, wanted.subList(got[0], wanted.size()))
                  .thenApply(
                      found -> {
                        if (!dropped) {
                          found.forEach(value -> keep(at.getInt(got[0]++), value));
                          checkRoom();
                        }
                        return !dropped && got[0] < wanted.size();
                      }));
    }

    private void keep(int place, byte @Nullable [] value) {
      values.set(place, value);
      bytes += value == null ? 0 : value.length;
      missing--;
    }

    private void checkRoom() {
      if (bytes > env.heapBytes() / 4) {
        throw Failure.badInput(
            "the rows of one list of keys take over a quarter of the node's heap: name fewer");
      }
      count(hasTurn ? 0 : bytes);
      if (!hasTurn && missing > 0 && gathered > env.heapBytes() / HEAP_PARTS) {
        count(0);
        if (turnTaken) {
          dropped = true;
          Collections.fill(values, null);
        } else {
          turnTaken = true;
          hasTurn = true;
        }
      }
    }

    private void count(long now) {
      gathered += now - counted;
      counted = now;
    }
  }
}
