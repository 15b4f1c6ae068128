package reprise.capture;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureCatalog.Opened;
import reprise.capture.CaptureFolder.Start;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.CaptureSource.Opening;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** The captures in a vault, by name. */
public final class Captures {
  /** What the keys of a large COPY's pieces begin with. */
  public static final String COPY_DATA = CaptureLayout.POSTGRES + "copy/";

  private static final int PIECES_AT_ONCE = 16;
  private static final Logger LOG = LoggerFactory.getLogger(Captures.class);

  /** Both ends of a capture that was written in one go. */
  public record Written(Opening opening, Closing closing) {}

  /** Takes requests in key order. The next batch comes once the future completes. */
  public interface Reader {
    CompletableFuture<?> accept(long firstId, List<Request> batch);
  }

  /** What {@link #verify} found of each part that the capture needs. */
  public record Verified(Manifest capture, List<Vault.Copies> parts) {}

  private final Env env;
  private final Vault vault;
  private final CaptureCatalog catalog;

  public Captures(Env env, Vault vault) {
    this.env = env;
    this.vault = vault;
    catalog = new CaptureCatalog(env, vault);
  }

  public Vault vault() {
    return vault;
  }

  public static String nameOf(String folder) {
    return CaptureLayout.nameOf(folder);
  }

  /** The key of a part of the base, in the capture's folder. */
  public static String baseKey(int part) {
    return "base/" + part;
  }

  /** Completes once the source is recording. */
  public CompletableFuture<Manifest> start(String name, CaptureSource source) {
    return start(name, source, null);
  }

  /** With a {@code timer}, the capture stops by itself. */
  public CompletableFuture<Manifest> start(
      String name, CaptureSource source, StopTimer.@Nullable Setting timer) {
    return catalog
        .claim(
            name,
            source,
            folder ->
                discardIfFails(folder, source, () -> begin(folder.path, source, timer))
                    .thenCompose(opening -> open(folder, source, opening))
                    .thenCompose(opening -> proof(folder, opening).soFar()))
        .exceptionallyCompose(
            error ->
                Failure.unwrap(error) instanceof CaptureSource.TryAgain
                    ? start(name, source, timer)
                    : failedFuture(error));
  }

  private CompletableFuture<Opening> begin(
      String folder, CaptureSource source, StopTimer.@Nullable Setting timer) {
    return timer == null
        ? source.start(folder)
        : timer
            .check()
            .thenCompose(_ -> source.start(folder))
            .thenCompose(opening -> timer.set(vault, folder, opening).thenApply(_ -> opening));
  }

  /** False once the capture in this folder has been deleted, or if it had no production. */
  public CompletableFuture<Boolean> isLive(String folder) {
    return new CaptureFolder(env, vault, folder).isLive();
  }

  /** Whether this is one of the {@link #openFolders}. */
  public CompletableFuture<Boolean> isRecording(String folder) {
    return new CaptureFolder(env, vault, folder).isRecording();
  }

  /** The folders into which production may be recording, those of starts under way included. */
  public CompletableFuture<List<String>> openFolders() {
    var open = new ArrayList<String>();
    return catalog
        .all()
        .thenCompose(
            folders ->
                Futures.forEach(
                    folders,
                    4,
                    folder -> folder.isRecording().thenApply(yes -> yes && open.add(folder.path))))
        .thenApply(_ -> open);
  }

  /** The streams that have written to a capture, and have no seal. */
  public CompletableFuture<List<String>> unsealedStreams(Manifest capture) {
    return vault
        .keys(capture.folder(), CaptureLayout.NOTES)
        .thenCombine(
            vault.keys(capture.folder(), CaptureLayout.SEALS),
            (notes, seals) ->
                notes.stream()
                    .map(CaptureLayout::streamOf)
                    .distinct()
                    .filter(stream -> !seals.contains(CaptureLayout.SEALS + stream))
                    .toList());
  }

  /** Whether any stream of the capture in this folder has ended. */
  public CompletableFuture<Boolean> hasSeals(String folder) {
    return vault.keys(folder, CaptureLayout.SEALS).thenApply(seals -> !seals.isEmpty());
  }

  /** Ends and deletes what a killed start of this name left, which {@link #create} cannot. */
  public CompletableFuture<?> clearRemains(String name, CaptureSource source) {
    return catalog
        .named(name)
        .thenCompose(
            folders ->
                Futures.forEach(
                    folders,
                    1,
                    folder ->
                        folder
                            .isLive()
                            .thenCompose(
                                live ->
                                    catalog.clearUnfinished(
                                        live ? List.of(folder) : List.of(), source))));
  }

