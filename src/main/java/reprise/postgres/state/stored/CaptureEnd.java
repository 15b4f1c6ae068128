package reprise.postgres.state.stored;

import java.util.List;
import java.util.Optional;
import reprise.capture.CaptureSource.Closing;
import reprise.model.Codec;
import reprise.model.TableDigests;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.describe.FailedBypasses;
import reprise.postgres.state.describe.MadeDefinitions;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.Sequences;

/** What only {@code capture stop} learns of production. */
public final class CaptureEnd {
  public final Closing closing;
  private final CaptureStart start;
  private final Lazy<Optional<End>> end;
  private final Lazy<Optional<LateDigests>> late;

  CaptureEnd(CaptureStart start, Closing closing) {
    this.start = start;
    this.closing = closing;
    end =
        new Lazy<>(
            () ->
                start.format().hasEnd()
                    ? Optional.of(require(End.KEY, Codec.json(End.class)))
                    : Optional.empty());
    late = new Lazy<>(() -> findMoment().map(it -> new LateDigests(start, it.snapshot())));
  }

  /** That of a prefix, which ends at a seam. */
  CaptureEnd(CaptureStart start, Closing closing, CaptureBoundary seam) {
    this.start = start;
    this.closing = closing;
    end = new Lazy<>(() -> Optional.of(new End(seam, null)));
    late = new Lazy<>(Optional::empty);
  }

  /** Those of production's last rows. It waits for any that are {@linkplain #late late}. */
  public TableDigests digests() {
    return late().map(it -> it.addTo(closing.digests())).orElseGet(closing::digests);
  }

  /** Empty in the first format. */
  public Optional<LateDigests> late() {
    return late.get();
  }

  /** Empty in the first format. */
  public Optional<CaptureBoundary> findMoment() {
    return end.get().map(End::moment);
  }

  /** For work on row changes, notifications or anything else that the first format lacks. */
  public CaptureBoundary moment() {
    return findMoment().orElseThrow();
  }

  /** Empty before format 11, and in a capture that ends before the last snapshot. */
  public Optional<MadeDefinitions> madeDefinitions() {
    return end.get().map(End::made);
  }

  /** Empty if the capture ends before the stop. */
  public Optional<Sequences> sequences() {
    return find(Sequences.KEY, Sequences.CODEC);
  }

  /** See {@link FailedBypasses}. A capture before format 12 knows of none. */
  public List<String> failedBypasses() {
    return find(FailedBypasses.KEY, FailedBypasses.CODEC)
        .map(FailedBypasses::tables)
        .orElse(List.of());
  }

  /** For a capture with no copy of the rows. */
  public RecoveryLimit recoveryLimit() {
    return require(RecoveryLimit.KEY, RecoveryLimit.CODEC);
  }

  private <T> T require(String key, Codec<T> codec) {
    return codec.decode(start.loop.require(start.vault, start.folder, key));
  }

  private <T> Optional<T> find(String key, Codec<T> codec) {
    return start.loop.call(() -> start.vault.get(start.folder, key)).map(codec::decode);
  }
}
