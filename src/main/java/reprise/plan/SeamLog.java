package reprise.plan;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import reprise.model.ByteWriter;

/**
 * A chunk's accesses, from which it picks those that the seams need. An object's <em>head</em>, its
 * phases before the first settled one, still needs edges. Its <em>tail</em>, the last phase and the
 * one that this follows, is the state that later chunks start from. All between is left out.
 */
final class SeamLog {
  /** Bits of an exported access. A tail's phases are marked, as they may not follow the head's. */
  static final int HEAD = 1;

  static final int BEGINS_PHASE = 2;
  static final int KIND_BITS = 2;

  /** Past this many exports of one object, only each session's first and last in a phase go. */
  private static final int BUSY = 100;

  private static final byte LEFT_OUT = -1;

  private final Job job;
  private final long firstId;
  private final boolean lastChunk;
  private final int firstSettledPhase;
  private final long[] sessions;
  private final int[] sessionNumbers;

  /** Where each request's accesses end. */
  private final int[] ends;

  private final LongArrayList accesses;

  /** For each access: its slot in the memo, its phase and whether it began the phase. */
  private final LongArrayList places;

  private int requests;

  SeamLog(Job job, int chunk, int firstSettledPhase) {
    this.job = job;
    this.firstSettledPhase = firstSettledPhase;
    firstId = job.chunks().first(chunk);
    lastChunk = chunk == job.chunks().count() - 1;
    int size = job.chunks().size(chunk);
    sessions = new long[size];
    sessionNumbers = new int[size];
    ends = new int[size];
    accesses = new LongArrayList(2 * size);
    places = new LongArrayList(2 * size);
  }

  void request(long session, int sessionNumber) {
    sessions[requests] = session;
    sessionNumbers[requests] = sessionNumber;
    ends[requests++] = accesses.size();
  }

  void access(long access, int slot, int phase, boolean beginsPhase) {
    accesses.add(access);
    places.add((long) slot << 32 | phase << 1 | (beginsPhase ? 1 : 0));
    ends[requests - 1]++;
  }

  /** For each part, in ID order: the step in ID with the kind, the session and the access. */
  ByteWriter[] export(ObjectMemo memo) {
    byte[] kinds = choose(memo);
    var parts = new ByteWriter[job.parts()];
    Arrays.setAll(parts, _ -> new ByteWriter(kinds.length * 10 / parts.length));
    var lastIds = new long[parts.length];
    var lastSessions = new long[parts.length];
    for (int request = 0, i = 0; request < requests; request++) {
      for (; i < ends[request]; i++) {
        if (kinds[i] != LEFT_OUT) {
          int part = job.partOfObject(accesses.getLong(i));
          parts[part]
              .varint((firstId + request - lastIds[part]) << KIND_BITS | kinds[i])
              .signed(sessions[request] - lastSessions[part])
              .int64(accesses.getLong(i));
          lastIds[part] = firstId + request;
          lastSessions[part] = sessions[request];
        }
      }
    }
    return parts;
  }

  private byte[] choose(ObjectMemo memo) {
    var kinds = new byte[accesses.size()];
    var exports = new byte[memo.slotLimit()];
    var latest = new Long2IntOpenHashMap();
    for (int request = 0, i = 0; request < requests; request++) {
      for (; i < ends[request]; i++) {
        long place = places.getLong(i);
        int slot = (int) (place >>> 32);
        int phase = (int) place >>> 1;
        int which;
        if (phase < firstSettledPhase) {
          kinds[i] = HEAD;
          which = phase & 1;
        } else if (!lastChunk && phase >= memo.phase(slot) - (memo.isExclusive(slot) ? 0 : 1)) {
          kinds[i] = (byte) ((place & 1) != 0 ? BEGINS_PHASE : 0);
          which = 2 + (phase & 1);
        } else {
          kinds[i] = LEFT_OUT;
          continue;
        }
        if (exports[slot] < BUSY) {
          exports[slot]++;
          continue;
        }
        // The map holds -1 for a session's first access, and otherwise the latest one's index + 1.
        long key = (long) slot << 33 | (long) which << 31 | sessionNumbers[request];
        int before = latest.putIfAbsent(key, -1);
        if (before != 0) {
          latest.put(key, i + 1);
        }
        if (before > 0) {
          kinds[before - 1] = LEFT_OUT;
        }
      }
    }
    return kinds;
  }
}