  /** Completes with the capture's one verdict: complete, or a gap. It may be repeated. */
  public CompletableFuture<Manifest> stop(String name, CaptureSource source, Progress progress) {
    return catalog
        .named(name)
        .thenCompose(
            folders ->
                catalog
                    .clearUnfinished(folders, source)
                    .thenCompose(
                        opened -> {
                          if (opened.isEmpty()) {
                            throw folders.isEmpty()
                                ? noSuchCapture(name)
                                : Failure.badInput(
                                    "the start of capture "
                                        + name
                                        + " never finished, or it was aborted. Its remains are now"
                                        + " deleted.");
                          }
                          return new Stopping(env, vault, opened.getFirst(), source, progress)
                              .run();
                        }));
  }

  /**
   * Gives up a capture that has no verdict yet, whatever other commands are doing with it. Frees
   * all that it holds on production, and deletes it. Completes with false if it had a verdict, and
   * is kept.
   */
  public CompletableFuture<Boolean> abort(String name, CaptureSource source) {
    return new Abort(env, catalog, name, source).run();
  }

  /**
   * Makes a capture with no production database. The producer gets the folder, and writes the base
   * and sealed streams there. If it fails, nothing is left behind.
   */
  public CompletableFuture<Manifest> create(
      String name, Function<String, CompletableFuture<Written>> producer, Progress progress) {
    return catalog.claim(
        name,
        null,
        folder ->
            discardIfFails(
                    folder,
                    null,
                    () ->
                        producer
                            .apply(folder.path)
                            .thenCompose(written -> close(folder, written, progress)))
                .thenCompose(
                    manifest -> open(folder, null, manifest.opening()).thenApply(_ -> manifest)));
  }

  /** Makes a complete capture of what can be used of one with gaps, which stays as it is. */
  public CompletableFuture<Manifest> salvage(
      String name, String newName, CaptureSource source, Progress progress) {
    return get(name)
        .thenCompose(capture -> new Salvaging(this, capture, newName, source, progress).run());
  }

  public CompletableFuture<Optional<Manifest>> find(String name) {
    return catalog
        .named(name)
        .thenCompose(this::describe)
        .thenApply(all -> all.stream().findFirst());
  }

  /** Fails as bad input if there is no such capture. */
  public CompletableFuture<Manifest> get(String name) {
    return find(name).thenApply(found -> found.orElseThrow(() -> noSuchCapture(name)));
  }

  /** Refused, naming each gap, unless the capture is complete. */
  public CompletableFuture<Manifest> requireComplete(String name) {
    return get(name).thenApply(Captures::requireComplete);
  }

  /** Refused, naming each gap, unless the capture is complete or still records. */
  public CompletableFuture<Manifest> requireUsable(String name) {
    return get(name)
        .thenApply(it -> it.state() == Manifest.State.RECORDING ? it : requireComplete(it));
  }

  /**
   * Empty while the capture in this folder records. Refused, naming each gap, unless it is then
   * complete. It costs less than {@link #get}.
   */
  public CompletableFuture<Optional<Manifest>> completed(String folder) {
    var capture = new CaptureFolder(env, vault, folder);
    return capture
        .manifest()
        .thenCombine(
            capture.isLive(),
            (decided, live) -> {
              if (decided.map(Abort::isAborted).orElse(!live)) {
                throw Failure.refused("capture " + capture.name() + " was aborted or deleted");
              }
              return decided.map(Captures::requireComplete);
            });
  }

  /** Sorted by name. */
  public CompletableFuture<List<Manifest>> list() {
    return catalog
        .all()
        .thenCompose(this::describe)
        .thenApply(all -> all.stream().sorted(Comparator.comparing(Manifest::name)).toList());
  }

  /** The names whose start, import or generation is under way or was killed. */
  public CompletableFuture<List<String>> unfinished() {
    return catalog
        .all()
        .thenCompose(
            folders ->
                CaptureCatalog.opened(folders)
                    .thenApply(
                        opened -> {
                          var rest = new ArrayList<>(folders);
                          opened.forEach(capture -> rest.remove(capture.folder()));
                          return rest.stream()
                              .map(CaptureFolder::name)
                              .sorted()
                              .distinct()
                              .toList();
                        }));
  }

