package reprise.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reprise.run.Waivers;

/** An option of the commands that give a verdict. */
final class Waive {
  // Lets a gate pass in spite of a difference that is known. Off, since only a person can say that
  // one does no harm. Turn it on while its owner fixes it. See journal/trials.md.
  @Option(
      names = "--waive",
      paramLabel = "FILE",
      description =
          "Excuse the mismatches of the statements that the file names, each with a reason.")
  @Nullable Path file;

  private @Nullable Waivers waivers;

  /** The file is read once. */
  Waivers waivers() {
    if (waivers == null) {
      waivers = file == null ? Waivers.NONE : Waivers.read(file);
    }
    return waivers;
  }
}
