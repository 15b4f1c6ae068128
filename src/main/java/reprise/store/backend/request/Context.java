package reprise.store.backend.request;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/**
 * What a request needs at replay besides its statement and arguments: {@link
 * reprise.model.Call#context}. It is no bytes at all, or a byte of flags and the flagged fields.
 *
 * @param sequenceValues the first value of each reservation, in the order of asking
 * @param witness see {@link Witness}
 */
public record Context(
    @Nullable Long nowMicros,
    @Nullable ZoneId zone,
    long[] sequenceValues,
    int witness,
    Payload payload,
    byte[] data) {
  /** The most data that one request carries. */
  public static final int PIECE_BYTES = 256 << 10;

  public static final byte[] NO_BYTES = {};
  public static final long[] NO_VALUES = {};

  private static final Context EMPTY = witnessing(Witness.NONE);
  private static final int NOW = 1;
  private static final int ZONE = 2;
  private static final int VALUES = 4;
  private static final int PAYLOAD_SHIFT = 3;
  private static final int WITNESS = 32;

  /** What the data is a piece of. Every piece but the last is an auxiliary request. */
  public enum Payload {
    NONE,
    COPY,
    /** The encoded write set of a transaction that was open when the capture started. */
    ROW_CHANGES
  }

  public static Context rowChanges(byte[] piece) {
    return new Context(null, null, NO_VALUES, Witness.NONE, Payload.ROW_CHANGES, piece);
  }

  public static Context witnessing(int witness) {
    return new Context(null, null, NO_VALUES, witness, Payload.NONE, NO_BYTES);
  }

  public byte[] encode() {
    int flags =
        (nowMicros == null ? 0 : NOW)
            | (zone == null ? 0 : ZONE)
            | (sequenceValues.length == 0 ? 0 : VALUES)
            | (witness == Witness.NONE ? 0 : WITNESS)
            | payload.ordinal() << PAYLOAD_SHIFT;
    if (flags == 0) {
      return NO_BYTES;
    }
    var out = new ByteWriter(data.length + 24).int8(flags);
    if (nowMicros != null) {
      out.int64(nowMicros);
    }
    if (zone != null) {
      out.string(zone.getId());
    }
    if (sequenceValues.length > 0) {
      out.varint(sequenceValues.length);
      for (long value : sequenceValues) {
        out.signed(value);
      }
    }
    if (witness != Witness.NONE) {
      out.int32(witness);
    }
    return out.raw(data).toArray();
  }

  public static Context decode(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    var in = new ByteReader(bytes);
    int flags = in.int8();
    int payload = (flags & ~WITNESS) >>> PAYLOAD_SHIFT;
    if (payload >= Payload.values().length) {
      throw Failure.refused("the capture was made by a newer version of Reprise");
    }
    Long now = (flags & NOW) == 0 ? null : in.int64();
    ZoneId zone = (flags & ZONE) == 0 ? null : ZoneId.of(in.string());
    long[] values = (flags & VALUES) == 0 ? NO_VALUES : new long[in.count()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.signed();
    }
    int witness = (flags & WITNESS) == 0 ? Witness.NONE : in.int32();
    return new Context(
        now, zone, values, witness, Payload.values()[payload], in.raw(in.remaining()));
  }
}
