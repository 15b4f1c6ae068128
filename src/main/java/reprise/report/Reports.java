package reprise.report;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.host.PrivateFiles;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Sensitive;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.plan.read.Trace;
import reprise.report.Tracing.Traced;
import reprise.run.Acceptance;
import reprise.run.Checkpoint;
import reprise.run.Environment;
import reprise.run.Ground;
import reprise.run.Judgement;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.SliceLedger;
import reprise.run.StatementName;
import reprise.run.Undecidable;
import reprise.run.Waivers;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Reads runs from the vault and reports on them. Wherever {@code values} is false, or the cluster
 * hides values, parameters, literals, rows and error messages are left out.
 */
public final class Reports {
  /**
   * A report that is on disk.
   *
   * @param content what its JSON file holds
   * @param text for the terminal, without the path and without a final newline
   */
  public record Written<T>(T content, Path html, String text) {}

  private static final int MOST_SLOW_REQUESTS = 1000;

  private final Env env;
  private final Path folder;
  private final boolean onPostgres;
  private final boolean mayShowValues;
  private final Runs runs;
  private final Captures captures;
  private final Plans plans;
  private Client.@Nullable Reader clients;
  private Waivers waivers = Waivers.NONE;

  public Reports(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.folder = new ReportFiles(cluster).folder();
    this.mayShowValues = cluster.showsValues();
    this.onPostgres = cluster.usesPostgres();
    this.runs = new Runs(env, vault);
    this.captures = new Captures(env, vault);
    this.plans = new PlanRepair(env, cluster, vault).plans();
  }

  /** Has mismatches say whose they were. */
  public Reports naming(Client.Reader reader) {
    clients = reader;
    return this;
  }

  /** Has reports judge runs with these. What is stored of a run stays as it is. */
  public Reports waiving(Waivers known) {
    waivers = known;
    return this;
  }

  /**
   * Writes the reports, and the list of undecidable statements, for a run that follows a capture or
   * whose result has been saved.
   */
  public CompletableFuture<Written<Report>> write(String run, boolean values, Progress progress) {
    return read(run, values, progress).thenCompose(this::write);
  }

  public CompletableFuture<Written<Report>> write(Report report) {
    return env.offload(() -> save(report));
  }

  /** A run's report as if it had accepted these statements. What is stored of it stays as it is. */
  public CompletableFuture<Report> accepting(
      String run, Set<StatementName> accepted, boolean values, Progress progress) {
    CompletableFuture<EndedRun> judged =
        ended(run)
            .thenCompose(
                ended ->
                    runs.acceptedBy(run, accepted)
                        .thenCompose(
                            covered ->
                                ended(
                                    ended.info(),
                                    Acceptance.judgeAgain(
                                        ended.result(),
                                        ended.info().allowUndecidable(),
                                        covered))));
    return report(judged, completedFuture(accepted), values, progress);
  }

  private CompletableFuture<Report> report(
      CompletableFuture<EndedRun> run,
      CompletableFuture<Set<StatementName>> accepted,
      boolean values,
      Progress progress) {
    return run.thenCompose(
        ended ->
            capture(ended.info())
                .thenCompose(
                    capture ->
                        decoder(values, ended.info(), capture)
                            .thenCompose(
                                decoder ->
                                    accepted.thenCompose(
                                        names ->
                                            report(ended, names, capture, decoder, progress)))));
  }

  private CompletableFuture<Decoder> decoder(boolean values, RunInfo info, Manifest capture) {
    return runs.hasNote(info.run(), Runs.HAS_CUTS)
        .thenApply(hasCuts -> Decoder.of(values && mayShowValues, info, capture, hasCuts, clients));
  }

  private CompletableFuture<Report> report(
      EndedRun run,
      Set<StatementName> accepted,
      Manifest capture,
      Decoder decoder,
      Progress progress) {
    return plans
        .describePath(run.info().plan(), capture)
        .thenCompose(
            path ->
                tally(run, capture, decoder, progress)
                    .thenCombine(
                        undecidable(run, accepted, capture, decoder),
                        (tally, undecidable) ->
                            afterWaivers(run, tally, accepted)
                                .thenApply(
                                    judged ->
                                        judged.report(
                                            capture.closing(), tally, undecidable, path, decoder)))
                    .thenCompose(Function.identity()));
  }

  private CompletableFuture<EndedRun> afterWaivers(
      EndedRun run, Tally tally, Set<StatementName> accepted) {
    long waived = Report.Waived.total(tally.waived());
    return waived == 0
        ? completedFuture(run)
        : runs.acceptedBy(run.info().run(), accepted)
            .thenApply(it -> Waivers.judge(run.result(), waived, run.info().allowUndecidable(), it))
            .thenApply(run::with);
  }

