package reprise.store.backend.record;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.capture.BlockInfo;
import reprise.capture.StreamWriter;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Done;
import reprise.model.Request;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.RowHashes;
import reprise.store.kv.WriteSet;

/** Where one gateway's stamped requests go during one capture. They are not in key order. */
public interface RequestSink {
  /** Must never wait. */
  void append(Request request);

  /** Takes the rows of a commit that took effect. It never waits. */
  void changed(long timestamp, WriteSet writes);

  void markGap(Instant since, Cause code, String cause);

  /** As {@link StreamWriter#flush}. */
  CompletableFuture<List<BlockInfo>> flush(int known);

  /** Nothing is appended after this. */
  CompletableFuture<Done> seal();

  static RequestSink of(StreamWriter stream) {
    return new RequestSink() {
      // The sessions whose open transaction has lost a request. With no end, no salvage keeps it.
      private final Set<Long> torn = new HashSet<>();

      @Override
      public void append(Request request) {
        if (request.closes() && !torn.isEmpty() && torn.remove(request.session())) {
          stream.markGap(Cause.OVERFLOW, StreamWriter.OVERFLOW);
        } else if (!stream.append(request) && !request.closes()) {
          torn.add(request.session());
        }
      }

      @Override
      public void changed(long timestamp, WriteSet writes) {
        stream
            .changes()
            .add(
                timestamp,
                RowHashes.ofCommit(writes),
                writes,
                KvCodecs.WRITES,
                writes.rows(),
                writes.bytes(0));
      }

      @Override
      public void markGap(Instant since, Cause code, String cause) {
        stream.markGap(since, code, cause);
      }

      @Override
      public CompletableFuture<List<BlockInfo>> flush(int known) {
        return stream.flush(known);
      }

      @Override
      public CompletableFuture<Done> seal() {
        return stream.seal();
      }
    };
  }
}
