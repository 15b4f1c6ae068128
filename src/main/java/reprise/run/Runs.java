package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** The runs in the vault. */
public final class Runs {
  public static final int MOST_REMARKS = 10;

  /** The note of a run on PostgreSQL whose stretches can be replayed by themselves. */
  public static final String HAS_CUTS = "has-cuts";

  /** The note of a whole run that went on from a cut, and so did not compare all its rows. */
  public static final String RESUMED_AT_A_CUT = "resumed-at-a-cut";

  /** Begins a note for each name that {@code --trust} gave. */
  public static final String TRUSTS = "trusts/";

  static final Codec<RunResult> RESULT = Codec.json(RunResult.class);

  static final Codec<RunInfo> INFO = Codec.json(RunInfo.class);
  private static final DateTimeFormatter STAMP =
      DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final String ENVIRONMENT = RunFolder.NOTES + "environment/";
  private static final String PROFILE = "profile/";
  private static final String UNTESTED = "untested/";
  private static final int TRIES_AT_ONCE = 32;

  private final Env env;
  private final Vault vault;

  public Runs(Env env, Vault vault) {
    this.env = env;
    this.vault = vault;
  }

  /** A name that sorts by time. Its 48 random bits keep the runs of one second apart. */
  public String newName(Instant started) {
    return String.format(
        Locale.ROOT, "%s-%012x", STAMP.format(started), env.random().nextLong(1L << 48));
  }

  /** Whether the text has the form of a run's name, which no label may have. */
  public static boolean isName(String text) {
    return text.matches("\\d{8}-\\d{6}-.*");
  }

  /** False for a try at a slice, and for a control's replay. */
  public static boolean isWhole(String run) {
    return !RunFolder.isTry(run);
  }

  /** The name of the latest run with that label. */
  public CompletableFuture<Optional<String>> labelled(String label) {
    return isName(label)
        ? completedFuture(Optional.empty())
        : list()
            .thenApply(
                all ->
                    all.reversed().stream()
                        .filter(it -> label.equals(it.label()))
                        .map(RunInfo::run)
                        .findFirst());
  }

  /** Dates the run after every earlier one, so that a clock set back cannot hide it behind them. */
  public CompletableFuture<Done> create(RunInfo info) {
    if (folder(info.run()).isSlice()) {
      return folder(info.run()).put(RunFolder.INFO, INFO, info);
    }
    return Futures.retry(env, RunFolder.PATIENCE, this::list)
        .thenApply(
            earlier ->
                earlier.isEmpty() || earlier.getLast().started().isBefore(info.started())
                    ? info
                    : info.again(
                        info.run(), earlier.getLast().started().plusMillis(1), info.plan()))
        .thenCompose(dated -> folder(info.run()).put(RunFolder.INFO, INFO, dated));
  }

  public CompletableFuture<RunLog> claim(String run) {
    return RunLog.claim(folder(run));
  }

  /** Oldest first. */
  public CompletableFuture<List<RunInfo>> list() {
    return vault
        .folders(RunFolder.PREFIX)
        .thenCompose(
            names ->
                Futures.all(
                    names.stream()
                        .map(
                            name ->
                                infoUnlessLost(folder(name.substring(RunFolder.PREFIX.length()))))
                        .toList()))
        .thenApply(
            found ->
                found.stream()
                    .flatMap(Optional::stream)
                    .sorted(Comparator.comparing(RunInfo::started))
                    .toList());
  }

  private static CompletableFuture<Optional<RunInfo>> infoUnlessLost(RunFolder folder) {
    return folder
        .lastKey(RunFolder.INFO)
        .thenCompose(
            key ->
                key.isEmpty()
                    ? completedFuture(Optional.empty())
                    : folder.getUnlessLost(key.get(), INFO));
  }

  /** Bad input if there is no such run. */
  public CompletableFuture<RunInfo> info(String run) {
    return folder(run)
        .last(RunFolder.INFO, INFO)
        .thenApply(info -> info.orElseThrow(() -> unknown(run)));
  }

