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
 * @param changes none in version 1
 */
record Seal(Note totals, List<BlockInfo> blocks, long[] sessions, List<ChangeBlock> changes) {
  static final Codec<OrderKey> KEY =
      new Codec<>(
          (key, out) -> out.signed(key.major()).signed(key.minor()),
          in -> new OrderKey(in.signed(), in.signed()));
  static final Codec<BlockInfo> BLOCK =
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
  static final Codec<Seal> CODEC = CaptureLayout.versioned(new Codec<>(Seal::write, Seal::read));

  private void write(ByteWriter out) {
    out.value(totals, Note.CODEC).list(blocks, BLOCK).varint(sessions.length);
    long last = 0;
    for (long session : sessions) {
      out.varint(session - last);
      last = session;
    }
    out.list(changes, ChangeBlock.CODEC);
  }

  private static Seal read(ByteReader in) {
    Note totals = in.value(Note.CODEC);
    List<BlockInfo> blocks = in.list(BLOCK);
    long[] sessions = new long[in.count()];
    long last = 0;
    for (int i = 0; i < sessions.length; i++) {
      last += in.varint();
      sessions[i] = last;
    }
    return new Seal(
        totals, blocks, sessions, in.hasMore() ? in.list(ChangeBlock.CODEC) : List.of());
  }
}
