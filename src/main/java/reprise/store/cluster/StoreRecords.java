package reprise.store.cluster;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.store.consensus.Entry;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.LogRecord;
import reprise.store.kv.PendingCheckpoint.Place;
import reprise.store.kv.Retention;
import reprise.store.kv.RowPack;

/** The stored form of log records: a type byte, then the fields. An entry holds several. */
final class StoreRecords {
  private static final Codec<Place> PLACE =
      new Codec<>(
          (it, out) ->
              out.varint(it.partitions())
                  .varint(it.partition())
                  .value(it.cursor(), KvCodecs.CURSOR),
          in -> new Place(in.smallVarint(), in.smallVarint(), in.value(KvCodecs.CURSOR)));

  private StoreRecords() {}

  static void write(LogRecord record, ByteWriter out) {
    switch (record) {
      case LogRecord.Origin it -> {
        out.int8(0).varint(it.timestamp()).bool(it.empty());
        writeRetention(it.retention(), out).bytes(it.ledger());
      }
      case LogRecord.Image it ->
          out.int8(20).list(it.pages(), KvCodecs.PAGE).value(requireNonNull(it.next()), PLACE);
      case LogRecord.ImagesComplete _ -> out.int8(2);
      case LogRecord.Elected _ -> out.int8(3);
      case LogRecord.Committed it -> {
        out.int8(4).varint(it.timestamp()).signed(it.transaction()).signed(it.position());
        out.value(it.writes(), KvCodecs.WRITES);
      }
      case LogRecord.Loaded it -> out.int8(19).varint(it.timestamp()).bytes(it.rows().stored());
      case LogRecord.LoadedPage _ -> throw new IllegalArgumentException("it is only read");
      case LogRecord.TicketLost it -> out.int8(6).varint(it.position()).varint(it.after());
      case LogRecord.TicketSnapshot it -> out.int8(7).varint(it.position()).varint(it.snapshot());
      case LogRecord.AttemptBegun it -> out.int8(8).string(it.run()).string(it.fault());
      case LogRecord.TicketsForgotten it -> out.int8(9).varint(it.below());
      case LogRecord.RunEnded _ -> out.int8(10);
      case LogRecord.WindowOpened it ->
          out.int8(11).varint(it.timestamp()).string(it.folder()).signed(it.wallMicros());
      case LogRecord.Enrolled it -> out.int8(12).string(it.incarnation());
      case LogRecord.WindowClosed it -> out.int8(13).varint(it.timestamp());
      case LogRecord.Unpinned it -> out.int8(14).string(it.folder());
      case LogRecord.SequenceAdvanced it -> out.int8(15).string(it.sequence()).varint(it.last());
      case LogRecord.Fenced it -> out.int8(17).signed(it.transaction());
      case LogRecord.WindowAged it -> out.int8(18).varint(it.window()).varint(it.micros());
      case LogRecord.Horizon it ->
          writeRetention(it.retention(), out.int8(16).varint(it.oldestWriter()));
    }
  }

  static void forEach(Entry entry, Consumer<LogRecord> action) {
    for (var in = new ByteReader(entry.payload()); in.hasMore(); ) {
      action.accept(read(in));
    }
  }

  private static LogRecord read(ByteReader in) {
    int type = in.int8();
    return switch (type) {
      case 0 -> new LogRecord.Origin(in.varint(), in.bool(), readRetention(in), in.bytes());
      case 1 -> new LogRecord.Image(in.list(KvCodecs.PAGE), null);
      case 2 -> new LogRecord.ImagesComplete();
      case 3 -> new LogRecord.Elected();
      case 4 ->
          new LogRecord.Committed(in.varint(), in.signed(), in.signed(), in.value(KvCodecs.WRITES));
      case 5 -> new LogRecord.LoadedPage(in.varint(), in.value(KvCodecs.PAGE));
      case 6 -> new LogRecord.TicketLost(in.varint(), in.varint());
      case 7 -> new LogRecord.TicketSnapshot(in.varint(), in.varint());
      case 8 -> new LogRecord.AttemptBegun(in.string(), in.string());
      case 9 -> new LogRecord.TicketsForgotten(in.varint());
      case 10 -> new LogRecord.RunEnded();
      case 11 -> new LogRecord.WindowOpened(in.varint(), in.string(), in.signed());
      case 12 -> new LogRecord.Enrolled(in.string());
      case 13 -> new LogRecord.WindowClosed(in.varint());
      case 14 -> new LogRecord.Unpinned(in.string());
      case 15 -> new LogRecord.SequenceAdvanced(in.string(), in.varint());
      case 16 -> new LogRecord.Horizon(in.varint(), readRetention(in));
      case 17 -> new LogRecord.Fenced(in.signed());
      case 18 -> new LogRecord.WindowAged(in.varint(), in.varint());
      case 19 -> new LogRecord.Loaded(in.varint(), new RowPack(in.bytes()));
      case 20 -> new LogRecord.Image(in.list(KvCodecs.PAGE), in.value(PLACE));
      default -> throw new IllegalStateException("the log holds a record of unknown type " + type);
    };
  }

  private static ByteWriter writeRetention(Retention retention, ByteWriter out) {
    return out.varint(retention.horizon()).bool(retention.oneMore());
  }

  private static Retention readRetention(ByteReader in) {
    return new Retention(in.varint(), in.bool());
  }
}