  public CompletableFuture<Boolean> isOfEarlierRelease(String run) {
    return folder(run).hasCurrentFormat().thenApply(current -> !current);
  }

  private static Failure unknown(String run) {
    return Failure.badInput("there is no run " + run + "; `reprise runs` lists them");
  }

  /**
   * Empty while the run is going, and if its coordinator was killed. A finished run keeps its
   * result even if a late command has claimed it since.
   */
  public CompletableFuture<Optional<RunResult>> result(String run) {
    RunFolder folder = folder(run);
    return folder
        .lastKey(RunFolder.RESULTS)
        .thenCompose(
            key ->
                key.isEmpty()
                    ? completedFuture(Optional.empty())
                    : unlessOutdated(folder, key.get()));
  }

  /**
   * Whether a run on the capture's unchanged base passes the test. What a run shows after a change
   * may be due to that change.
   */
  public CompletableFuture<Boolean> any(
      String captureFolder, Function<RunInfo, CompletableFuture<Boolean>> test) {
    return list()
        .thenCompose(
            all ->
                Futures.all(
                    all.stream()
                        .filter(info -> info.plan().capture().equals(captureFolder))
                        .filter(
                            info ->
                                info.restore()
                                    && info.fault().isEmpty()
                                    && info.exclusions().isEmpty()
                                    && info.slice() == null
                                    && info.slices() == 0)
                        .map(
                            info ->
                                hasNote(info.run(), RESUMED_AT_A_CUT)
                                    .thenCompose(
                                        resumed ->
                                            resumed ? completedFuture(false) : test.apply(info)))
                        .toList()))
        .thenApply(passed -> passed.contains(true));
  }

  private static CompletableFuture<Optional<RunResult>> unlessOutdated(
      RunFolder folder, String key) {
    return folder
        .resultUnlessLost(key)
        .thenCombine(
            folder.lastKey(RunFolder.TERMS),
            (found, term) ->
                found.filter(
                    result ->
                        result.finished()
                            || RunFolder.termOf(term.orElse(key)) == RunFolder.termOf(key)));
  }

  /** Notes that a command has given the user the run's final verdict. */
  public CompletableFuture<Done> markReported(String run) {
    return folder(run).put(RunFolder.REPORTED, Codec.DONE, Done.DONE);
  }

  public CompletableFuture<Boolean> isReported(String run) {
    return folder(run).lastKey(RunFolder.REPORTED).thenApply(Optional::isPresent);
  }

  /** Replaces the list of statements whose requests may be undecidable in the run. */
  public CompletableFuture<Done> accept(String run, List<StatementName> names) {
    RunFolder folder = folder(run);
    return folder
        .keys(RunFolder.ACCEPTED)
        .thenApply(
            earlier -> RunFolder.key(RunFolder.ACCEPTED, earlier.size(), env.random().nextLong()))
        .thenCompose(key -> folder.put(key, StatementName.LIST, names));
  }

  public CompletableFuture<Set<StatementName>> accepted(String run) {
    return folder(run)
        .whole()
        .last(RunFolder.ACCEPTED, StatementName.LIST)
        .thenApply(names -> Set.copyOf(names.orElse(List.of())));
  }

  /** A slice's, or a lost attempt's, counts for the whole run. */
  public CompletableFuture<Done> leaveUntested(String run, UntestedPart part) {
    return folder(run).whole().put(UNTESTED + hashOf(part.what()), UntestedPart.CODEC, part);
  }

  /** None for a try at a slice, since its whole run answers for them. */
  public CompletableFuture<List<UntestedPart>> untested(String run) {
    RunFolder folder = folder(run);
    var parts = new ArrayList<UntestedPart>();
    return folder
        .keys(UNTESTED)
        .thenCompose(
            keys ->
                Futures.forEach(
                    keys, 16, key -> folder.get(key, UntestedPart.CODEC).thenApply(parts::add)))
        .thenApply(_ -> parts.stream().sorted(Comparator.comparing(UntestedPart::what)).toList());
  }

