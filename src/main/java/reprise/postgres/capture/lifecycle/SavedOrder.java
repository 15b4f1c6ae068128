package reprise.postgres.capture.lifecycle;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.model.Json;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.runtime.Build;
import reprise.vault.Refusals;
import reprise.vault.Vault;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.StdConverter;

/**
 * Keeps a finished {@link OrderingPass}'s result beside the raw streams, for the stop that waits
 * for a planner, or follows a killed one. It is a cache, keyed by the build and the pass's input,
 * so it has no format version.
 */
final class SavedOrder {
  /**
   * @param stream the name of the sealed stream
   * @param decodedTables those whose row changes the capture has
   */
  record Order(
      String stream, Generation generation, Ordering.Summary summary, Set<String> decodedTables) {}

  private interface AsBytes {
    @JsonValue
    byte[] toByteArray();
  }

  private static final class FromBytes extends StdConverter<byte[], BitSet> {
    @Override
    public BitSet convert(byte[] bytes) {
      return BitSet.valueOf(bytes);
    }
  }

  private static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .addMixIn(BitSet.class, AsBytes.class)
          .addModule(
              new SimpleModule()
                  .addDeserializer(BitSet.class, new StdConvertingDeserializer<>(new FromBytes())))
          .build();

  private final OffLoop loop;
  private final Vault vault;
  private final String rawFolder;
  private final String prefix;

  SavedOrder(CaptureStart start, Generation generation, Snapshot last) {
    loop = start.loop;
    vault = start.vault;
    rawFolder = GatewayControl.rawFolder(start.folder);
    List<Object> input = List.of(start.folder, generation, last);
    prefix = "order/%x-%x/".formatted(Build.ID, Hashes.of(MAPPER.writeValueAsBytes(input)));
  }

  /** Empty too if every copy is damaged. */
  Optional<Order> find() {
    return loop.call(() -> vault.keys(rawFolder, prefix)).stream()
        .map(key -> loop.call(() -> Refusals.orElse(vault.get(rawFolder, key), Optional.empty())))
        .flatMap(Optional::stream)
        .findFirst()
        .map(SavedOrder::decode);
  }

  /** Returns it as {@link #find} will, so that a first stop goes on just as a second would. */
  Order save(Order order) {
    byte[] blob = Packing.of(new ByteWriter().raw(MAPPER.writeValueAsBytes(order)));
    loop.put(vault, rawFolder, prefix + Long.toHexString(Hashes.of(blob)), blob);
    return decode(blob);
  }

  private static Order decode(byte[] blob) {
    ByteReader json = Packing.unpack(new ByteReader(blob));
    return MAPPER.readValue(json.raw(json.remaining()), Order.class);
  }
}
