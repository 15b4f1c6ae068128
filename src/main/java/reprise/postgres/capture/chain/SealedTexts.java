package reprise.postgres.capture.chain;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.postgres.state.stored.SegmentManifest.Stretch;

/** Keeps the statements' texts by segment, so that a stop need not read the raw blocks for them. */
public final class SealedTexts {
  private static final int READS_AT_ONCE = 64;
  private static final String KEYS = ManifestChain.KEYS + "texts/";
  private static final Codec<List<String>> CODEC =
      new Codec<>(
          (texts, out) -> out.raw(Packing.of(new ByteWriter().list(texts, Codec.STRING))),
          in -> Packing.unpack(in).list(Codec.STRING));

  /** Beyond this it forgets those that it has seen, and so stores some again. */
  private static final long MOST_CHARACTERS = 16 << 20;

  private final CaptureStart start;
  private final Set<String> seen = new HashSet<>();
  private long characters;

  public SealedTexts(CaptureStart start) {
    this.start = start;
  }

  /** Takes each manifest but the last, in order. It stores the texts that are new. */
  public void add(SegmentManifest manifest) {
    String raw = GatewayControl.rawFolder(start.folder);
    var news = new ArrayList<String>();
    for (Stretch stretch : manifest.streams()) {
      new RawBlocks(start.loop, start.vault, raw, stretch.blocks())
          .texts()
          .filter(seen::add)
          .forEachOrdered(news::add);
    }
    start.loop.put(start.vault, raw, key(manifest.number()), CODEC.encode(news));
    characters += news.stream().mapToLong(String::length).sum();
    if (characters > MOST_CHARACTERS) {
      seen.clear();
      characters = 0;
    }
  }

  /** Those of the first so many manifests, which must have been added. */
  static Stream<String> read(ManifestChain chain, int manifests) {
    String raw = GatewayControl.rawFolder(chain.folder());
    return IntStream.range(0, manifests)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                READS_AT_ONCE,
                number -> CODEC.decode(chain.loop().require(chain.vault(), raw, key(number)))))
        .flatMap(List::stream);
  }

  /** How many manifests' texts are sure to be durable. The newest may be on one recorder. */
  static int count(ManifestChain chain) {
    String raw = GatewayControl.rawFolder(chain.folder());
    return Math.max(0, chain.loop().call(() -> chain.vault().keys(raw, KEYS)).size() - 1);
  }

  private static String key(int number) {
    return KEYS + number;
  }
}
