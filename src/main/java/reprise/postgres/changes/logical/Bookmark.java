package reprise.postgres.changes.logical;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * A place from which any gateway can read the change stream on. It is stored only once its parts
 * are, and names them all. So each is true by itself, even if two gateways read at once.
 *
 * @param position the parts have exactly the commits that were logged before it
 * @param micros the time of the last of those
 * @param keys null unless the stream ends here
 */
record Bookmark(
    long position, long micros, int parts, List<Takeover> takeovers, @Nullable RowKeys keys) {
  static final Codec<Bookmark> CODEC = Codec.json(Bookmark.class);

  /** Where the slot was made. */
  static final Bookmark FIRST = new Bookmark(0, 1, 0, List.of(), null);

  static final String LOST = "the recorders have lost the stream's place";
  private static final String KEYS = "rows/bookmarks/";

  /** From this part on, keys end in the reader's name, since the one before may still write. */
  record Takeover(int part, String reader) {}

  /** The furthest of those that can be read. */
  static Bookmark latest(OffLoop loop, Vault vault, String folder) {
    String raw = GatewayControl.rawFolder(folder);
    List<String> all = loop.call(() -> vault.keys(raw, KEYS));
    for (String key : all.reversed()) {
      Optional<byte[]> found =
          loop.call(() -> Refusals.orElse(vault.get(raw, key), Optional.empty()));
      if (found.isPresent()) {
        return CODEC.decode(found.get());
      }
    }
    if (!all.isEmpty()) {
      throw Failure.failed(LOST);
    }
    return FIRST;
  }

  String key() {
    return KEYS + (keys == null ? "%016x".formatted(position) : "last") + suffix(takeovers, parts);
  }

  String keyOfPart(int number) {
    return keyOfPart(takeovers, number);
  }

  static String keyOfPart(List<Takeover> takeovers, int number) {
    return Part.key(number) + suffix(takeovers, number);
  }

  private static String suffix(List<Takeover> takeovers, int part) {
    return takeovers.reversed().stream()
        .filter(it -> it.part <= part)
        .findFirst()
        .map(it -> "-" + it.reader)
        .orElse("");
  }

  Bookmark takenOverBy(String reader) {
    List<Takeover> all =
        Stream.concat(takeovers.stream(), Stream.of(new Takeover(parts, reader))).toList();
    return new Bookmark(position, micros, parts, all, null);
  }

  Bookmark asLast(RowKeys lasting) {
    return new Bookmark(position, micros, parts, takeovers, lasting);
  }

  Optional<RowLog.Seal> seal() {
    return Optional.ofNullable(keys).map(it -> new RowLog.Seal(parts, it, "", takeovers));
  }
}
