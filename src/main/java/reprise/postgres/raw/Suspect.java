package reprise.postgres.raw;

import java.util.List;
import reprise.model.Codec;

/**
 * A commit that is a gap if no gateway has recorded it.
 *
 * @param xid the low 32 bits of its ID
 * @param micros the server's clock at its commit
 * @param what what it did, in words
 * @param onlyRows whether it is no gap either if row changes are being recorded
 */
public record Suspect(int xid, long micros, String what, boolean onlyRows) {
  public static final Codec<List<Suspect>> LIST =
      RecordCodecs.listOf(
          new Codec<>(
              (it, out) -> out.int32(it.xid).varint(it.micros).string(it.what).bool(it.onlyRows),
              in -> new Suspect(in.int32(), in.varint(), in.string(), in.bool())));
}
