package reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
  @Test
  void aFullLogMovesAsideAndItsWriterGoesOn(@TempDir Path folder) throws IOException {
    Path log = folder.resolve("node.log");
    Path older = folder.resolve("node.log.1");
    LogRotation.rotateIfFull(log);
    PrivateFiles.write(log, "");
    try (var writer = new FileOutputStream(log.toFile(), true)) {
      for (int round = 1; round <= 2; round++) {
        writer.write(new byte[(int) LogRotation.LIMIT + round]);
        LogRotation.rotateIfFull(log);
        assertThat(older).hasSize(LogRotation.LIMIT + round);
      }
      writer.write("next".getBytes(UTF_8));
      LogRotation.rotateIfFull(log);
    }
    assertThat(log).hasContent("next");
    assertThat(Files.getPosixFilePermissions(older)).isEqualTo(Files.getPosixFilePermissions(log));
  }
}
