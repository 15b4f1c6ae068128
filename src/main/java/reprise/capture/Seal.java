package reprise.capture;

import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.OrderKey;

/**
 * A stream's last word: every block that it has.
 *
 * @param sessions sorted
 */
record Seal(Note totals, List<BlockInfo> blocks, long[] sessions) {
  private static final Codec<OrderKey> KEY =
      new Codec<>(
          (key, out) -> out.signed(key.major()).signed(key.minor()),
          in -> new OrderKey(in.signed(), in.signed()));
  private static final Codec<BlockInfo> BLOCK =
      new Codec<>(
          (block, out) ->
              out.string(block.key())
                  .value(block.lowest(), KEY)
                  .value(block.highest(), KEY)
                  .varint(block.requests())
                  .varint(block.bytes()),
          in ->
              new BlockInfo(
                  in.string(), in.value(KEY), in.value(KEY), in.smallVarint(), in.smallVarint()));
  static final Codec<Seal> CODEC = Layout.versioned(new Codec<>(Seal::write, Seal::read));

  private void write(ByteWriter out) {
    out.value(totals, Note.CODEC).list(blocks, BLOCK).varint(sessions.length);
    long last = 0;
    for (long session : sessions) {
      out.varint(session - last);
      last = session;
    }
  }

  private static Seal read(ByteReader in) {
    var seal = new Seal(in.value(Note.CODEC), in.list(BLOCK), new long[in.count()]);
    long last = 0;
    for (int i = 0; i < seal.sessions.length; i++) {
      last += in.varint();
      seal.sessions[i] = last;
    }
    return seal;
  }
}
