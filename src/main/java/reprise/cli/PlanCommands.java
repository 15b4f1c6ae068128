package reprise.cli;

import static java.util.stream.Collectors.toSet;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.report.PathMakeup;
import reprise.run.Runs;
import reprise.runtime.Env;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** {@code reprise plan} and {@code reprise graph}. */
final class PlanCommands {
  static final List<Class<?>> ALL = List.of(Build.class, Graph.class);

  private PlanCommands() {}

  @Command(
      name = "plan",
      description = "Build a capture's plan, or build it again. A killed build is carried on.")
  static final class Build extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The capture's name.")
    String name;

    // Caps the planners' use of cores and memory. Off, since that slows planning. Set it on
    // machines that have other work. See journal/planning-seams.md.
    @Option(
        names = "--workers",
        paramLabel = "N",
        description = "Tasks at once over all planners (default: one for each of their cores).")
    @Nullable Integer workers;

    // Spreads a small capture over more cores: 5 million requests took 6.5 and 7.8 s in 12 chunks,
    // and 8.4 and 8.9 s in 6. Off, since that little gain costs processor time and changes the
    // digest. Set it to test the seams. See journal/planning-across-machines.md.
    @Option(
        names = "--chunks",
        paramLabel = "N",
        description = "Chunks to scan apart (default: one for every 900,000 requests).")
    @Nullable Integer chunks;

    // Coarser objects give fewer edges and a stricter order. Off, since rows replayed 6 to 7 times
    // as fast as tables, and 11 to 16 times as fast as one object. Use them to rule out a missing
    // edge. See journal/replay-speed.md.
    @Option(
        names = "--objects",
        paramLabel = "row|table|database",
        description = "What counts as one object (default: row).")
    Plan.Granularity objects = Plan.Granularity.ROW;

    record Summary(
        String capture,
        String digest,
        long requests,
        long edges,
        long criticalPath,
        double seconds,
        int chunks,
        Plan.Granularity objects,
        PathMakeup path) {}

    @Override
    CompletableFuture<Reply> run(Context context) {
      var options =
          new Planning.Options(count("--workers", workers), count("--chunks", chunks), objects);
      Env env = context.env();
      Vault vault = Vaults.connect(env, context.cluster());
      long start = env.nanoTime();
      return new Captures(env, vault)
          .requireComplete(name)
          .thenCompose(
              capture ->
                  Planning.build(
                          env, context.cluster(), vault, capture, options, context.progress())
                      .thenCompose(plan -> deleteUnused(env, vault, plan).thenApply(_ -> plan))
                      .thenCompose(plan -> describe(env, vault, capture, plan, start)));
    }

    private CompletableFuture<Reply> describe(
        Env env, Vault vault, Manifest capture, Plan plan, long start) {
      return new Plans(env, vault)
          .describePath(plan, capture)
          .thenCompose(path -> env.offload(() -> PathMakeup.of(path)))
          .thenApply(
              path -> summarize(plan, path, Math.round((env.nanoTime() - start) / 1e6) / 1e3));
    }

    /** An earlier plan stays while a run needs it, to be resumed or explained. */
    private static CompletableFuture<Done> deleteUnused(Env env, Vault vault, Plan plan) {
      return new Runs(env, vault)
          .list()
          .thenApply(runs -> runs.stream().map(run -> run.plan().digest()).collect(toSet()))
          .thenCompose(used -> new Plans(env, vault).deleteEarlier(plan, used));
    }

    private Reply summarize(Plan plan, PathMakeup path, double seconds) {
      return new Reply(
          0,
          new Summary(
              name,
              plan.digest(),
              plan.requests(),
              plan.edges(),
              plan.criticalPath(),
              seconds,
              plan.chunks(),
              plan.objects(),
              path),
          String.format(
                  Locale.ROOT,
                  """
                  Planned %s in %.1f s.
                    requests       %,d
                    edges          %,d
                    critical path  %,d
                    chunks         %,d
                    digest         %s
                  """,
                  name,
                  seconds,
                  plan.requests(),
                  plan.edges(),
                  plan.criticalPath(),
                  plan.chunks(),
                  plan.digest())
              + path.text());
    }

    private static int count(String option, @Nullable Integer given) {
      if (given != null && given < 1) {
        throw Failure.badInput(option + " must be at least 1, not " + given);
      }
      return given == null ? 0 : given;
    }
  }

  @Command(
      name = "graph",
      description = {
        "Print the plan's edges as FROM<tab>TO, sorted by TO and then FROM. Plans if needed.",
        "Join and snapshot nodes have IDs above the last request's.",
        "With --json, prints [[FROM, TO], ...]."
      })
  static final class Graph extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The capture's name.")
    String name;

    @Override
    CompletableFuture<Reply> run(Context context) {
      Env env = context.env();
      Vault vault = Vaults.connect(env, context.cluster());
      var printer = new EdgePrinter(context.out(), wantsJson());
      return new Captures(env, vault)
          .requireComplete(name)
          .thenCompose(
              capture ->
                  Planning.findOrBuild(env, context.cluster(), vault, capture, context.progress()))
          .thenCompose(
              plan -> new PlanRepair(env, context.cluster(), vault).plans().edges(plan, printer))
          .thenApply(_ -> printer.finish());
    }
  }

  private static final class EdgePrinter implements Plans.EdgeConsumer {
    private static final int BATCH_CHARS = 1 << 16;

    private final PrintWriter out;
    private final boolean json;
    private final StringBuilder text = new StringBuilder();
    private String separator = "";

    EdgePrinter(PrintWriter out, boolean json) {
      this.out = out;
      this.json = json;
      text.append(json ? "[" : "");
    }

    @Override
    public void accept(long from, long to) {
      if (json) {
        text.append(separator).append('[').append(from).append(',').append(to).append(']');
        separator = ",\n";
      } else {
        text.append(from).append('\t').append(to).append('\n');
      }
      if (text.length() >= BATCH_CHARS) {
        out.append(text);
        text.setLength(0);
      }
    }

    BaseCommand.Reply finish() {
      out.append(text).append(json ? "]\n" : "");
      return BaseCommand.Reply.STREAMED;
    }
  }
}