  /** What these names cover of all that the run has saved. */
  public CompletableFuture<Accepted> acceptedBy(String run, Set<StatementName> names) {
    return undecidableGroups(run)
        .thenCombine(
            untested(run),
            (groups, parts) -> Accepted.by(names, new Undecidable(groups, List.of()), parts));
  }

  /** That of a slice counts for its whole run. */
  public CompletableFuture<Done> saveEnvironment(String run, Environment environment) {
    return folder(run)
        .whole()
        .put(ENVIRONMENT + hashOf(environment.toString()), Environment.CODEC, environment);
  }

  /**
   * One of them, if the run had several servers. Empty on the store, and for an earlier release's
   * run.
   */
  public CompletableFuture<Optional<Environment>> environment(String run) {
    return Refusals.orElse(folder(run).last(ENVIRONMENT, Environment.CODEC), Optional.empty());
  }

  public CompletableFuture<Done> saveProfile(String run, Profile profile) {
    return folder(run)
        .put(PROFILE + Long.toHexString(env.random().nextLong()), Profile.CODEC, profile);
  }

  /** Only a finished run on PostgreSQL that was not sliced has one. */
  public CompletableFuture<Profile> profile(String run) {
    return Refusals.orElse(folder(run).last(PROFILE, Profile.CODEC), Optional.empty())
        .thenApply(it -> it.orElse(Profile.NONE));
  }

  /** Saves a fact that a back end has found out about a run. No name may begin with another. */
  public CompletableFuture<Done> note(String run, String name) {
    return folder(run).put(RunFolder.NOTES + name, Codec.DONE, Done.DONE);
  }

  public CompletableFuture<Boolean> hasNote(String run, String name) {
    return folder(run).lastKey(RunFolder.NOTES + name).thenApply(Optional::isPresent);
  }

  /** Whether any run of the capture has it, of whatever kind. */
  public CompletableFuture<Boolean> anyHasNote(String captureFolder, String name) {
    return list()
        .thenCompose(
            all ->
                Futures.all(
                    all.stream()
                        .filter(info -> info.plan().capture().equals(captureFolder))
                        .map(info -> hasNote(info.run(), name))
                        .toList()))
        .thenApply(found -> found.contains(true));
  }

  /**
   * Saves a value for a run's other slices, and then reads all that they have saved of that kind.
   */
  public <T> CompletableFuture<List<T>> trade(String run, String kind, Codec<T> codec, T value) {
    RunFolder folder = folder(run);
    String prefix = RunFolder.NOTES + kind + "/";
    return offer(run, kind, codec, value)
        .thenCompose(_ -> folder.keys(prefix))
        .thenCompose(
            keys -> Futures.all(keys.stream().map(key -> folder.get(key, codec)).toList()));
  }

  /** Only saves it. */
  public <T> CompletableFuture<Done> offer(String run, String kind, Codec<T> codec, T value) {
    return folder(run)
        .put(
            RunFolder.NOTES + kind + "/" + Long.toHexString(env.random().nextLong()), codec, value);
  }

  /** The rest of the name of each note that starts with the prefix. */
  public CompletableFuture<List<String>> notesAfter(String run, String prefix) {
    String start = RunFolder.NOTES + prefix;
    return folder(run)
        .keys(start)
        .thenApply(keys -> keys.stream().map(key -> key.substring(start.length())).toList());
  }

  /** Saves a difference that belongs to no request, in words. */
  public CompletableFuture<Done> remark(String run, String text) {
    return folder(run).put(RunFolder.REMARKS + hashOf(text), Codec.STRING, text);
  }

  /** Saves one that counts unless it is withdrawn, earlier or later. */
  public CompletableFuture<Done> remarkProvisionally(String run, String text) {
    return folder(run).put(provisionalKey(text), Codec.STRING, text);
  }

  public CompletableFuture<Done> withdraw(String run, String text) {
    return note(run, RunFolder.WITHDRAWN + provisionalKey(text));
  }

  private static String provisionalKey(String text) {
    return RunFolder.REMARKS + hashOf(text) + RunFolder.PROVISIONAL;
  }

  private static String hashOf(String text) {
    return Long.toHexString(Hashes.of(text));
  }

