package reprise.store.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.TableDigests.Digest;
import reprise.runtime.Method;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.LastWrite;
import reprise.store.kv.RowCache;
import reprise.store.kv.RowCache.Fetched;
import reprise.store.kv.RowSizes;
import reprise.store.kv.VersionedRows.Cursor;
import reprise.store.kv.VersionedRows.Image;
import reprise.store.kv.VersionedRows.Scanned;
import reprise.store.kv.VersionedRows.Step;
import reprise.store.kv.WriteSet;

/** What clients ask of a shard. It answers once it has applied the log up to their timestamp. */
final class ShardCalls {
  private static final Codec<Walk> WALK =
      new Codec<>(
          (it, out) ->
              out.varint(it.partition)
                  .varint(it.timestamp)
                  .varint(it.budget)
                  .value(it.from, KvCodecs.CURSOR),
          in ->
              new Walk(in.smallVarint(), in.varint(), in.smallVarint(), in.value(KvCodecs.CURSOR)));

  private static final Codec<Get> KEYS =
      new Codec<>(
          (it, out) ->
              out.varint(it.partition)
                  .varint(it.snapshot)
                  .string(it.table)
                  .list(it.keys, Codec.BYTES),
          in -> new Get(in.smallVarint(), in.varint(), in.string(), in.list(Codec.BYTES)));

  static final Method<Get, Values> GET =
      Method.of("store.get", KEYS, new Codec<>(ShardCalls::writeValues, ShardCalls::readValues));

  /** Of the first key. */
  static final Method<Get, LastWrite> LAST_WRITE =
      Method.of(
          "store.lastWrite",
          KEYS,
          new Codec<>(
              (it, out) -> out.varint(it.timestamp()).nullableBytes(it.replaced()),
              in -> new LastWrite(in.varint(), in.nullableBytes())));

  private static final Codec<TableKey> TABLE_KEY =
      new Codec<>(
          (it, out) -> out.string(it.table).bytes(it.key),
          in -> new TableKey(in.string(), in.bytes()));
  private static final Codec<Fetched> FETCHED =
      new Codec<>(
          (it, out) ->
              out.varint(it.since()).bool(RowCache.isHeld(it.value())).nullableBytes(it.value()),
          ShardCalls::readFetched);

  /** Fills a {@link RowCache}. */
  static final Method<Fetch, List<Fetched>> FETCH =
      Method.of(
          "store.fetch",
          new Codec<>(
              (it, out) -> out.varint(it.partition).varint(it.timestamp).list(it.keys, TABLE_KEY),
              in -> new Fetch(in.smallVarint(), in.varint(), in.list(TABLE_KEY))),
          new Codec<>((it, out) -> out.list(it, FETCHED), in -> in.list(FETCHED)));

  static final Method<Scan, Scanned> SCAN =
      Method.of(
          "store.scan",
          new Codec<>(
              (it, out) -> {
                out.varint(it.partition).varint(it.snapshot);
                out.string(it.table).bytes(it.from).nullableBytes(it.to).varint(it.limit);
              },
              in ->
                  new Scan(
                      in.smallVarint(),
                      in.varint(),
                      in.string(),
                      in.bytes(),
                      in.nullableBytes(),
                      in.smallVarint())),
          new Codec<>(
              (it, out) -> out.list(it.rows(), KvCodecs.ROW).bool(it.cut()),
              in -> new Scanned(in.list(KvCodecs.ROW), in.bool())));

  static final Method<Walk, Step<SortedMap<String, Digest>>> DIGEST =
      Method.of(
          "store.digest",
          WALK,
          step(new Codec<>(ShardCalls::writeDigests, ShardCalls::readDigests)));

  static final Method<Walk, Step<Image>> IMAGE =
      Method.of(
          "store.image",
          WALK,
          step(
              new Codec<Image>(
                  (it, out) -> out.list(it.pages(), KvCodecs.PAGE).varint(it.horizon()),
                  in -> new Image(in.list(KvCodecs.PAGE), in.varint()))));

  /** Answered once the shard could serve a snapshot at this timestamp. */
  static final Method<Long, Long> REACHED = Method.of("store.reached", Codec.LONG, Codec.LONG);

  /** Answered at once. */
  static final Method<Done, Kept> KEPT =
      Method.of(
          "store.kept",
          Codec.DONE,
          new Codec<>(
              (it, out) -> out.varint(it.horizon).bool(it.shrunk),
              in -> new Kept(in.varint(), in.bool())));

  static final Method<Measure, RowSizes> MEASURE =
      Method.of(
          "store.measure",
          new Codec<>(
              (it, out) ->
                  out.varint(it.partition).varint(it.timestamp).value(it.writes, KvCodecs.WRITES),
              in -> new Measure(in.smallVarint(), in.varint(), in.value(KvCodecs.WRITES))),
          new Codec<>(
              (it, out) -> out.varint(it.bytes()).signed(it.growth()),
              in -> new RowSizes(in.varint(), in.signed())));

  private ShardCalls() {}

  /**
   * @param horizon the oldest snapshot that both of the shard's partitions can serve
   * @param shrunk whether a start would build far more rows from the log than the shard now holds
   */
  record Kept(long horizon, boolean shrunk) {}

  record Measure(int partition, long timestamp, WriteSet writes) {}

  record Get(int partition, long snapshot, String table, List<byte[]> keys) {}

  /** Those of the first keys, if all would take too much. */
  record Values(List<byte @Nullable []> values) {}

  record TableKey(String table, byte[] key) {}

  record Fetch(int partition, long timestamp, List<TableKey> keys) {}

  record Scan(
      int partition, long snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {}

  /** A step through all of a partition's tables. */
  record Walk(int partition, long timestamp, int budget, Cursor from) {}

  private static <T> Codec<Step<T>> step(Codec<T> found) {
    return new Codec<>(
        (step, out) -> {
          out.value(step.found(), found);
          Cursor next = step.next();
          out.bool(next != null);
          if (next != null) {
            out.value(next, KvCodecs.CURSOR);
          }
        },
        in -> new Step<>(in.value(found), in.bool() ? in.value(KvCodecs.CURSOR) : null));
  }

  private static void writeValues(Values found, ByteWriter out) {
    out.varint(found.values.size());
    for (byte[] value : found.values) {
      out.nullableBytes(value);
    }
  }

  private static Values readValues(ByteReader in) {
    var values = new ArrayList<byte @Nullable []>();
    for (int left = in.count(); left > 0; left--) {
      values.add(in.nullableBytes());
    }
    return new Values(values);
  }

  private static Fetched readFetched(ByteReader in) {
    long since = in.varint();
    boolean held = in.bool();
    var fetched = new Fetched(since, in.nullableBytes());
    return held ? fetched : Fetched.NOTHING;
  }

  private static void writeDigests(SortedMap<String, Digest> digests, ByteWriter out) {
    out.varint(digests.size());
    digests.forEach((table, digest) -> out.string(table).varint(digest.rows()).int64(digest.sum()));
  }

  private static SortedMap<String, Digest> readDigests(ByteReader in) {
    var digests = new TreeMap<String, Digest>();
    for (int left = in.count(); left > 0; left--) {
      digests.put(in.string(), new Digest(in.varint(), in.int64()));
    }
    return digests;
  }
}
