package reprise.postgres.state.stored;

import reprise.model.Codec;
import reprise.postgres.changes.logical.Authors;

/**
 * One of a capture's orders. A new one begins when the published segments are withdrawn. Each has
 * keys of its own, so what a withdrawn one has stored is in nobody's way.
 */
public record Generation(int number) {
  /** Earlier releases had no other. */
  public static final Generation FIRST = new Generation(0);

  private static final String LAST = "postgres/generation";
  private static final Codec<Generation> CODEC = Codec.json(Generation.class);

  /** That of a capture which has stopped. */
  static Generation lastOf(CaptureStart capture) {
    return capture
        .loop
        .call(() -> capture.vault.get(capture.folder, LAST))
        .map(CODEC::decode)
        .orElse(FIRST);
  }

  /** A stop calls this before it completes the capture with this order. */
  public void saveAsLast(CaptureStart capture) {
    if (!equals(FIRST)) {
      capture.loop.put(capture.vault, capture.folder, LAST, CODEC.encode(this));
    }
  }

  /** What the keys of its indexes begin with. */
  public String prefix() {
    return equals(FIRST) ? "" : "order-%d/".formatted(number);
  }

  public Authors authors(CaptureStart capture) {
    return new Authors(capture.loop, capture.vault, capture.folder, prefix());
  }
}
