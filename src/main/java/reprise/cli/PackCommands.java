package reprise.cli;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.CaptureStatus;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.Pack;
import reprise.host.PrivateFiles;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;

/** {@code reprise capture pack} and {@code unpack}. */
final class PackCommands {
  private PackCommands() {}

  private static String passphrase() {
    return System.getenv().getOrDefault(PackFile.PASSPHRASE, "");
  }

  @Command(
      name = "pack",
      description =
          "Write a capture to one file for another cluster, encrypted with "
              + PackFile.PASSPHRASE
              + ".")
  static final class Write extends CaptureCommands.OnOneCapture {
    @Parameters(index = "1", paramLabel = "FILE", description = "The file to make or replace.")
    Path file;

    // Spares the passphrase. Off, since a capture has all of production's rows. Turn it on where
    // something else encrypts the file. See journal/packed-captures.md.
    @Option(names = "--unencrypted", description = "Do not encrypt the file.")
    boolean unencrypted;

    @Override
    CompletableFuture<Reply> run(Context context) {
      if (!unencrypted && passphrase().isEmpty()) {
        throw Failure.badInput(
            "a capture has production's rows: put a passphrase in %s, or give --unencrypted"
                .formatted(PackFile.PASSPHRASE));
      }
      if (!unencrypted && PackFile.isGarbled(passphrase())) {
        throw Failure.badInput(PackFile.GARBLED);
      }
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
          && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
        throw Failure.badInput(file + " is no ordinary file");
      }
      Captures captures = CaptureCommands.captures(context);
      var pack = new Pack(context.env(), captures.vault(), context.progress());
      return captures
          .requireComplete(name)
          .thenCompose(capture -> context.env().offload(() -> write(pack, capture)))
          .thenCompose(
              capture ->
                  BasisText.add(
                      CaptureCommands.source(context),
                      new CaptureStatus(capture),
                      "Packed " + name + " into " + file + "."));
    }

    /** The file gets its name only once it is whole and synced. Only its owner may read it. */
    private Manifest write(Pack pack, Manifest capture) {
      try {
        Path part =
            Files.createTempFile(
                file.toAbsolutePath().getParent(), file.getFileName() + ".", ".part");
        part.toFile().deleteOnExit();
        try (FileChannel synced = FileChannel.open(part, StandardOpenOption.WRITE)) {
          try (OutputStream raw = Files.newOutputStream(part);
              DataOutputStream out = PackFile.writing(raw, unencrypted ? "" : passphrase())) {
            new OffLoop(pack.env()).call(() -> pack.write(capture, out));
          }
          synced.force(true);
          Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
          PrivateFiles.syncFolderOf(file);
          return capture;
        } finally {
          Files.deleteIfExists(part);
        }
      } catch (NoSuchFileException | AccessDeniedException error) {
        throw Failure.badInput("cannot write " + file + ": its folder is missing or closed");
      } catch (IOException error) {
        throw Failure.failed("cannot write " + file + ": " + error.getMessage());
      }
    }
  }

  @Command(name = "unpack", description = "Take in a capture that `capture pack` wrote.")
  static final class Read extends ClusterCommand {
    @Parameters(paramLabel = "FILE", description = "The packed capture.")
    Path file;

    @Option(names = "--as", paramLabel = "NAME", description = "Another name for it.")
    @Nullable String name;

    @Override
    CompletableFuture<Reply> run(Context context) {
      var pack =
          new Pack(context.env(), CaptureCommands.captures(context).vault(), context.progress());
      return context
          .env()
          .offload(() -> read(pack))
          .thenCompose(
              capture ->
                  BasisText.add(
                      CaptureCommands.source(context),
                      new CaptureStatus(capture),
                      CaptureText.details(capture)));
    }

    private Manifest read(Pack pack) {
      try (InputStream raw = new FileInputStream(file.toFile());
          DataInputStream in = PackFile.reading(raw, passphrase())) {
        return new OffLoop(pack.env()).call(() -> pack.read(in, name));
      } catch (IOException unreadable) {
        throw Failure.badInput("cannot read " + unreadable.getMessage());
      }
    }
  }
}
