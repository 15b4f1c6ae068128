package reprise.report;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.capture.CaptureSource.Caveat;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.host.PrivateFiles;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.plan.Plans;
import reprise.plan.Trace;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Timings;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Reads runs from the vault and reports on them. Wherever {@code values} is false, parameters,
 * literals, rows and error messages are left out.
 */
public final class Reports {
  /**
   * A report that is on disk.
   *
   * @param content what its JSON file holds
   * @param text for the terminal, without the path and without a final newline
   */
  public record Written<T>(T content, Path html, String text) {}

  private interface Traced {
    void accept(Trace trace, Outcome actual, long cause);
  }

  private record Ended(RunInfo info, RunResult result, Timings timings) {}

  private final Env env;
  private final Path folder;
  private final Runs runs;
  private final Captures captures;
  private final Plans plans;

  public Reports(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.folder = cluster.folder().toAbsolutePath().resolve("reports");
    this.runs = new Runs(env, vault);
    this.captures = new Captures(env, vault);
    this.plans = new Plans(env, vault);
  }

  /** Writes report.html, report.json and junit.xml for a run whose result has been saved. */
  public CompletableFuture<Written<Report>> write(String run, boolean values, Progress progress) {
    var decoder = new Decoder(values);
    return ended(run)
        .thenCompose(
            ended ->
                capture(ended.info)
                    .thenCompose(
                        capture ->
                            tally(ended, capture, decoder, progress)
                                .thenCompose(
                                    tally ->
                                        env.offload(
                                            () -> save(report(ended, capture, tally, decoder))))));
  }

  /** Hands over every mismatch in request order. The run may still be going. */
  public CompletableFuture<Done> mismatches(
      String run, boolean values, Consumer<Mismatch> consumer) {
    var decoder = new Decoder(values);
    Traced decode =
        (trace, actual, cause) -> consumer.accept(decoder.mismatch(trace, actual, cause));
    return runs.info(run)
        .thenCompose(info -> capture(info).thenCompose(capture -> trace(info, capture, decode)));
  }

  /** Any request of the run's capture, a mismatch or not. */
  public CompletableFuture<Mismatch> explain(String run, long request, boolean values) {
    var traces = new ArrayList<Trace>();
    var actual = new ArrayList<Outcome>();
    return runs.info(run)
        .thenCompose(
            info -> {
              long last = info.plan().requests();
              if (request < 1 || request > last) {
                throw Failure.badInput(
                    "run " + run + " has no request " + request + ": its IDs are 1 to " + last);
              }
              long[] ids = {request};
              return capture(info)
                  .thenCompose(capture -> plans.trace(info.plan(), capture, ids, traces::add));
            })
        .thenCompose(
            _ ->
                runs.findings(
                    run,
                    batch -> {
                      batch.stream()
                          .filter(finding -> finding.request() == request)
                          .forEach(finding -> actual.add(finding.actual()));
                      return Futures.done();
                    }))
        .thenApply(
            _ ->
                new Decoder(values)
                    .mismatch(
                        traces.getFirst(), actual.isEmpty() ? null : actual.getFirst(), null));
  }

  /**
   * Writes the comparison of B against A beside B's report.
   *
   * @param noisePercent the largest change of a whole run's latency that is put down to the machine
   */
  public CompletableFuture<Written<Comparison>> compare(
      String runA, String runB, double noisePercent, boolean values) {
    var decoder = new Decoder(values);
    return Futures.all(List.of(ended(runA), ended(runB)))
        .thenCompose(
            both ->
                env.offload(
                    () -> save(comparison(both.get(0), both.get(1), noisePercent, decoder))));
  }

  private CompletableFuture<Ended> ended(String run) {
    return runs.info(run)
        .thenCompose(
            info ->
                runs.result(run)
                    .thenCombine(
                        runs.timings(run),
                        (result, timings) ->
                            new Ended(info, result.orElseThrow(() -> unfinished(info)), timings)));
  }

  private static Failure unfinished(RunInfo info) {
    return Failure.badInput(
        "run %s has not ended; if nothing is running it, `reprise replay %s --resume` goes on"
            .formatted(info.run(), info.capture()));
  }

