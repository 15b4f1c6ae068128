package reprise.store.backend;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import reprise.capture.StreamWriter;
import reprise.model.Done;
import reprise.model.Request;

/** Where one gateway's stamped requests go during one capture. They are not in key order. */
public interface Tape {
  /** Must never wait. */
  void append(Request request);

  void markGap(Instant since, String cause);

  /** Nothing is appended after this. */
  CompletableFuture<Done> seal();

  static Tape of(StreamWriter stream) {
    return new Tape() {
      @Override
      public void append(Request request) {
        stream.append(request);
      }

      @Override
      public void markGap(Instant since, String cause) {
        stream.markGap(since, cause);
      }

      @Override
      public CompletableFuture<Done> seal() {
        return stream.seal();
      }
    };
  }
}