  /**
   * Deletes a capture that has stopped, and its plans, or the remains of a start that was killed.
   * The source is used only for those.
   */
  public CompletableFuture<Done> delete(String name, CaptureSource source) {
    return catalog
        .named(name)
        .thenCompose(
            folders ->
                folders.isEmpty()
                    ? failedFuture(noSuchCapture(name))
                    : Futures.forEach(folders, 1, folder -> delete(folder, source)));
  }

  /** Has every copy of a stopped capture read and checked, and repairs those that are damaged. */
  public CompletableFuture<Verified> verify(String name, Progress progress) {
    return get(name)
        .thenCompose(
            capture ->
                parts(
                        capture.state() == Manifest.State.RECORDING
                            ? requireComplete(capture)
                            : capture)
                    .thenCompose(
                        parts -> {
                          var keys =
                              new ArrayList<>(
                                  List.of(
                                      CaptureLayout.OPENING,
                                      CaptureLayout.CLOSING,
                                      CaptureLayout.MANIFEST));
                          keys.addAll(parts);
                          return Proof.verify(vault, capture.folder(), keys, progress);
                        })
                    .thenCompose(
                        own ->
                            new ReplayedChanges(env, vault)
                                .verify(capture, progress)
                                .thenApply(
                                    adopted ->
                                        Stream.concat(own.stream(), adopted.stream()).toList()))
                    .thenApply(parts -> new Verified(capture, parts)));
  }

  /** The keys of all that a stopped capture needs, besides its opening, closing and manifest. */
  CompletableFuture<List<String>> parts(Manifest capture) {
    return seals(capture)
        .thenCompose(
            seals ->
                Inventory.parts(vault, capture.folder())
                    .thenApply(
                        more ->
                            Stream.concat(
                                    Proof.parts(capture.opening(), seals).stream(), more.stream())
                                .toList()));
  }

  /** A complete capture's blocks, sorted by their lowest keys. */
  public CompletableFuture<List<BlockInfo>> blocks(Manifest capture) {
    return Futures.done()
        .thenCompose(_ -> seals(requireComplete(capture)))
        .thenApply(
            seals ->
                seals.values().stream()
                    .flatMap(seal -> seal.blocks().stream())
                    .sorted(Comparator.comparing(BlockInfo::lowest).thenComparing(BlockInfo::key))
                    .toList());
  }

  /** The row changes that a complete capture's gateways kept, if those are all that were made. */
  public CompletableFuture<Optional<List<ChangeBlock>>> changes(Manifest capture) {
    return changeSizes(capture)
        .thenApply(
            all -> {
              Long made = requireNonNull(capture.closing()).commits();
              return Optional.of(all).filter(_ -> made != null && made == ChangeBlock.commits(all));
            });
  }

  /** Its blocks of row changes, also those that are not {@linkplain ChangeBlock#isKept kept}. */
  public CompletableFuture<List<ChangeBlock>> changeSizes(Manifest capture) {
    return Futures.done()
        .thenCompose(_ -> seals(requireComplete(capture)))
        .thenApply(
            seals -> seals.values().stream().flatMap(seal -> seal.changes().stream()).toList());
  }

  /** Refused, naming the place, if no good copy is left. */
  public CompletableFuture<byte[]> readBlock(String folder, String key) {
    return readBlock(folder, key, 0, Integer.MAX_VALUE);
  }

  /** The same, cut off after {@code maxBytes}, and without the first {@code skip} of those. */
  public CompletableFuture<byte[]> readBlock(String folder, String key, int skip, int maxBytes) {
    return vault
        .get(folder, key, skip, maxBytes)
        .thenApply(
            found ->
                found.orElseThrow(
                    () -> Failure.refused("no good copy is left of " + key + " in " + folder)));
  }

  /** Refused, naming the place, if no good copy is left. */
  public CompletableFuture<byte[]> readBase(Manifest capture, int part) {
    return readBlock(capture.folder(), baseKey(part));
  }

  /** Refused if a COPY's data, which no plan holds and no restore reads, has no good copy. */
  public CompletableFuture<Done> requireCopyData(Manifest capture) {
    return Inventory.parts(vault, capture.folder())
        .thenCompose(
            keys ->
                Futures.forEach(
                    keys.stream().filter(key -> key.startsWith(COPY_DATA)).toList(),
                    PIECES_AT_ONCE,
                    key -> readBlock(capture.folder(), key, 0, 1)));
  }

