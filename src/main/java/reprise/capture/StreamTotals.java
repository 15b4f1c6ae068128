package reprise.capture;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import reprise.capture.block.Block;

/** A stream's blocks so far, and what they add up to. */
final class StreamTotals {
  final List<BlockInfo> blocks = new ArrayList<>();

  private final LongSet sessions = new LongOpenHashSet();
  private long requests;
  private long commits;
  private long bytes;
  private long rowBytes;

  void add(String key, Batch.Encoded encoded) {
    Block block = encoded.block();
    blocks.add(BlockInfo.of(key, block));
    requests += encoded.requests();
    commits += encoded.commits();
    sessions.addAll(encoded.sessions());
    bytes += block.bytes().length;
    rowBytes += block.sampleBytes();
  }

  Note note(long changeBytes, Instant until, List<Gap> gaps) {
    return new Note(requests, commits, sessions.size(), bytes + changeBytes, rowBytes, until, gaps);
  }

  byte[] seal(Note note, List<ChangeBlock> changes) {
    return Seal.CODEC.encode(
        new Seal(note, blocks, sessions.longStream().sorted().toArray(), changes));
  }
}