  /** Up to {@link #MOST_REMARKS} of those that count. */
  public CompletableFuture<List<String>> remarks(String run) {
    RunFolder folder = folder(run);
    return folder
        .keys(RunFolder.REMARKS)
        .thenCombine(
            notesAfter(run, RunFolder.WITHDRAWN).thenApply(Set::copyOf),
            (keys, withdrawn) -> keys.stream().filter(key -> !withdrawn.contains(key)))
        .thenCompose(
            keys ->
                Futures.all(
                    keys.limit(MOST_REMARKS).map(key -> folder.get(key, Codec.STRING)).toList()))
        .thenApply(texts -> texts.stream().distinct().toList());
  }

  /** That of its last checkpoint. Empty before the first, and for a sliced run. */
  public CompletableFuture<Optional<Checkpoint.Standing>> standing(String run) {
    return folder(run)
        .last(RunFolder.CHECKPOINTS, RunFolder.Entry.CODEC)
        .thenApply(last -> last.map(it -> it.checkpoint().standing()));
  }

  /** Empty for a run that is not sliced. */
  public CompletableFuture<SliceLedger> slices(String run) {
    return folder(run)
        .last(RunFolder.SLICES, SliceLedger.CODEC)
        .thenApply(ledger -> ledger.orElse(SliceLedger.EMPTY));
  }

