package reprise.postgres.capture.chain;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource.Opening;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.postgres.state.stored.SegmentManifest.Stretch;
import reprise.vault.Agreement;
import reprise.vault.Vault;

/**
 * A capture's manifests, in its raw folder. Each is agreed once, so sealers and stops may race.
 *
 * @param folder the capture's
 */
public record ManifestChain(OffLoop loop, Vault vault, String folder) {
  /** What all its keys begin with. */
  public static final String KEYS = "chain/";

  private static final String TERMS = KEYS + "terms";
  private static final String MANIFESTS = KEYS + "manifest/";

  /**
   * What a start fixes for all manifests. A capture without them is ordered whole, at its stop.
   *
   * @param millis from one seam to the next
   * @param freesRaw whether raw blocks are freed even while the recorders have room
   */
  public record Terms(
      Opening opening,
      long millis,
      boolean mends,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean freesRaw) {
    static final Codec<Terms> CODEC = Codec.json(Terms.class);
  }

  /** The sealers begin once they find this. */
  public void begin(Terms terms) {
    loop.put(vault, raw(), TERMS, Terms.CODEC.encode(terms));
  }

  public Optional<Terms> terms() {
    return loop.call(() -> vault.get(raw(), TERMS)).map(Terms.CODEC::decode);
  }

  public Optional<SegmentManifest> find(int number) {
    return loop.call(() -> Agreement.chosen(vault, raw(), key(number)))
        .map(SegmentManifest.CODEC::decode);
  }

  public SegmentManifest require(int number) {
    return find(number).orElseThrow(() -> Failure.refused("manifest " + number + " is lost"));
  }

  /** Whether raw blocks may have been freed, so that the order cannot begin again. */
  public boolean isFinal() {
    var generations = new Generations(this);
    return terms().isPresent() && generations.isFinal(generations.standing().generation());
  }

  /** It may have been overtaken already. */
  public Optional<SegmentManifest> newest() {
    return loop.call(() -> vault.keys(raw(), MANIFESTS)).reversed().stream()
        .filter(key -> !Agreement.isVote(key))
        .flatMap(key -> find(Integer.parseInt(key.substring(MANIFESTS.length()))).stream())
        .findFirst();
  }

  /** Returns the one that has won its number. */
  SegmentManifest propose(SegmentManifest manifest) {
    return loop.once(vault, raw(), key(manifest.number()), SegmentManifest.CODEC, () -> manifest);
  }

  /**
   * Adds all that the chain still lacks of a stopped capture, and returns the last manifest.
   *
   * @param whole the manifest that the capture would have alone
   * @param obstacle why it cannot follow live ones, for a reason that the manifests do not show
   */
  public SegmentManifest close(SegmentManifest whole, Supplier<Optional<String>> obstacle) {
    SegmentManifest newest = newest().orElseGet(() -> propose(whole));
    while (!newest.last()) {
      newest = propose(rest(whole, newest, obstacle));
    }
    return newest;
  }

  private SegmentManifest rest(
      SegmentManifest whole, SegmentManifest before, Supplier<Optional<String>> obstacle) {
    String reached = lastWalPart(before);
    return new SegmentManifest(
        before.number() + 1,
        whole.seam(),
        whole.after(),
        whole.bound(),
        whole.nextXid(),
        whole.streams().stream().map(it -> beyond(before, it)).toList(),
        whole.rows(),
        whole.walParts().stream().filter(key -> key.compareTo(reached) > 0).toList(),
        whole.jumps(),
        whole.definitions(),
        whole.mends(),
        mismatch(whole, before).or(obstacle).orElse(null),
        true);
  }

  private Optional<String> mismatch(SegmentManifest whole, SegmentManifest before) {
    if (whole.rows() == null) {
      return Optional.of("the row changes were lost");
    }
    if (whole.mends() != before.mends() && !isFinal()) {
      return Optional.of("the test server's user has gained or lost the right to mend writes");
    }
    return follows(whole.seam(), before) && namesOf(whole).containsAll(namesOf(before))
        ? Optional.empty()
        : Optional.of("the capture ends before a segment that was sealed");
  }

  static boolean follows(Snapshot seam, SegmentManifest before) {
    return seam.clock() >= before.after() && seam.finished() >= before.seam().finished();
  }

  private static List<String> namesOf(SegmentManifest manifest) {
    return manifest.streams().stream().map(Stretch::stream).toList();
  }

  /** Leaves out the blocks that the chain has. {@code all} begins with its stream's first. */
  static Stretch beyond(@Nullable SegmentManifest before, Stretch all) {
    int known = blocksOf(all.stream(), before);
    return new Stretch(
        all.stream(),
        all.blocks().subList(known, all.total()),
        all.total(),
        all.horizon(),
        all.ends());
  }

  /** How many of a stream's blocks are sealed with this manifest. */
  static int blocksOf(String stream, @Nullable SegmentManifest manifest) {
    return Stream.ofNullable(manifest)
        .flatMap(it -> it.streams().stream())
        .filter(it -> it.stream().equals(stream))
        .mapToInt(Stretch::total)
        .sum();
  }

  /** The key of the furthest part of the WAL, up to this manifest. The first has some. */
  String lastWalPart(SegmentManifest manifest) {
    SegmentManifest back = manifest;
    while (back.walParts().isEmpty()) {
      back = require(back.number() - 1);
    }
    return back.walParts().getLast();
  }

  private String raw() {
    return GatewayControl.rawFolder(folder);
  }

  private static String key(int number) {
    return MANIFESTS + String.format(Locale.ROOT, "%09d", number);
  }
}
