package reprise.capture;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import reprise.capture.block.Block;
import reprise.capture.block.BlockBuilder;
import reprise.model.Call;
import reprise.model.Request;
import reprise.model.Statement;

/** The requests of a block that is not encoded yet. */
final class Batch {
  private static final int FULL_REQUESTS = 8192;
  private static final int FULL_BYTES = 8 << 20;
  private static final int REQUEST_BYTES = 256;
  private static final int ITEM_BYTES = 32;

  /** {@code requests} and {@code sessions} leave auxiliary requests out. */
  record Encoded(Block block, int requests, int commits, LongSet sessions) {}

  final long number;
  private final List<Request> requests = new ArrayList<>();
  private long bytes;

  Batch(long number) {
    this.number = number;
  }

  void add(Request request) {
    Call call = request.call();
    long size = REQUEST_BYTES + (long) call.context().length + request.outcome().sample().length;
    size += (long) ITEM_BYTES * (request.touches().size() + request.reads().size());
    for (byte[] argument : call.arguments()) {
      size += ITEM_BYTES + (argument == null ? 0 : argument.length);
    }
    size += call.statement().text().length();
    requests.add(request);
    bytes += size;
  }

  /** Roughly the memory that the requests hold. */
  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return requests.size() >= FULL_REQUESTS || bytes >= FULL_BYTES;
  }

  /** It may run on another thread once nothing more is added. */
  Encoded encode() {
    return encode(new BlockBuilder());
  }

  /** Takes a little longer, and makes statements that differ only in comments a quarter smaller. */
  Encoded encodeToKeep() {
    var builder = new BlockBuilder();
    requests.stream()
        .map(it -> it.call().statement())
        .distinct()
        .sorted(Comparator.comparing(Statement::text))
        .forEach(builder::list);
    return encode(builder);
  }

  private Encoded encode(BlockBuilder builder) {
    requests.sort(Comparator.comparing(Request::key));
    var sessions = new LongOpenHashSet();
    int counted = 0;
    int commits = 0;
    for (Request request : requests) {
      builder.add(request);
      commits += request.key().minor() == 0 ? 1 : 0;
      if (request.kind() != Request.Kind.AUXILIARY) {
        counted++;
        sessions.add(request.session());
      }
    }
    return new Encoded(builder.finish(), counted, commits, sessions);
  }
}
