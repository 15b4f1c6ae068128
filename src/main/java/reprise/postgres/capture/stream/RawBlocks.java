package reprise.postgres.capture.stream;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import reprise.capture.Captures;
import reprise.capture.block.Block;
import reprise.capture.block.BlockReader;
import reprise.model.Statement;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.order.stream.RecordSource;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Exposure;
import reprise.sqltext.SqlShape;
import reprise.vault.Vault;

/**
 * The blocks of a gateway's raw stream. Each is fetched when it is asked for.
 *
 * @param passwords a result that has one of these loses its rows
 */
public record RawBlocks(
    OffLoop loop, Vault vault, String folder, List<String> keys, KnownPasswords passwords)
    implements RecordSource {
  private static final int READS_AT_ONCE = 8;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  public RawBlocks(OffLoop loop, Vault vault, String folder, List<String> keys) {
    this(loop, vault, folder, keys, new KnownPasswords(Set.of()));
  }

  @Override
  public int size() {
    return keys.size();
  }

  @Override
  public CompletableFuture<List<Exchange>> block(int number) {
    return fetch(keys.get(number)).thenApplyAsync(this::decode);
  }

  /** The same stream from one block on. */
  public RawBlocks from(int block) {
    return new RawBlocks(loop, vault, folder, keys.subList(block, keys.size()), passwords);
  }

  /** The server's clock had reached this by its last record. */
  public long reached() {
    return keys.isEmpty()
        ? 0
        : decode(OffLoop.await(fetch(keys.getLast()))).stream()
            .mapToLong(record -> record.start)
            .max()
            .orElse(0);
  }

  /**
   * The last horizon before a time, by the earlier of the gateway's clock and the server's. A block
   * that was never confirmed may be absent.
   */
  public OptionalLong horizonBefore(long time) {
    return keys.reversed().stream()
        .flatMap(key -> loop.call(() -> vault.get(folder, key)).stream())
        .flatMap(block -> Exchange.allOf(Block.decode(block)).reversed().stream())
        .mapToLong(record -> record.horizon - 1000L * record.leadMillis)
        .filter(horizon -> horizon < time)
        .findFirst();
  }

  /** The shapes of its statements, once a block, from a pass of its own. */
  public Stream<String> statements() {
    return ofEachBlock(all -> all.stream().map(new VaryingLiterals(all)::shapeOf));
  }

  /** The same, with all literals that the gateway left in. */
  public Stream<String> texts() {
    return ofEachBlock(all -> all.stream().map(it -> SqlShape.key(it.text())));
  }

  @Override
  public Stream<Exchange> records(int from) {
    return from(from).records();
  }

  public Stream<Exchange> records() {
    return keys.stream()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, key -> decode(OffLoop.await(fetch(key)))))
        .flatMap(List::stream);
  }

  /** Passes over the blocks that have been freed. */
  public Stream<Exchange> keptRecords() {
    return keys.stream()
        .gather(
            Gatherers.mapConcurrent(
                READS_AT_ONCE, key -> loop.call(() -> vault.get(folder, key)).map(this::decode)))
        .flatMap(Optional::stream)
        .flatMap(List::stream);
  }

  private Stream<String> ofEachBlock(Function<List<Statement>, Stream<String>> read) {
    Function<String, List<String>> ofBlock =
        key ->
            read.apply(new BlockReader(OffLoop.await(fetch(key))).statements()).distinct().toList();
    return keys.stream()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE + CORES, ofBlock))
        .flatMap(List::stream);
  }

  private CompletableFuture<byte[]> fetch(String key) {
    return loop.start(() -> new Captures(loop.env(), vault).readBlock(folder, key));
  }

  private List<Exchange> decode(byte[] block) {
    List<Exchange> records = Exchange.allOf(Block.decode(block));
    if (records.stream().anyMatch(it -> it.is(Exchange.Flag.EXTENDED))) {
      var literals = new VaryingLiterals(records.stream().map(it -> it.statement).toList());
      records.forEach(literals::takeOut);
    }
    for (Exchange record : records) {
      if (passwords.areIn(record.outcome.sample())) {
        record.outcome = Exposure.BARE.censor(record.outcome);
      }
    }
    return records;
  }
}
