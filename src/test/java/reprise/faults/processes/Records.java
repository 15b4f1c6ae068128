package reprise.faults.processes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reprise.faults.Observer;
import reprise.faults.check.History;
import reprise.host.PrivateFiles;

/** A folder of facts, with a file for each writer. Several machines' folders merge by copying. */
record Records(Path folder) {
  private static final String SUFFIX = ".jsonl";

  Records {
    folder = folder.toAbsolutePath();
    PrivateFiles.createFolder(folder);
  }

  static long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Writes to a new file, whose name sorts after those of earlier writers. */
  Observer observer() {
    Path file = folder.resolve(now() + "-" + ProcessHandle.current().pid() + SUFFIX);
    try {
      return new Observer(Records::now, History.writingTo(file));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Tells the work whether it is the first with this name to succeed in this folder. */
  void once(String name, Consumer<Boolean> work) {
    Path marker = folder.resolve(name);
    work.accept(Files.notExists(marker));
    PrivateFiles.write(marker, "");
  }

  /** Every file's facts, those in folders below included. */
  History read() {
    try (Stream<Path> files = Files.walk(folder)) {
      return History.read(
          files
              .filter(file -> file.toString().endsWith(SUFFIX))
              .sorted(Comparator.comparing(Path::getFileName))
              .toList());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