  private CompletableFuture<Manifest> capture(RunInfo info) {
    return captures
        .find(info.capture())
        .thenApply(
            found ->
                found
                    .filter(capture -> capture.folder().equals(info.plan().capture()))
                    .orElseThrow(
                        () ->
                            Failure.badInput(
                                "capture %s, which run %s replayed, has been deleted"
                                    .formatted(info.capture(), info.run()))));
  }

  private CompletableFuture<Tally> tally(
      Ended run, Manifest capture, Decoder decoder, Progress progress) {
    var tally = new Tally(decoder);
    Traced count =
        (trace, actual, cause) -> {
          tally.add(trace, actual, cause);
          progress.update("tracing mismatches", tally.size(), run.result.counts().mismatches(), "");
        };
    return trace(run.info, capture, count).thenApply(_ -> tally);
  }

  private CompletableFuture<Done> trace(RunInfo info, Manifest capture, Traced consumer) {
    var causes = new Causes();
    return runs.findings(
        info.run(),
        batch -> {
          var findings = batch.iterator();
          return plans.trace(
              info.plan(),
              capture,
              batch.stream().mapToLong(Finding::request).toArray(),
              trace -> consumer.accept(trace, findings.next().actual(), causes.add(trace)));
        });
  }

  private static Report report(Ended run, Manifest capture, Tally tally, Decoder decoder) {
    RunResult result = run.result;
    Counts counts = result.counts();
    return new Report(
        Report.VERSION,
        run.info.run(),
        run.info.capture(),
        result.verdict(),
        result.reason(),
        run.info.started(),
        pace(run.info),
        run.info.fault(),
        decoder.values(),
        result.captured(),
        result.captured() - counts.requests(),
        counts.requests(),
        counts.matched(),
        counts.mismatches(),
        counts.undecidable(),
        counts.interrupted(),
        counts.reads(),
        counts.readsCompared(),
        result.finalState(),
        result.differingTables(),
        result.seconds(),
        result.longestStallMs(),
        result.takeovers(),
        result.attempts(),
        tally.firstCauses(),
        tally.knockOns(),
        tally.errors(),
        requireNonNull(capture.closing()).caveats().stream()
            .map(it -> new Caveat(it.reason(), decoder.label(it.example()), it.requests()))
            .toList(),
        Speed.of(run.timings, decoder::label));
  }

  private static Comparison comparison(Ended a, Ended b, double noisePercent, Decoder decoder) {
    Changes changes =
        Changes.between(a.timings.shapes(), b.timings.shapes(), noisePercent, decoder::label);
    return new Comparison(
        Comparison.VERSION,
        side(a),
        side(b),
        changes.overallRatio(),
        changes.compared(),
        changes.slower(),
        changes.faster());
  }

  private static Comparison.Side side(Ended run) {
    return new Comparison.Side(
        run.info.run(),
        run.info.capture(),
        pace(run.info),
        run.result.verdict(),
        run.result.counts().requests(),
        run.result.counts().mismatches(),
        run.result.seconds(),
        Speed.limit(run.timings),
        Speed.thin(run.timings.timeline()));
  }

  private static String pace(RunInfo info) {
    String speed = BigDecimal.valueOf(info.speed()).stripTrailingZeros().toPlainString();
    return (info.speed() == 0 ? "flat out" : "at speed " + speed)
        + (info.skipIdle() ? ", skipping idle time" : "")
        + (info.unordered() ? ", unordered" : "");
  }

  private Written<Report> save(Report report) throws Exception {
    Path html = folder.resolve(report.run()).resolve("report.html");
    PrivateFiles.write(html.resolveSibling("report.json"), json(report));
    PrivateFiles.write(html.resolveSibling("junit.xml"), JunitXml.of(report));
    PrivateFiles.write(html, HtmlPage.render("report.jte", report));
    return new Written<>(report, html, TerminalText.of(report).stripTrailing());
  }

  private Written<Comparison> save(Comparison comparison) {
    String name = "against-" + comparison.a().run();
    Path html = folder.resolve(comparison.b().run()).resolve(name + ".html");
    PrivateFiles.write(html.resolveSibling(name + ".json"), json(comparison));
    PrivateFiles.write(html, HtmlPage.render("comparison.jte", comparison));
    return new Written<>(comparison, html, TerminalText.of(comparison).stripTrailing());
  }

  private static String json(Object value) {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }
}