  /** Reads a complete capture in key order, in bounded memory. IDs count up from 1. */
  public CompletableFuture<Done> read(Manifest capture, Reader reader) {
    return blocks(capture)
        .thenCompose(
            blocks -> BlockMerge.run(env, blocks, key -> readBlock(capture.folder(), key), reader));
  }

  private CompletableFuture<Opening> open(
      CaptureFolder folder, @Nullable CaptureSource source, Opening opening) {
    return Refusals.orElse(folder.decide(new Start(opening)), new Start(null))
        .thenCompose(
            start ->
                start.opening() != null
                    ? completedFuture(opening)
                    : discardIfFails(
                        folder,
                        source,
                        () ->
                            failedFuture(
                                Failure.failed(
                                    "capture "
                                        + folder.name()
                                        + " was given up by another command, or because this one"
                                        + " stood still"))));
  }

  /** The verdict comes before the opening here, so that the capture never seems to record. */
  private CompletableFuture<Manifest> close(
      CaptureFolder folder, Written written, Progress progress) {
    return folder
        .decide(written.closing)
        .thenCompose(closing -> proof(folder, written.opening).verdict(closing, progress))
        .thenCompose(folder::decide);
  }

  /** A capture whose own records are damaged can be deleted too. */
  private CompletableFuture<Done> delete(CaptureFolder folder, CaptureSource source) {
    return Refusals.orElse(catalog.clearUnfinished(List.of(folder), source), List.of())
        .thenCompose(_ -> catalog.requireNotRecording(folder, source))
        .thenCompose(_ -> folder.delete());
  }

  private <T> CompletableFuture<T> discardIfFails(
      CaptureFolder folder, @Nullable CaptureSource source, Supplier<CompletableFuture<T>> work) {
    return Futures.done()
        .thenCompose(_ -> work.get())
        .exceptionallyCompose(
            error ->
                CaptureCatalog.discard(folder, source)
                    .exceptionally(
                        also -> {
                          LOG.warn(
                              "the remains of {} stay for now: {}",
                              folder.name(),
                              Failure.describe(also));
                          return Done.DONE;
                        })
                    .thenCompose(_ -> failedFuture(error)));
  }

  private CompletableFuture<List<Manifest>> describe(List<CaptureFolder> folders) {
    return CaptureCatalog.opened(folders)
        .thenCompose(opened -> Futures.all(opened.stream().map(this::describe).toList()));
  }

  private CompletableFuture<Manifest> describe(Opened capture) {
    return capture
        .folder()
        .manifest()
        .thenCompose(
            decided ->
                decided.isPresent()
                    ? completedFuture(decided.get())
                    : proof(capture.folder(), capture.opening()).soFar());
  }

  /** Every stream's seal, or with a gap those that there are. */
  private CompletableFuture<SortedMap<String, Seal>> seals(Manifest capture) {
    var seals = new TreeMap<String, Seal>();
    return Futures.forEach(
            requireNonNull(capture.closing()).streams(),
            4,
            stream -> {
              CompletableFuture<Boolean> read =
                  readBlock(capture.folder(), CaptureLayout.SEALS + stream)
                      .thenCompose(bytes -> env.offload(() -> Seal.CODEC.decode(bytes)))
                      .thenApply(seal -> seals.put(stream, seal) == null);
              return capture.state() == Manifest.State.GAP ? Refusals.orElse(read, false) : read;
            })
        .thenApply(_ -> seals);
  }

  private Proof proof(CaptureFolder folder, Opening opening) {
    return new Proof(env, vault, folder.path, opening);
  }

  static Manifest requireComplete(Manifest capture) {
    String name = capture.name();
    return switch (capture.state()) {
      case COMPLETE -> capture;
      case RECORDING ->
          throw Failure.refused(
              "capture "
                  + name
                  + " is still recording: run 'reprise capture stop "
                  + name
                  + "' first");
      case GAP ->
          throw Failure.refused(
              "capture "
                  + name
                  + " has a gap, so a replay of it could not be trusted:"
                  + capture.gaps().stream().map(gap -> "\n  " + gap).collect(Collectors.joining())
                  + "\n"
                  + salvageAdvice(name));
    };
  }

  public static String salvageAdvice(String name) {
    return "'reprise capture salvage " + name + " NEW' makes a capture of what it does hold.";
  }

  static Failure noSuchCapture(String name) {
    return Failure.badInput("there is no capture named " + name + ": see 'reprise capture list'");
  }
}
