package reprise.postgres.capture.lifecycle;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Segments;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.chain.NewSecrets;
import reprise.postgres.capture.chain.Orderers;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.order.model.Withdrawal;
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
    // Stops that race must complete the capture with the same generation.
    String why =
        start.loop.once(
            start.vault,
            GatewayControl.rawFolder(start.folder),
            OUTCOME,
            Codec.STRING,
            () -> finishLive(chain, last));
    if (why.isEmpty()) {
      return live(chain, last);
    }
    LOG.warn("the whole capture is ordered anew, as {}", why);
    start.loop.call(() -> segments().withdraw(Generation.FIRST.number(), why));
    return alone(new Generation(Generation.FIRST.number() + 1), whole);
  }

  /** Returns why the live order must be withdrawn, or nothing once it is whole and saved. */
  private String finishLive(ManifestChain chain, SegmentManifest last) {
    if (last.obstacle() != null) {
      return last.obstacle();
    }
    start.loop.call(
        () ->
            orderers.follow(
                start.loop.env(),
                start.folder,
                it -> progress.update(PHASE, it.manifests(), last.number() + 1L, "")));
    Optional<String> withdrawn =
        start.loop.call(() -> segments().withdrawal(Generation.FIRST.number()));
    try {
      if (withdrawn.isEmpty()) {
        live(chain, last);
      }
      return withdrawn.orElse("");
    } catch (RuntimeException error) {
      if (Failure.is(Failure.Kind.UNREACHABLE, error)
          || Refusals.isDiskFailure(error)
          || Stop.agreedClosing(start).isPresent()) {
        throw error;
      }
      return Withdrawal.behind(error)
          .map(Throwable::getMessage)
          .orElse("ordering by segment failed: " + Failure.describe(error));
    }
  }

  private Segments segments() {
    return new Segments(start.loop.env(), start.vault, start.folder);
  }

  private SavedOrder.Order live(ManifestChain chain, SegmentManifest last) {
    return saved(Generation.FIRST).orElseGet(() -> here(chain, last));
  }

  private Optional<SavedOrder.Order> saved(Generation generation) {
    return new SavedOrder(start, generation, ending.moment().snapshot()).find();
  }

  private SavedOrder.Order here(ManifestChain chain, SegmentManifest last) {
    LOG.warn("no planner has ordered the capture's segments, so this command does");
    try (var order = DraftOrder.live(start, () -> {})) {
      for (int number = 0; number < last.number(); number++) {
        progress.update(PHASE, number, last.number() + 1L, "");
        order.publish(chain.require(number));
      }
      return order.finish(last, ending, progress);
    }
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
