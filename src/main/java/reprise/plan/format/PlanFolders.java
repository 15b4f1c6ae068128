package reprise.plan.format;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * Where a capture's plans are. Each build has a folder of its own, named with a serial number and
 * its options. The plan in it exists once its description has been put there, last of all.
 */
public final class PlanFolders {
  public static final String INDEX_KEY = "index";
  public static final String PATH_KEY = "path";
  private static final String BEGUN_KEY = "begun";
  private static final String DESCRIPTION_KEY = "plan";

  /** Ends the name of a folder in which an earlier release kept a build's intermediates. */
  private static final String WORK = ".work";

  private static final int SERIAL_DIGITS = 9;

  /** Comes after the options in a repair's name, which so sorts after the plan that it replaces. */
  private static final String REPAIR = "r";

  /**
   * With a layout and a generation, names the build that goes on during the recording. It sorts
   * first. Version 5 named no layout.
   */
  private static final String LIVE = "0".repeat(SERIAL_DIGITS) + "-live";

  private static final Codec<Plan> CODEC = Codec.json(Plan.class);

  /** A build's folder, and whether an earlier command began the build. */
  public record Chosen(String folder, boolean begunBefore) {}

  private final Vault vault;
  private final String prefix;

  public PlanFolders(Vault vault, String captureFolder) {
    this.vault = vault;
    this.prefix = captureFolder + "/plan-";
  }

  public static String pageKey(int chunk, int lane, int index) {
    return chunk + "/" + lane + "." + index;
  }

  public static String graphKey(int chunk) {
    return chunk + "/graph";
  }

  /** The keys of a chunk's pages and graph. */
  public static List<String> layoutKeys(int chunk, IntUnaryOperator pagesOfLane) {
    var keys = new ArrayList<>(List.of(graphKey(chunk)));
    for (int lane = 0; lane < Step.LANES; lane++) {
      for (int page = 0; page < pagesOfLane.applyAsInt(lane); page++) {
        keys.add(pageKey(chunk, lane, page));
      }
    }
    return keys;
  }

  public static String commitsKey(int chunk) {
    return "commits/" + chunk;
  }

  /** In a plan by segment, a chunk's {@link LaidOut}. It is written after the chunk's blobs. */
  public static String laidOutKey(int chunk) {
    return chunk + "/laid-out";
  }

  /**
   * Where everyone plans a generation's segments as they are published. A following run may read it
   * at any time, so it is deleted only with its generation.
   */
  public String live(int generation) {
    return prefix + LIVE + PlanIndex.layout(true, false) + "-" + generation;
  }

  public int generationOf(Plan growing) {
    return Integer.parseInt(growing.folder().substring(growing.folder().lastIndexOf('-') + 1));
  }

  public boolean isLive(String folder) {
    return folder.startsWith(prefix + LIVE);
  }

  public CompletableFuture<Done> deleteLiveBefore(int generation) {
    return Futures.forEach(
        IntStream.range(0, generation).mapToObj(this::live).toList(), 1, vault::delete);
  }

  /**
   * The live folder, unless it is finished or another build has come since. Else as {@link
   * #choose}.
   */
  public CompletableFuture<Chosen> chooseBySegment(int generation, RandomGenerator random) {
    return builds()
        .thenCombine(
            hasEnded(live(generation)),
            (folders, ended) -> !ended && folders.stream().allMatch(this::isLive))
        .thenCompose(
            open ->
                open
                    ? completedFuture(new Chosen(live(generation), true))
                    : choose(Plan.Granularity.ROW, 0, false, random));
  }

  /** The latest finished plan that passes the test. */
  public CompletableFuture<Optional<Plan>> latest(Predicate<Plan> test) {
    return builds()
        .thenCompose(folders -> Futures.all(folders.stream().map(this::finished).toList()))
        .thenApply(
            plans -> plans.reversed().stream().flatMap(Optional::stream).filter(test).findFirst());
  }

  /** A plan whose description is lost can be made again, so it must not stand in the way. */
  public CompletableFuture<Optional<Plan>> finished(String folder) {
    return Refusals.orElse(vault.get(folder, DESCRIPTION_KEY), Optional.empty())
        .thenApply(blob -> blob.map(CODEC::decode));
  }

  /** Whether the build has put its description, even if that is lost. */
  private CompletableFuture<Boolean> hasEnded(String folder) {
    return Refusals.orElse(vault.get(folder, DESCRIPTION_KEY).thenApply(Optional::isPresent), true);
  }

  /** Whether the build has been neither finished nor deleted. */
  public CompletableFuture<Boolean> isUnderWay(String folder) {
    return vault
        .get(folder, BEGUN_KEY)
        .thenCombine(hasEnded(folder), (begun, ended) -> begun.isPresent() && !ended);
  }