  /**
   * Hands over every mismatch in request order. The run may still be going. {@code format} runs on
   * several threads at once.
   */
  public <T> CompletableFuture<Done> mismatches(
      String run, boolean values, Function<Mismatch, T> format, Consumer<T> consumer) {
    return runs.info(run)
        .thenCompose(
            info ->
                capture(info)
                    .thenCompose(
                        capture ->
                            decoder(values, info, capture)
                                .thenCompose(
                                    decoder -> {
                                      return trace(
                                          info,
                                          capture,
                                          decoder,
                                          one ->
                                              format.apply(
                                                  decoder.mismatch(
                                                      one.trace(), one.actual(), one.cause())),
                                          consumer);
                                    })));
  }

  /** Any request of the run's capture, a mismatch or not. */
  public CompletableFuture<Explanation> explain(String run, long request, boolean values) {
    return runs.info(run)
        .thenCompose(
            info ->
                capture(info)
                    .thenCompose(
                        it ->
                            plans
                                .requests(info.plan(), it)
                                .thenCompose(
                                    last ->
                                        explain(
                                            info,
                                            it,
                                            request,
                                            last,
                                            Decoder.of(
                                                values && mayShowValues,
                                                info,
                                                it,
                                                false,
                                                clients)))));
  }

  private CompletableFuture<Explanation> explain(
      RunInfo info, Manifest capture, long request, long last, Decoder decoder) {
    String run = info.run();
    if (request < 1 || request > last) {
      throw Failure.badInput(
          "run " + run + " has no request " + request + ": its IDs are 1 to " + last);
    }
    long[] ids = {request};
    var traces = new ArrayList<Trace>();
    var actual = new ArrayList<Outcome>();
    return plans
        .trace(info.plan(), capture, ids, traces::add)
        .thenCompose(_ -> decoder.clients().learn(plans, info.plan(), capture, traces))
        .thenCompose(
            _ ->
                runs.findings(
                    run,
                    request,
                    batch -> {
                      batch.stream()
                          .filter(finding -> finding.request() == request)
                          .forEach(finding -> actual.add(finding.actual()));
                      return Futures.done();
                    }))
        .thenCompose(
            _ -> {
              Trace trace = traces.getFirst();
              if (!actual.isEmpty()) {
                return completedFuture(
                    new Explanation(decoder.mismatch(trace, actual.getFirst(), null), false));
              }
              return info.unordered()
                  ? completedFuture(new Explanation(decoder.mismatch(trace, null, null), null))
                  : explainIfUndecidable(run, trace, decoder);
            });
  }

  private CompletableFuture<Explanation> explainIfUndecidable(
      String run, Trace trace, Decoder decoder) {
    var actual = new ArrayList<Outcome>();
    return runs.undecidableResults(
            run,
            finding -> {
              if (finding.request() == trace.id()) {
                actual.add(finding.actual());
              }
            })
        .thenApply(
            onlyCounted ->
                actual.isEmpty()
                    ? new Explanation(
                        decoder.mismatch(trace, null, null), onlyCounted > 0 ? null : false)
                    : new Explanation(decoder.mismatch(trace, actual.getFirst(), null), true));
  }

  /**
   * Compares B against A.
   *
   * @param noisePercent the largest change of a whole run's latency that is put down to the machine
   */
  public CompletableFuture<Comparison> compare(
      List<String> runsA, List<String> runsB, double noisePercent, boolean values) {
    var decoder = new Decoder(values && mayShowValues);
    return Futures.all(List.of(ended(runsA), ended(runsB)))
        .thenCompose(
            both -> {
              TimedAlike.require(
                  both.stream().flatMap(List::stream).map(EndedRun::info).toList(), onPostgres);
              return differences(both.get(0).getFirst().info(), both.get(1).getFirst().info())
                  .thenCompose(
                      differences ->
                          env.offload(
                              () ->
                                  EndedRun.compare(
                                      both.get(0),
                                      both.get(1),
                                      differences,
                                      noisePercent,
                                      decoder)))
                  .thenCompose(it -> withCapture(it, both.get(1).getFirst().info(), decoder));
            });
  }

  /** Fails unless both ran to their ends without a fault, which would spoil their timings. */
  public CompletableFuture<RunPair> pair(String runA, String runB) {
    return ended(List.of(runA, runB))
        .thenCompose(
            both -> {
              for (EndedRun it : both) {
                requireFinished(it);
                if (it.result().attempts() > 1) {
                  throw Failure.failed("a fault of the test side spoiled the timings of a run");
                }
              }
              return differences(both.getFirst().info(), both.getLast().info())
                  .thenCompose(
                      all -> env.offload(() -> RunPair.of(both.getFirst(), both.getLast(), all)));
            });
  }

