package reprise.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.node.Roles;
import reprise.postgres.replay.coordinate.TestServer;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Control;
import reprise.replay.coordinator.Replays;
import reprise.replay.coordinator.TestGateways;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.RunStatus;
import reprise.report.Words;
import reprise.run.Reservation;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** The commands that prepare, steer and list replays. */
final class ReplayCommands {
  static final List<Class<?>> ALL =
      List.of(
          Restore.class,
          AdoptCommand.class,
          ReplayCommand.class,
          HeadroomCommand.class,
          TrialCommand.class,
          Pause.class,
          Unpause.class,
          Cancel.class,
          ListRuns.class,
          CleanCommand.class);

  private ReplayCommands() {}

  static Replays replays(ClusterCommand.Context context, Vault vault, Trust trust) {
    TestDatabase database = Roles.testDatabase(context.env(), context.cluster());
    if (database instanceof TestServer server) {
      server.trust(trust.names);
    } else if (!trust.names.isEmpty()) {
      throw Failure.badInput("--trust is for PostgreSQL: the store runs no code of yours");
    }
    return new Replays(context.env(), context.cluster(), vault, database, context.progress());
  }

  /** Empty if the cluster has no control server. */
  static Optional<Control> control(ClusterCommand.Context context, Vault vault, Trust trust) {
    return TestServer.control(context.env(), context.cluster(), vault)
        .map(
            server -> {
              server.trust(trust.names);
              return new Control(
                  context.env(), context.cluster(), vault, server, context.progress());
            });
  }

  /** The running replay, for {@code status}. */
  static CompletableFuture<BaseCommand.Reply> status(ClusterCommand.Context context) {
    return gateways(context)
        .running()
        .thenApply(
            running ->
                new BaseCommand.Reply(
                    0, running, running.map(ReplayCommands::describe).orElse("")));
  }

  private static String describe(RunStatus status) {
    return String.format(
        Locale.ROOT,
        "replaying %s as run %s: %,d of %,d requests, %,d mismatches, %,d requests/s%s%n%s%n",
        status.capture(),
        status.run(),
        status.replayed(),
        status.requests(),
        status.mismatches(),
        status.requestsPerSecond(),
        status.secondsLeft() < 0 ? "" : ", " + status.secondsLeft() + " s left",
        status.waitingFor());
  }

  private static Runs runs(ClusterCommand.Context context) {
    return new Runs(context.env(), Vaults.connect(context.env(), context.cluster()));
  }

  /** An option of the commands that restore. */
  static final class Trust {
    // Lets statements that use such code be tested. Off, since it could reach production or another
    // live system. Turn it on for code that you know stays within the test server. See
    // journal/postgres-restore.md.
    @Option(
        names = "--trust",
        paramLabel = "CODE",
        split = ",",
        description =
            "Let a PostgreSQL function, language or extension run that may reach other servers."
                + " `logins` lets unchecked code run in sessions with the test URL's login.")
    Set<String> names = new HashSet<>();
  }

  @Command(
      name = "restore",
      description =
          "Put a capture's base into the test database. On PostgreSQL, it may still be recording.")
  static final class Restore extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The capture's name.")
    String name;

    @Mixin Trust trust = new Trust();

    record Restored(String capture, double seconds) {}

    @Override
    CompletableFuture<Reply> run(Context context) {
      Env env = context.env();
      Vault vault = Vaults.connect(env, context.cluster());
      long start = env.nanoTime();
      return context
          .reserving(
              "restore",
              List.of(Reservation.TEST_DATABASE, Reservation.capture(name)),
              held -> restore(context, vault, held))
          .thenApply(
              _ -> {
                double seconds = Duration.ofNanos(env.nanoTime() - start).toMillis() / 1000.0;
                return new Reply(
                    0,
                    new Restored(name, seconds),
                    "Restored the base of " + name + " in " + seconds + " s.");
              });
    }