  /**
   * The latest build if it is unfinished and has these options and this layout, or else a new
   * folder. That is marked before any task can write there, so that a later command finds it.
   */
  public CompletableFuture<Chosen> choose(
      Plan.Granularity objects, int chunks, boolean earlierLayout, RandomGenerator random) {
    String options =
        options(objects, chunks) + "layout" + PlanIndex.layout(chunks == 0, earlierLayout) + "-";
    return builds()
        .thenCompose(
            folders -> {
              if (folders.isEmpty()) {
                return completedFuture(new Chosen(name(1, options, random), false));
              }
              String last = folders.getLast();
              boolean same = last.startsWith(options, prefix.length() + SERIAL_DIGITS);
              return hasEnded(last)
                  .thenApply(
                      ended ->
                          same && !ended
                              ? new Chosen(last, true)
                              : new Chosen(name(serial(last) + 1, options, random), false));
            })
        .thenCompose(this::begin);
  }

  /** A folder in which to build a lost plan again. A plan that was made since stays the latest. */
  public CompletableFuture<Chosen> chooseForRepair(
      Plan lost, boolean earlierLayout, RandomGenerator random) {
    return latest(twin -> twin.digest().equals(lost.digest()))
        .thenApply(twin -> serial(twin.orElse(lost).folder()))
        .thenCompose(
            serial ->
                builds()
                    .thenCompose(
                        folders ->
                            folders.isEmpty() || serial(folders.getLast()) <= serial
                                ? choose(lost.objects(), chunksOption(lost), earlierLayout, random)
                                : begin(nextRepair(lost, serial, folders, random))));
  }

  private Chosen nextRepair(Plan lost, int serial, List<String> folders, RandomGenerator random) {
    String stem = prefix + digits(serial) + options(lost.objects(), chunksOption(lost)) + REPAIR;
    int last =
        folders.stream()
            .filter(folder -> folder.startsWith(stem))
            .mapToInt(it -> Integer.parseInt(it, stem.length(), stem.length() + SERIAL_DIGITS, 10))
            .max()
            .orElse(0);
    return new Chosen(
        stem + digits(last + 1) + "-" + HexFormat.of().toHexDigits(random.nextInt()), false);
  }

  private CompletableFuture<Chosen> begin(Chosen chosen) {
    return vault.put(chosen.folder, BEGUN_KEY, new byte[0]).thenApply(_ -> chosen);
  }

  private static int chunksOption(Plan plan) {
    return plan.bySegment() ? 0 : plan.chunks();
  }

  private static String options(Plan.Granularity objects, int chunks) {
    return "-" + objects.name().toLowerCase(Locale.ROOT) + "-" + chunks + "-";
  }

  private static String digits(int number) {
    return String.format(Locale.ROOT, "%0" + SERIAL_DIGITS + "d", number);
  }

  /**
   * Makes the plan exist. Then it deletes earlier builds that were given up, and earlier plans with
   * the same bytes. Other plans stay, as runs may refer to them.
   */
  public CompletableFuture<Done> publish(Plan plan, byte[] index) {
    return vault
        .put(plan.folder(), INDEX_KEY, index)
        .thenCompose(_ -> vault.put(plan.folder(), DESCRIPTION_KEY, CODEC.encode(plan)))
        .thenCompose(_ -> deleteEarlier(plan, plan.digest()::equals));
  }

  /** Deletes the earlier builds that are unfinished, or whose digests are chosen. */
  public CompletableFuture<Done> deleteEarlier(Plan plan, Predicate<String> chosen) {
    return vault
        .folders(prefix)
        .thenCompose(
            folders ->
                Futures.forEach(
                    folders.stream()
                        .filter(
                            folder -> folder.compareTo(plan.folder()) < 0 || folder.endsWith(WORK))
                        .filter(folder -> !isLive(folder))
                        .toList(),
                    4,
                    folder -> deleteIf(folder, chosen)));
  }

  public CompletableFuture<Done> abandon(String folder) {
    return isLive(folder) ? Futures.done() : vault.delete(folder);
  }

  private CompletableFuture<Done> deleteIf(String folder, Predicate<String> chosen) {
    return finished(folder)
        .thenCompose(
            earlier ->
                earlier.isEmpty() || chosen.test(earlier.get().digest())
                    ? vault.delete(folder)
                    : Futures.done());
  }

  private CompletableFuture<List<String>> builds() {
    return vault
        .folders(prefix)
        .thenApply(folders -> folders.stream().filter(name -> !name.endsWith(WORK)).toList());
  }

  private int serial(String folder) {
    return Integer.parseInt(folder, prefix.length(), prefix.length() + SERIAL_DIGITS, 10);
  }

  private String name(int serial, String options, RandomGenerator random) {
    return prefix + digits(serial) + options + HexFormat.of().toHexDigits(random.nextInt());
  }
}