  private static void requireFinished(EndedRun run) {
    if (!run.result().finished()) {
      throw Failure.failed(
          "in run " + run.info().run() + ", " + Sensitive.shownIf(false, run.result().reason()));
    }
  }

  /** A run's report, which is not written. */
  public CompletableFuture<Report> read(String run, boolean values, Progress progress) {
    return report(runs.info(run).thenCompose(this::soFar), runs.accepted(run), values, progress);
  }

  /** A follower may run for hours, so it has a provisional report meanwhile. */
  private CompletableFuture<EndedRun> soFar(RunInfo info) {
    return runs.result(info.run())
        .thenCompose(
            result ->
                result.isPresent() || !info.plan().growing()
                    ? completedFuture(result)
                    : runs.standing(info.run())
                        .thenCombine(
                            capture(info),
                            (standing, capture) -> standing.map(it -> provisional(it, capture))))
        .thenCompose(result -> ended(info, result.orElseThrow(() -> unfinished(info))));
  }

  private static RunResult provisional(Checkpoint.Standing standing, Manifest capture) {
    return RunResult.of(
        Judgement.of(
            Ground.Kind.SPOILS.as("the run has not ended, so all that it shows is provisional")),
        capture.closing() == null ? standing.counts().requests() : capture.requests(),
        standing,
        RunResult.FinalState.UNKNOWN,
        List.of(),
        false);
  }

  /** Where a run's reports go. */
  public Path folderOf(String run) {
    return folder.resolve(run);
  }

  /** Writes it beside B's report, and gives the page's path. */
  public CompletableFuture<Path> write(JudgedComparison judged) {
    return env.offload(() -> save(judged));
  }

  /** A comparison needs no capture, and so goes without what that adds if it is gone. */
  private CompletableFuture<Comparison> withCapture(
      Comparison comparison, RunInfo b, Decoder decoder) {
    long[] ids =
        comparison.slower().stream()
            .limit(MOST_SLOW_REQUESTS)
            .flatMap(it -> Stream.ofNullable(it.diagnosis().request()))
            .mapToLong(Long::longValue)
            .sorted()
            .distinct()
            .toArray();
    var sent = new HashMap<Long, Mismatch>();
    Consumer<Trace> keep = it -> sent.put(it.id(), decoder.mismatch(it, null, null).asExample());
    var missing = new ArrayList<Gap>();
    return capture(b)
        .thenCompose(
            capture -> {
              missing.addAll(requireNonNull(capture.closing()).missing());
              return ids.length == 0 ? Futures.done() : plans.trace(b.plan(), capture, ids, keep);
            })
        .handle((_, _) -> comparison.with(sent, missing));
  }

  private CompletableFuture<List<Environment.Difference>> differences(RunInfo a, RunInfo b) {
    return runs.environment(a.run())
        .thenCombine(
            runs.environment(b.run()),
            (ofA, ofB) -> ofA.flatMap(it -> ofB.map(it::differences)).orElse(List.of()));
  }

  public CompletableFuture<Headroom.Trial> trial(String run, double productionSeconds) {
    return ended(run)
        .thenCompose(this::withPath)
        .thenApply(
            it -> {
              requireFinished(it);
              return Headroom.Trial.of(it, productionSeconds);
            });
  }

  /** It goes beside the report of the trial that ran flat out. */
  public CompletableFuture<Written<Headroom>> headroom(Headroom headroom) {
    return env.offload(
        () -> {
          Path html = folder.resolve(headroom.trials().getLast().run()).resolve("headroom.html");
          HtmlPage.write(html, "headroom.jte", headroom);
          return new Written<>(headroom, html, headroom.text());
        });
  }

  private CompletableFuture<List<EndedRun>> ended(List<String> names) {
    return Futures.all(
        names.stream()
            .distinct()
            .map(
                run ->
                    ended(run)
                        .thenCompose(this::withPath)
                        .thenCompose(it -> runs.profile(run).thenApply(it::with)))
            .toList());
  }

  private CompletableFuture<EndedRun> ended(String run) {
    return runs.info(run).thenCompose(this::ended);
  }

  private CompletableFuture<EndedRun> ended(RunInfo info) {
    return runs.result(info.run())
        .thenApply(result -> result.orElseThrow(() -> unfinished(info)))
        .thenCompose(result -> ended(info, result));
  }

