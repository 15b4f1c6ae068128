package reprise.postgres.capture.lifecycle;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.Generations.Origin;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.chain.NewSecrets;
import reprise.postgres.capture.chain.Orderers;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Progress;
import reprise.vault.Refusals;

/**
 * Gets a stopped capture's whole order. It adds the last manifest, and waits for the planner that
 * has ordered the others. Without one it orders them here. If they are withdrawn, or the capture
 * has no chain, it orders all as one.
 *
 * @param passwords reads those that production has now
 */
record FinalOrder(
    CaptureStart start,
    EndState ending,
    Gateways gateways,
    Orderers orderers,
    Supplier<Set<String>> passwords,
    Progress progress) {
  private static final Logger LOG = LoggerFactory.getLogger(FinalOrder.class);
  private static final String OUTCOME = ManifestChain.KEYS + "outcome";
  private static final String PHASE = "ordering segments";

  /** {@code whole} is the manifest that the capture would have alone. */
  SavedOrder.Order of(SegmentManifest whole) {
    var chain = new ManifestChain(start.loop, start.vault, start.folder);
    SegmentManifest last =
        chain.terms().isEmpty()
            ? whole
            : chain.close(whole, () -> NewSecrets.among(passwords.get(), start, gateways::clients));
    if (last.number() == 0) {
      return alone(Generation.FIRST, last);
    }
    var generations = new Generations(chain);
    // Stops that race must complete the capture with the same generation.
    long chosen =
        start.loop.once(
            start.vault,
            GatewayControl.rawFolder(start.folder),
            OUTCOME,
            Codec.LONG,
            () -> (long) finishLive(generations, last).generation().number());
    Origin origin = generations.of(Math.toIntExact(chosen));
    if (origin.isLive()) {
      if (!origin.cause().isEmpty()) {
        LOG.warn("its first segments were withdrawn and ordered again, as {}", origin.cause());
      }
      return saved(origin.generation())
          .or(
              () ->
                  here(chain, origin, last).equals(origin)
                      ? saved(origin.generation())
                      : Optional.empty())
          .orElseThrow(
              () ->
                  Failure.failed(
                      Failure.Code.OTHER_BYTES, "its segments cannot be ordered as they were"));
    }
    LOG.warn("the whole capture is ordered anew, as {}", origin.cause());
    return alone(origin.generation(), whole);
  }

  /** Returns that of the last generation. If that is live, it has been saved. */
  private Origin finishLive(Generations generations, SegmentManifest last) {
    if (last.obstacle() != null) {
      return generations.leaveToTheStop(last.obstacle());
    }
    start.loop.call(
        () ->
            orderers.follow(
                start.loop.env(),
                start.folder,
                it -> progress.update(PHASE, it.manifests(), last.number() + 1L, "")));
    try {
      return here(generations.chain(), generations.standing(), last);
    } catch (RuntimeException error) {
      if (Failure.is(Failure.Kind.UNREACHABLE, error)
          || Refusals.isDiskFailure(error)
          || Stop.agreedClosing(start).isPresent()
          // Only a refusal makes a gap of it then. Another try may succeed.
          || generations.chain().isFinal()) {
        throw error;
      }
      return generations.leaveToTheStop("ordering by segment failed: " + Failure.describe(error));
    }
  }

  private Optional<SavedOrder.Order> saved(Generation generation) {
    return new SavedOrder(start, generation, ending.moment().snapshot()).find();
  }

  /** Does what the planners have left. */
  private Origin here(ManifestChain chain, Origin origin, SegmentManifest last) {
    if (!origin.isLive() || saved(origin.generation()).isPresent()) {
      return origin;
    }
    LOG.warn("no planner has ordered the capture's segments, so this command does");
    if (chain.isFinal()) {
      new Checkpoints(start).requireThisBuild();
    }
    ChainOrder.Host host =
        ChainOrder.Host.of(
            number -> {
              progress.update(PHASE, number, last.number() + 1L, "");
              return chain.require(number);
            });
    return new ChainOrder(start, host).run(origin);
  }

  private SavedOrder.Order alone(Generation generation, SegmentManifest whole) {
    return saved(generation)
        .orElseGet(
            () -> {
              // No gateway knew those that dynamic SQL or a bypassing session has set.
              var secrets = new KnownPasswords(passwords.get());
              try (var order = new DraftOrder(start, generation, secrets, () -> {})) {
                return order.finish(whole, ending, progress);
              }
            });
  }
}