    private CompletableFuture<Done> restore(Context context, Vault vault, Reservation held) {
      var captures = new Captures(context.env(), vault);
      return (context.cluster().usesPostgres()
              ? captures.requireUsable(name)
              : captures.requireComplete(name))
          .thenCompose(it -> replays(context, vault, trust).restore(it, held));
    }
  }

  private static TestGateways gateways(ClusterCommand.Context context) {
    return TestGateways.ofAll(context.env(), context.cluster());
  }

  private static BaseCommand.Reply did(String verb, String run) {
    return new BaseCommand.Reply(0, Map.of("run", run), verb + " run " + run + ".");
  }

  @Command(name = "pause", description = "Hold the running replay's requests.")
  static final class Pause extends ClusterCommand {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return gateways(context).wish(Wish.PAUSE).thenApply(status -> did("Paused", status.run()));
    }
  }

  @Command(name = "resume", description = "Let a paused replay go on.")
  static final class Unpause extends ClusterCommand {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return gateways(context).wish(Wish.RESUME).thenApply(status -> did("Resumed", status.run()));
    }
  }

  @Command(name = "cancel", description = "End the replay, running or not, and close its sessions.")
  static final class Cancel extends ClusterCommand {
    @Override
    CompletableFuture<Reply> run(Context context) {
      return gateways(context)
          .cancel(() -> endCommand(context))
          .thenApply(run -> did("Cancelled", run));
    }

    /** A stopped run's sessions can be closed without the recorders. */
    private static CompletableFuture<Optional<String>> endCommand(Context context) {
      Vault vault = Vaults.connect(context.env(), context.cluster());
      return Reservation.cancelReplay(context.env(), vault)
          .exceptionallyCompose(
              error ->
                  Failure.is(Failure.Kind.UNREACHABLE, error)
                      ? CompletableFuture.completedFuture(Optional.empty())
                      : CompletableFuture.failedFuture(error));
    }
  }

  @Command(name = "runs", description = "List the replays.", subcommands = DeleteRun.class)
  static final class ListRuns extends ClusterCommand {
    private static final String LAYOUT = "%-28s  %-12s  %12s  %s";

    record Row(
        String run,
        @Nullable String label,
        String capture,
        @Nullable Slice stretch,
        int slices,
        Instant started,
        String verdict,
        long mismatches) {
      static Row of(RunInfo info, Optional<RunResult> result, Optional<RunStatus> running) {
        Optional<RunStatus> live = running.filter(status -> status.run().equals(info.run()));
        return new Row(
            info.run(),
            info.label(),
            info.capture(),
            info.slice(),
            info.slices(),
            info.started(),
            result
                .map(ended -> ended.verdict().name().toLowerCase(Locale.ROOT))
                .orElse(live.isPresent() ? "running" : "unfinished"),
            result
                .map(ended -> ended.counts().mismatches())
                .or(() -> live.map(RunStatus::mismatches))
                .orElse(0L));
      }

      String line() {
        return LAYOUT.formatted(run, verdict, mismatches, capture)
            + (stretch == null ? "" : ", requests " + stretch.from() + " to " + stretch.until())
            + (slices == 0 ? "" : ", in " + Words.count(slices, "slice", "slices"))
            + (label == null ? "" : ": " + label);
      }
    }

    @Override
    CompletableFuture<Reply> run(Context context) {
      Runs runs = runs(context);
      CompletableFuture<Optional<RunStatus>> running = gateways(context).running();
      return runs.list()
          .thenCompose(
              all ->
                  Futures.all(
                      all.stream()
                          .map(
                              info ->
                                  runs.result(info.run())
                                      .thenCombine(
                                          running, (result, live) -> Row.of(info, result, live)))
                          .toList()))
          .thenApply(
              rows ->
                  new Reply(
                      0,
                      rows,
                      rows.isEmpty()
                          ? "No runs."
                          : LAYOUT.formatted("RUN", "VERDICT", "MISMATCHES", "CAPTURE\n")
                              + rows.stream().map(Row::line).collect(Collectors.joining("\n"))));
    }
  }

  @Command(name = "delete", description = "Delete a run from the recorders. Report files stay.")
  static final class DeleteRun extends ClusterCommand {
    @Parameters(paramLabel = "RUN", description = "The run's name, as `runs` shows it.")
    String run;

    @Override
    CompletableFuture<Reply> run(Context context) {
      return gateways(context)
          .running()
          .thenCompose(
              running -> {
                if (running.isPresent() && running.get().run().equals(run)) {
                  throw Failure.refused("run " + run + " is running; `reprise cancel` it first");
                }
                return context.reserving(
                    "runs delete", List.of(Reservation.run(run)), _ -> runs(context).delete(run));
              })
          .thenApply(_ -> did("Deleted", run));
    }
  }
}