  private CompletableFuture<EndedRun> ended(RunInfo info, RunResult result) {
    CompletableFuture<Long> path =
        onPostgres ? plans.criticalPath(info.plan()) : completedFuture(0L);
    return runs.timings(info.run())
        .thenCombine(path, (timings, steps) -> new EndedRun(info, result, timings, steps))
        .thenCombine(sliceTimes(info), EndedRun::with);
  }

  private CompletableFuture<List<SliceTimes.Times>> sliceTimes(RunInfo info) {
    return info.slices() == 0
        ? completedFuture(List.of())
        : runs.slices(info.run())
            .thenCompose(
                ledger -> Futures.all(ledger.finished().stream().map(this::times).toList()))
            .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<SliceTimes.Times>> times(SliceLedger.Finished slice) {
    return runs.result(slice.run())
        .thenApply(found -> found.map(it -> SliceTimes.Times.of(slice, it)));
  }

  /** A run whose capture is gone goes without its path's statements. */
  private CompletableFuture<EndedRun> withPath(EndedRun run) {
    return run.criticalPath() == 0
        ? completedFuture(run)
        : capture(run.info())
            .thenCompose(capture -> plans.describePath(run.info().plan(), capture))
            .handle((path, gone) -> gone == null ? run.with(path) : run);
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
      EndedRun run, Manifest capture, Decoder decoder, Progress progress) {
    var tally = new Tally(decoder, waivers);
    Consumer<Traced> count =
        one -> {
          tally.add(one.trace(), one.actual(), one.cause());
          progress.update(
              "tracing mismatches", tally.size(), run.result().counts().mismatches(), "");
        };
    return trace(run.info(), capture, decoder, one -> one, count).thenApply(_ -> tally);
  }

  private CompletableFuture<UndecidableList> undecidable(
      EndedRun run, Set<StatementName> accepted, Manifest capture, Decoder decoder) {
    RunResult result = run.result();
    String name =
        result.finished() ? "undecidable" : "undecidable-after-" + result.counts().requests();
    Path file = folder.resolve(run.info().run()).resolve(name + ".txt");
    return runs.untested(run.info().run())
        .thenApply(untested -> new UndecidableList(decoder, accepted, untested, file))
        .thenCompose(list -> fill(list, run.info(), capture).thenApply(_ -> list));
  }

  /** A group holds no text, so its first request is looked up in the capture. */
  private CompletableFuture<Done> fill(UndecidableList list, RunInfo info, Manifest capture) {
    var actual = new HashMap<Long, Outcome>();
    // The groups come first, since a run that goes on may add one.
    return runs.undecidableGroups(info.run())
        .thenCompose(
            groups ->
                runs.undecidableResults(info.run(), it -> actual.put(it.request(), it.actual()))
                    .thenApply(_ -> groups))
        .thenCompose(
            groups -> {
              long[] ids = groups.stream().mapToLong(Undecidable.Group::firstRequest).toArray();
              Iterator<Undecidable.Group> each = groups.iterator();
              return plans.trace(
                  info.plan(),
                  capture,
                  ids,
                  first -> list.add(each.next(), first, requireNonNull(actual.get(first.id()))));
            });
  }

  private <T> CompletableFuture<Done> trace(
      RunInfo info,
      Manifest capture,
      Decoder decoder,
      Function<Traced, T> prepare,
      Consumer<T> consumer) {
    var tracing =
        new Tracing<>(env, plans, info.plan(), capture, decoder.clients(), prepare, consumer);
    return runs.findings(info.run(), Long.MAX_VALUE, tracing::add)
        .thenCompose(_ -> tracing.finish());
  }

  private Written<Report> save(Report report) throws Exception {
    Path html = folder.resolve(report.run()).resolve("report.html");
    PrivateFiles.write(html.resolveSibling("junit.xml"), JunitXml.of(report));
    HtmlPage.write(html, "report.jte", report);
    String list = report.undecidableList();
    // Someone may have reviewed it in place, and the lines that they deleted must not come back.
    if (list != null && !Files.exists(Path.of(list))) {
      PrivateFiles.write(Path.of(list), UndecidableList.text(report));
    }
    return new Written<>(report, html, TerminalText.of(report, true).stripTrailing());
  }

  private Path save(JudgedComparison judged) {
    Comparison comparison = judged.comparison();
    String name = ReportFiles.comparisonWith(comparison.a().run());
    Path html = folder.resolve(comparison.b().run()).resolve(name + ".html");
    HtmlPage.write(html, "comparison.jte", judged);
    return html;
  }
}
