package reprise.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.replay.verdict.SessionClients;
import reprise.report.JudgedComparison;
import reprise.report.Reports;
import reprise.report.TerminalText;
import reprise.run.AcceptFile;
import reprise.run.DriverQueries;
import reprise.run.Runs;
import reprise.run.StatementName;
import reprise.runtime.Futures;
import reprise.store.backend.request.Context;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.node.ObjectNode;

/** The commands that read a run. */
final class ReportCommands {
  static final List<Class<?>> ALL =
      List.of(Mismatches.class, Explain.class, Report.class, Compare.class);

  private ReportCommands() {}

  abstract static class ReadsRuns extends ClusterCommand {
    // Makes a report fit for readers who may not see production's data. Off, since values are what
    // explains a mismatch. Turn it on before you share one. See journal/switches.md.
    @Option(
        names = "--no-values",
        description = "Leave out parameters, literals, rows and error messages.")
    boolean noValues;

    static Reports reports(Context context) {
      return reports(context, Vaults.connect(context.env(), context.cluster()));
    }

    static Reports reports(Context context, Vault vault) {
      return new Reports(context.env(), context.cluster(), vault)
          .naming(new SessionClients(context.env(), vault));
    }

    /** The run with that name or label. */
    static CompletableFuture<String> named(Context context, String text) {
      return new Runs(context.env(), Vaults.connect(context.env(), context.cluster()))
          .labelled(text)
          .thenApply(run -> run.orElse(text));
    }

    /** The same for several that are joined by commas. One label may have commas itself. */
    static CompletableFuture<List<String>> allNamed(Context context, String text) {
      return named(context, text)
          .thenCompose(
              run ->
                  Futures.all(
                      Stream.of(run.split(",", -1)).map(it -> named(context, it)).toList()));
    }

    /**
     * Answers for a command that gates a build. Its files have the values, and its output has them
     * only on a terminal, since any other often ends in a build log.
     *
     * @param make takes whether to show values
     */
    <T> CompletableFuture<Reply> gate(
        Function<Boolean, CompletableFuture<T>> make,
        Function<T, CompletableFuture<Path>> write,
        ToIntFunction<T> exitCode,
        Function<T, String> text) {
      CompletableFuture<T> whole = make.apply(!noValues);
      CompletableFuture<T> shown = noValues || Output.isTerminal() ? whole : make.apply(false);
      return whole
          .thenCompose(write)
          .thenCombine(
              shown,
              (html, it) ->
                  reply(exitCode.applyAsInt(it), new Reports.Written<>(it, html, text.apply(it))));
    }

    static Reply reply(int exitCode, Reports.Written<?> written) {
      ObjectNode json = Json.MAPPER.valueToTree(written.content());
      json.put("report", written.html().toString());
      return new Reply(exitCode, json, written.text() + "\nReport: " + written.html());
    }
  }

  @Command(name = "mismatches", description = "Print every mismatch of a run, as JSON Lines.")
  static final class Mismatches extends ReadsRuns {
    @Parameters(paramLabel = "RUN", description = "The run's name or label, as `runs` shows it.")
    String run;

    @Override
    CompletableFuture<Reply> run(Context context) {
      // Some terminals obey control characters beyond ASCII, which JSON lets through.
      ObjectWriter json = Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);
      return named(context, run)
          .thenCompose(
              name ->
                  reports(context)
                      .mismatches(
                          name,
                          !noValues,
                          line -> json.writeValueAsString(line) + "\n",
                          context.out()::print))
          .thenApply(_ -> Reply.STREAMED);
    }
  }

  @Command(name = "explain", description = "Show one request, its results and its predecessors.")
  static final class Explain extends ReadsRuns {
    @Parameters(
        index = "0",
        paramLabel = "RUN",
        description = "The run's name or label, as `runs` shows it.")
    String run;

    @Parameters(index = "1", paramLabel = "REQUEST", description = "The request's ID.")
    long request;

    @Override
    CompletableFuture<Reply> run(Context context) {
      return named(context, run)
          .thenCompose(name -> reports(context).explain(name, request, !noValues))
          .thenApply(found -> new Reply(0, found, TerminalText.of(found).stripTrailing()));
    }
  }

  @Command(name = "report", description = "Write a run's report as HTML, JSON and JUnit XML.")
  static final class Report extends ReadsRuns {
    @Parameters(paramLabel = "RUN", description = "The run's name or label, as `runs` shows it.")
    String run;

    // Saves a second replay. Off, since only a person can say which differences are expected. See
    // journal/accepting-statements.md.
    @Option(
        names = "--accept",
        paramLabel = "FILE",
        description = "Judge the run again as if it had accepted these undecidable statements.")
    @Nullable Path acceptFile;

    @Mixin Waive waive = new Waive();

    @Override
    CompletableFuture<Reply> run(Context context) {
      return named(context, run)
          .thenCompose(
              name ->
                  acceptFile == null && waive.file == null
                      ? reports(context)
                          .write(name, !noValues, context.progress())
                          .thenApply(written -> reply(0, written))
                      : judgeAgain(context, name));
    }

    private CompletableFuture<Reply> judgeAgain(Context context, String name) {
      Reports reports = reports(context).waiving(waive.waivers());
      Set<StatementName> accepted =
          acceptFile == null ? null : Set.copyOf(DriverQueries.and(AcceptFile.read(acceptFile)));
      return gate(
          values ->
              accepted == null
                  ? reports.read(name, values, context.progress())
                  : reports.accepting(name, accepted, values, context.progress()),
          report -> reports.write(report).thenApply(Reports.Written::html),
          report -> report.verdict().exitCode,
          report -> TerminalText.of(report, true).stripTrailing());
    }
  }

  @Command(name = "compare", description = "Find the statements whose speed differs between runs.")
  static final class Compare extends ReadsRuns {
    @Parameters(
        index = "0",
        paramLabel = "RUN_A",
        description =
            "The run to compare against, or several joined by commas, to average out noise.")
    String runA;

    @Parameters(index = "1", paramLabel = "RUN_B", description = "One run, or several likewise.")
    String runB;

    // Makes a slowdown fail a pipeline. Off, since no limit fits every application and machine. Set
    // it where both runs had the same quiet machines. See journal/comparing-runs.md.
    @Option(
        names = "--threshold",
        paramLabel = "PERCENT",
        description =
            "Exit with 1 if a statement's typical latency, p99 or total time is higher in B by more"
                + " than this, and with 4 if all of B is slower, or noise may hide that.")
    @Nullable Double threshold;

    @Option(
        names = "--noise",
        paramLabel = "PERCENT",
        description =
            "The largest change, shared by all statements, to put down to a busy machine."
                + " Default: ${DEFAULT-VALUE}.")
    double noise = 100;

    @Override
    CompletableFuture<Reply> run(Context context) {
      if (!(noise >= 0) || (threshold != null && !(threshold >= 0 && Double.isFinite(threshold)))) {
        throw Failure.badInput("--threshold and --noise take a percentage of 0 or more");
      }
      Reports reports = reports(context);
      return Futures.all(List.of(allNamed(context, runA), allNamed(context, runB)))
          .thenCompose(
              sides ->
                  gate(
                      values ->
                          reports
                              .compare(sides.getFirst(), sides.getLast(), noise, values)
                              .thenApply(it -> new JudgedComparison(it, threshold)),
                      reports::write,
                      JudgedComparison::exitCode,
                      JudgedComparison::text));
    }
  }
}
