package reprise.postgres.capture.chain;

import org.jspecify.annotations.Nullable;
import reprise.capture.Segments;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.Generation;
import reprise.vault.Agreement;

/**
 * A chain's orders. When one is withdrawn, the next takes the manifests up to the one that ended it
 * as one, and goes on from there. If that cannot help, the next is ordered whole, by the stop.
 */
public record Generations(ManifestChain chain) {
  /** Each orders and stores the capture again. */
  private static final int MOST_LIVE = 4;

  private static final String KEYS = ManifestChain.KEYS + "generation/";
  private static final Codec<Origin> CODEC = Codec.json(Origin.class);

  /**
   * @param first the last of the manifests that it takes as its first, or null if it takes all
   * @param cause why the one before it was withdrawn
   */
  public record Origin(Generation generation, @Nullable Integer first, String cause) {
    public boolean isLive() {
      return first != null;
    }
  }

  /** Of the one that has not been withdrawn. */
  public Origin standing() {
    return of(chain.loop().call(segments()::generation));
  }

  public Origin of(int generation) {
    return generation == Generation.FIRST.number()
        ? new Origin(Generation.FIRST, 0, "")
        : chain
            .loop()
            .call(() -> Agreement.chosen(chain.vault(), raw(), KEYS + generation))
            .map(CODEC::decode)
            .orElseThrow(() -> Failure.refused("the origin of order " + generation + " is lost"));
  }

  /**
   * Returns the next, which an earlier call may have settled. It refuses if this one is final.
   *
   * @param manifest the live one that it could not take, or null if the next must be whole
   */
  public Origin withdraw(Origin ended, @Nullable Integer manifest, String cause) {
    int number = ended.generation.number() + 1;
    boolean live = manifest != null && !manifest.equals(ended.first) && number < MOST_LIVE;
    Origin next =
        chain
            .loop()
            .once(
                chain.vault(),
                raw(),
                KEYS + number,
                CODEC,
                () -> new Origin(new Generation(number), live ? manifest : null, cause));
    if (next.generation.equals(ended.generation)) {
      throw Failure.refused(
          cause + ", and the raw streams of the earlier segments have been freed");
    }
    chain.loop().call(() -> segments().withdraw(number - 1, next.cause));
    return next;
  }

  /**
   * Settles that a generation is the last, so that the raw blocks behind its checkpoints may be
   * freed. False if it has been withdrawn.
   */
  public boolean makeFinal(int generation) {
    Origin next =
        chain
            .loop()
            .once(chain.vault(), raw(), KEYS + (generation + 1), CODEC, () -> of(generation));
    return next.generation.number() == generation;
  }

  public boolean isFinal(Generation generation) {
    return chain
        .loop()
        .call(() -> Agreement.chosen(chain.vault(), raw(), KEYS + (generation.number() + 1)))
        .filter(it -> CODEC.decode(it).generation.equals(generation))
        .isPresent();
  }

  /** Withdraws every live one. */
  public Origin leaveToTheStop(String cause) {
    Origin origin = standing();
    while (origin.isLive()) {
      origin = withdraw(origin, null, cause);
    }
    return origin;
  }

  private Segments segments() {
    return new Segments(chain.loop().env(), chain.vault(), chain.folder());
  }

  private String raw() {
    return GatewayControl.rawFolder(chain.folder());
  }
}