  /** The chains that count: a run's finished slices in order, or else its own. */
  private CompletableFuture<List<Chain>> counted(String run) {
    return slices(run)
        .thenCompose(
            ledger ->
                Futures.all(
                    ledger.finished().isEmpty()
                        ? List.of(Chain.latest(folder(run), 1))
                        : ledger.finished().stream()
                            .map(slice -> Chain.latest(folder(slice.run()), slice.from()))
                            .toList()))
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private <T> CompletableFuture<List<T>> eachCounted(
      String run, Function<Chain, CompletableFuture<T>> read) {
    return counted(run).thenCompose(chains -> Futures.all(chains.stream().map(read).toList()));
  }

  /**
   * Notes where each try of a sliced run stands that has a difference and does not count. One at a
   * cut that has been given up since shows nothing.
   */
  public CompletableFuture<Done> abandonOtherTries(RunInfo whole, RunLog log) {
    String run = whole.run();
    Set<Slice> slices = Set.copyOf(whole.allSlices());
    var chains = new LinkedHashSet<Chain>();
    return folder(run)
        .tries()
        .thenCompose(
            tries ->
                Futures.forEach(
                    tries,
                    TRIES_AT_ONCE,
                    one ->
                        infoUnlessLost(one)
                            .thenApply(info -> info.map(RunInfo::slice))
                            .thenCompose(
                                slice ->
                                    slice.map(slices::contains).orElse(true)
                                        ? Chain.allThatDiffer(
                                            one, slice.map(Slice::from).orElse(1L))
                                        : completedFuture(List.<Chain>of()))
                            .thenAccept(chains::addAll)))
        .thenCompose(_ -> chains.isEmpty() ? completedFuture(List.<Chain>of()) : counted(run))
        .thenCompose(
            counted -> {
              counted.forEach(chains::remove);
              return log.saveAbandoned(List.copyOf(chains));
            });
  }

  /** Refused if another command has taken the test database from the run's. */
  public CompletableFuture<Done> requireReserved(String run) {
    return Reservation.requireReserved(vault, run);
  }

  /** Whether work of the run that was given up had found differences. */
  public CompletableFuture<Boolean> hasAbandoned(String run) {
    return Chain.abandoned(folder(run)).thenApply(chains -> !chains.isEmpty());
  }

  /** The result with the differences that only the run's abandoned work has found. */
  public CompletableFuture<RunResult> withAbandoned(String run, RunResult result) {
    return Chain.abandoned(folder(run))
        .thenCompose(
            chains ->
                chains.isEmpty()
                    ? completedFuture(result)
                    : counted(run)
                        .thenCompose(
                            counted ->
                                proved(run, chains)
                                    .thenCompose(
                                        proved ->
                                            new Abandoned(folder(run), result)
                                                .addTo(counted, chains, proved))));
  }

  private CompletableFuture<List<Chain>> proved(String run, List<Chain> chains) {
    var proved = new ArrayList<Chain>();
    return Futures.forEach(
            chains.stream().filter(chain -> !chain.run().equals(run)).toList(),
            TRIES_AT_ONCE,
            chain ->
                result(chain.run())
                    .thenAcceptBoth(
                        infoUnlessLost(folder(chain.run())),
                        (result, info) ->
                            result
                                .filter(it -> it.verdict() == RunResult.Verdict.REGRESSIONS)
                                // While the capture recorded, not all its doubts were known.
                                .filter(_ -> info.filter(it -> it.plan().growing()).isEmpty())
                                .ifPresent(_ -> proved.add(chain))))
        .thenApply(_ -> proved);
  }

  public CompletableFuture<Timings> timings(String run) {
    return folder(run)
        .lastKeptKey(RunFolder.TIMINGS)
        .thenCompose(
            key -> key.map(folder(run)::timings).orElseGet(() -> completedFuture(Timings.none())));
  }

  /**
   * Hands over the first {@code most} findings in request order, a batch at a time, and waits for
   * each batch.
   */
  public CompletableFuture<Done> findings(
      String run, long most, Function<List<Finding>, CompletableFuture<?>> consumer) {
    return counted(run)
        .thenCombine(
            Chain.abandoned(folder(run)),
            (counted, abandoned) -> Stream.concat(counted.stream(), abandoned.stream()).toList())
        .thenCompose(chains -> FindingsMerge.read(folder(run), chains, most, consumer));
  }

  /** In the order of their first requests. */
  public CompletableFuture<List<Undecidable.Group>> undecidableGroups(String run) {
    return eachCounted(run, chain -> chain.read(folder(run), chain.head()))
        .thenApply(
            last ->
                last.stream()
                    .flatMap(entry -> entry.checkpoint().undecidable().groups().stream())
                    .collect(toMap(Undecidable.Group::key, group -> group, Undecidable.Group::plus))
                    .values()
                    .stream()
                    .sorted(Comparator.comparingLong(Undecidable.Group::firstRequest))
                    .toList());
  }

  /**
   * Hands over the results that were kept of undecidable requests, in no order. Completes with the
   * number of those that were only counted.
   */
  public CompletableFuture<Long> undecidableResults(String run, Consumer<Finding> consumer) {
    return eachCounted(run, chain -> undecidableResults(chain, consumer))
        .thenApply(onlyCounted -> onlyCounted.stream().mapToLong(Long::longValue).sum());
  }

  private CompletableFuture<Long> undecidableResults(Chain chain, Consumer<Finding> consumer) {
    long[] counted = {0};
    long[] kept = {0};
    RunFolder folder = folder(chain.run());
    return chain
        .keysWith(folder, Counts::undecidable)
        .thenCompose(
            keys -> {
              CheckpointReader reader = chain.reader(folder, keys);
              return Futures.forEach(
                  IntStream.range(0, keys.size()).boxed().toList(),
                  1,
                  index ->
                      reader
                          .read(index)
                          .thenAccept(
                              checkpoint -> {
                                long soFar = checkpoint.standing().counts().undecidable();
                                counted[0] = Math.max(counted[0], soFar);
                                kept[0] += checkpoint.undecidable().kept().size();
                                checkpoint.undecidable().kept().forEach(consumer);
                              }));
            })
        .thenApply(_ -> counted[0] - kept[0]);
  }

  /** A try at a slice goes only with its run. */
  public CompletableFuture<Done> delete(String run) {
    return folder(run)
        .lastKey(RunFolder.INFO)
        .thenApply(key -> key.orElseThrow(() -> unknown(run)))
        .thenCompose(_ -> new Samples(folder(run)).deleteAll())
        .thenCompose(
            _ -> folder(run).isSlice() ? Futures.done() : vault.delete(RunFolder.PREFIX + run));
  }

  private RunFolder folder(String run) {
    return new RunFolder(env, vault, run);
  }
}
