package reprise.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.runtime.Disk;

class PrivateFilesTest {
  @AutoClose private final TestHosts hosts = new TestHosts();
  @TempDir private Path folder;

  /** The folders of a ZIP file cannot be synced. */
  @Test
  void aNameWhoseSyncFailedIsNotTakenForDurableByTheNextTry() throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(folder.resolve("disk.zip"), Map.of("create", true))) {
      Files.createDirectories(zip.getPath("/data/blobs"));
      Disk disk = hosts.loop(zip.getPath("/")).disk();
      for (int tries = 0; tries < 2; tries++) {
        assertThatThrownBy(() -> disk.open("blobs/file")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> disk.open("blobs/folder/file"))
            .isInstanceOf(UncheckedIOException.class);
      }
      assertThat(disk.list("blobs")).isEmpty();
    }
  }

  @Test
  void aFailedWriteLeavesNoDraft() throws IOException {
    Path taken = Files.createDirectory(folder.resolve("taken"));
    assertThatThrownBy(() -> PrivateFiles.write(taken, "text"))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(folder.toFile().list()).containsExactly("taken");
  }
}
