package reprise.cli;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.CaptureSource;
import reprise.capture.CaptureStatus;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.StopTimer;
import reprise.capture.lines.Export;
import reprise.capture.lines.Import;
import reprise.model.Failure;
import reprise.node.Roles;
import reprise.replay.coordinator.TestGateways;
import reprise.run.Reservation;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.store.backend.request.Context;
import reprise.vault.Room;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import tools.jackson.databind.node.ObjectNode;

/** {@code reprise capture} and its subcommands. */
final class CaptureCommands {
  static final List<Class<?>> ALL = List.of(Capture.class);

  private CaptureCommands() {}

  @Command(
      name = "capture",
      description = "Record production's requests, and manage captures.",
      subcommands = {
        Start.class,
        Stop.class,
        Abort.class,
        Salvage.class,
        ListAll.class,
        Show.class,
        Verify.class,
        Delete.class,
        PurgeCommand.class,
        PackCommands.Write.class,
        PackCommands.Read.class,
        ImportLines.class,
        ExportLines.class
      })
  static final class Capture {}

  abstract static class OnOneCapture extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The capture's name.")
    String name;
  }

  @Command(name = "start", description = "Start recording, and return once it has begun.")
  static final class Start extends OnOneCapture {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description =
            "On PostgreSQL, how long to wait for open transactions and for locks, and to try"
                + " again after giving way to clients. The default is "
                + CaptureSource.PATIENCE_SECONDS
                + ".")
    int patience = CaptureSource.PATIENCE_SECONDS;

    @Option(
        names = "--for",
        paramLabel = "TIME",
        converter = Durations.class,
        description = "Stop by itself after this long, such as 2h or 90m.")
    @Nullable Duration length;

    @Option(
        names = "--max-added-latency",
        paramLabel = "TIME",
        converter = Durations.class,
        description =
            "On PostgreSQL, pause the recording, which makes a gap, if it adds more than this to"
                + " the mean statement. The default is "
                + CaptureSource.MOST_ADDED_MILLIS
                + "ms.")
    @Nullable Duration mostAdded;

    // Spares production a replication slot, and about 13% of the recording rate. Off, since a write
    // that bypasses the gateways is then a gap, and a nondeterministic one taints its rows. Turn it
    // on where slots are not allowed, or the server has no time to spare. See
    // journal/postgres-slot-safety.md.
    @Option(
        names = "--no-row-changes",
        description = "On PostgreSQL, use no logical decoding, and so no replication slot.")
    boolean noRowChanges;

    // Start and stop take seconds at any size, and the test database has production's bloat and
    // statistics. Off, since the user must then recover a clone. Turn it on for a large database
    // that has physical backups. See journal/physical-clones.md.
    @Option(
        names = "--no-copy",
        description =
            "On PostgreSQL, copy no rows. You recover a physical clone for `adopt` instead.")
    boolean noCopy;

    @Option(
        names = "--segment",
        paramLabel = "SECONDS",
        description =
            "How often what has been recorded is sealed, for a planner to order. With 0, the stop"
                + " orders it all. The default is "
                + CaptureSource.SEGMENT_SECONDS
                + ".")
    double segment = CaptureSource.SEGMENT_SECONDS;

    // Saves two fifths of the recorders' bytes. Off, since a gap then ends what can be salvaged,
    // and the default frees them once room is short. Turn it on if others need those disks. See
    // journal/freeing-raw-streams.md.
    @Option(
        names = "--free-raw",
        description =
            "On PostgreSQL, free the raw streams as they are ordered, even while the recorders have"
                + " room.")
    boolean freeRaw;

    @Mixin OwnersTrust trust = new OwnersTrust();

    @Override
    CompletableFuture<Reply> run(Context context) {
      context.cluster().require(Node.Side.PRODUCTION);
      if (patience < 0) {
        throw Failure.badInput("--wait must be 0 or more");
      }
      CaptureSource source = source(context);
      source.waitAtMost(Duration.ofSeconds(patience));
      if (!(segment == 0 || (segment >= 0.001 && segment <= Duration.ofDays(1).toSeconds()))) {
        throw Failure.badInput("--segment must be 0, or from 0.001 to 86400");
      }
      source.sealEvery(Duration.ofMillis(Math.round(segment * 1000)));
      if (freeRaw) {
        source.freeRaw();
      }
      if (noRowChanges) {
        source.withoutDecoding();
      }
      if (mostAdded != null) {
        source.addAtMost(mostAdded);
      }
      if (noCopy) {
        source.withoutCopy();
      }
      if (trust.isGiven()) {
        source.trustOwners();
      }
      context.progress().update("saving the base", 0, 0, "");
      StopTimer.Setting timer =
          length == null ? null : new StopTimer.Setting(context.env(), context.cluster(), length);
      return captures(context)
          .start(name, source, timer)
          .thenCompose(
              capture ->
                  BasisText.add(
                      source,
                      new CaptureStatus(capture),
                      "Recording "
                          + name
                          + until(capture, timer)
                          + ". Stop it with 'reprise capture stop "
                          + name
                          + "'."));
    }

    private static String until(Manifest capture, StopTimer.@Nullable Setting timer) {
      return timer == null
          ? ""
          : " until " + Instant.ofEpochSecond(timer.dueMicros(capture.opening()) / 1_000_000);
    }
  }

  @Command(
      name = "stop",
      description = "Stop recording, and prove the capture complete. Exits 3 if it has a gap.")
  static final class Stop extends OnOneCapture {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return captures(context)
          .stop(name, source(context), context.progress())
          .thenCompose(
              capture -> {
                Reply made = made(capture, "clients must use a production URL of `reprise status`");
                return BasisText.json(source(context), new CaptureStatus(capture))
                    .thenApply(json -> new Reply(made.exitCode(), json, made.text()));
              });
    }
  }

  @Command(
      name = "abort",
      description = "Give up a recording at once, delete it, and free all it holds on production.")
  static final class Abort extends OnOneCapture {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return captures(context)
          .abort(name, source(context))
          .thenApply(
              aborted ->
                  new Reply(
                      0,
                      Map.of("name", name, "aborted", aborted),
                      aborted
                          ? "Gave up " + name + ", and deleted what it had recorded."
                          : name + " had stopped already, and is kept."));
    }
  }

  @Command(
      name = "salvage",
      description =
          "Make a replayable capture of what one with gaps does hold. Exits 3 if nothing can be"
              + " used.")
  static final class Salvage extends OnOneCapture {
    @Parameters(index = "1", paramLabel = "NEW", description = "The new capture's name.")
    String newName;

    @Override
    CompletableFuture<Reply> run(Context context) {
      return context
          .reserving(
              "capture salvage",
              List.of(Reservation.capture(name)),
              _ -> captures(context).salvage(name, newName, source(context), context.progress()))
          .thenCompose(
              it -> BasisText.add(source(context), new CaptureStatus(it), CaptureText.details(it)));
    }
  }

  @Command(name = "list", description = "List the captures.")
  static final class ListAll extends ClusterCommand {
    @Override
    CompletableFuture<Reply> run(Context context) {
      Captures captures = captures(context);
      return captures
          .list()
          .thenCompose(
              all ->
                  Futures.all(
                      all.stream()
                          .map(it -> statusOf(context, it).thenApply(CaptureStatus::capture))
                          .toList()))
          .thenCombine(
              captures.unfinished(),
              (all, unfinished) ->
                  new Reply(
                      0,
                      all.stream().map(CaptureText::json).toList(),
                      CaptureText.table(all, unfinished)));
    }
  }

  @Command(name = "show", description = "Show a capture's state, size and gaps.")
  static final class Show extends OnOneCapture {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return captures(context)
          .get(name)
          .thenCompose(capture -> statusOf(context, capture))
          .thenCompose(it -> BasisText.add(source(context), it, CaptureText.details(it)));
    }
  }

  @Command(
      name = "verify",
      description =
          "Check every copy of a capture, and repair those that are damaged. Exits 3 if it has a"
              + " gap or a part is lost.")
  static final class Verify extends OnOneCapture {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return captures(context).verify(name, context.progress()).thenApply(Verify::reply);
    }

    private static Reply reply(Captures.Verified verified) {
      Manifest capture = verified.capture();
      List<Vault.Copies> parts = verified.parts();
      List<String> lost =
          parts.stream().filter(part -> part.good() == 0).map(Vault.Copies::key).toList();
      int repaired = parts.stream().mapToInt(Vault.Copies::repaired).sum();
      int fewest = parts.stream().mapToInt(Vault.Copies::good).min().orElseThrow();
      ObjectNode json = CaptureText.json(capture);
      json.put("parts", parts.size()).put("repaired", repaired).put("fewest_copies", fewest);
      json.putPOJO("lost", lost);
      return new Reply(
          exitCode(capture.state() == Manifest.State.GAP || !lost.isEmpty()),
          json,
          CaptureText.verified(capture, parts.size(), repaired, fewest, lost));
    }
  }

  @Command(name = "delete", description = "Delete a capture and its plans.")
  static final class Delete extends OnOneCapture {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return TestGateways.ofAll(context.env(), context.cluster())
          .running()
          .thenCompose(
              running -> {
                if (running.isPresent() && running.get().capture().equals(name)) {
                  throw Failure.refused(
                      "run "
                          + running.get().run()
                          + " is replaying "
                          + name
                          + ": `reprise cancel` it first");
                }
                return context.reserving(
                    "capture delete",
                    List.of(Reservation.capture(name)),
                    _ -> captures(context).delete(name, source(context)));
              })
          .thenApply(_ -> new Reply(0, Map.of("deleted", name), "Deleted " + name + "."));
    }
  }

  @Command(
      name = "import",
      description = "Make a capture from stamps. It can be planned, not replayed.")
  static final class ImportLines extends OnOneCapture {
    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "JSON Lines in any order, or - for standard input.")
    Path file;

    @Override
    CompletableFuture<Reply> run(Context context) {
      boolean piped = file.toString().equals("-");
      if (Files.isDirectory(file)) {
        throw Failure.badInput(file + " is a folder: give a file of JSON Lines");
      }
      try {
        long size = piped || !Files.isRegularFile(file) ? 0 : Files.size(file);
        InputStream input = piped ? System.in : new FileInputStream(file.toFile());
        return captures(context)
            .clearRemains(name, source(context))
            .thenCompose(
                _ ->
                    Import.run(
                        context.env(), vault(context), name, input, size, context.progress()))
            .thenApply(capture -> made(capture, "the input has no lines"));
      } catch (IOException unreadable) {
        throw Failure.badInput("cannot read " + unreadable.getMessage());
      }
    }
  }

  @Command(
      name = "export",
      description = "Print a capture's stamps as JSON Lines, in timestamp order.")
  static final class ExportLines extends OnOneCapture {
    @Override
    CompletableFuture<Reply> run(Context context) {
      Captures captures = captures(context);
      return captures
          .requireComplete(name)
          .thenCompose(
              capture ->
                  Export.run(
                      context.env(), captures, capture, context.out()::print, context.progress()))
          .thenApply(_ -> Reply.STREAMED);
    }
  }

  /** The capture that is recording, for {@code status}. */
  static CompletableFuture<BaseCommand.Reply> status(ClusterCommand.Context context) {
    return captures(context)
        .list()
        .thenApply(
            all -> all.stream().filter(c -> c.state() == Manifest.State.RECORDING).findFirst())
        .thenCompose(
            recording ->
                recording.isEmpty()
                    ? CompletableFuture.completedFuture(new BaseCommand.Reply(0, recording, ""))
                    : statusOf(context, recording.get())
                        .thenCombine(
                            Room.tightest(context.env(), context.cluster()),
                            (it, room) ->
                                soFar(
                                    it, Pace.of(it.capture(), context.env().wallMicros(), room))));
  }

  private static BaseCommand.Reply soFar(CaptureStatus status, Pace pace) {
    return new BaseCommand.Reply(
        0, pace.addTo(CaptureText.json(status)), CaptureText.soFar(status, pace));
  }

  /** If the source cannot be asked, it is what the recorders know. */
  private static CompletableFuture<CaptureStatus> statusOf(
      ClusterCommand.Context context, Manifest capture) {
    var stored = new CaptureStatus(capture);
    return capture.state() == Manifest.State.RECORDING
        ? source(context).soFar(capture).exceptionally(_ -> stored)
        : CompletableFuture.completedFuture(stored);
  }

  private static BaseCommand.Reply made(Manifest capture, String whyEmpty) {
    if (capture.state() == Manifest.State.COMPLETE && capture.requests() == 0) {
      LoggerFactory.getLogger(CaptureCommands.class)
          .warn("{} is empty: {}", capture.name(), whyEmpty);
    }
    return summary(capture.state() == Manifest.State.GAP, capture);
  }

  private static BaseCommand.Reply summary(boolean refused, Manifest capture) {
    return new BaseCommand.Reply(
        exitCode(refused), CaptureText.json(capture), CaptureText.details(capture));
  }

  private static int exitCode(boolean refused) {
    return refused ? Failure.Kind.REFUSED.exitCode : 0;
  }

  private static Vault vault(ClusterCommand.Context context) {
    return Vaults.connect(context.env(), context.cluster());
  }

  static Captures captures(ClusterCommand.Context context) {
    return new Captures(context.env(), vault(context));
  }

  static CaptureSource source(ClusterCommand.Context context) {
    return Roles.captureSource(context.env(), context.cluster());
  }
}
