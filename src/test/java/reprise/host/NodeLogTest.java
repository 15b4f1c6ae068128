package reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeLogTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStalledLogHoldsUpNoWriterAndSaysWhatItLacks() {
    var written = new ByteArrayOutputStream();
    var log = new NodeLog(new PrintStream(written, true, UTF_8));
    var stall = new Semaphore(0);
    log.execute(stall::acquireUninterruptibly);

    byte[] line = ("x".repeat(999) + "\n").getBytes(UTF_8);
    int lines = 3 * NodeLog.BUFFER_BYTES / line.length;
    for (int i = 0; i < lines; i++) {
      log.write(line, 0, line.length);
    }
    stall.release();
    CompletableFuture.runAsync(() -> {}, log).join();

    var kept = written.toString(UTF_8).lines().toList();
    assertThat(written.size()).isBetween(NodeLog.BUFFER_BYTES / 2, NodeLog.BUFFER_BYTES);
    assertThat(kept.getLast())
        .endsWith("lacks " + (lines - (kept.size() - 1)) * line.length + " bytes");
  }
}
