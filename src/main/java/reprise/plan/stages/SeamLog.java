package reprise.plan.stages;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import reprise.model.ByteWriter;
import reprise.plan.objects.ObjectMap;

/**
 * Picks from a chunk's accesses those that the seams need. An object's <em>head</em>, its phases
 * before the first settled one, still needs edges. Its <em>tail</em>, the last phase and the one
 * that this follows, is the state that later chunks start from. All between is left out.
 *
 * <p>An exported access is the step in ID with its kind, and the step in session. Then comes the
 * access itself if its object is new, or else a {@link #reference} to that object.
 */
final class SeamLog {
  /** Bits of an exported access. A tail's phases are marked, as they may not follow the head's. */
  static final int HEAD = 1;

  static final int BEGINS_PHASE = 2;
  static final int NEW_OBJECT = 4;
  static final int BY_SNAPSHOT = 8;
  static final int KIND_BITS = 4;

  /** Past this many exports of one object, only each session's first and last in a phase go. */
  private static final int BUSY = 100;

  private static final byte LEFT_OUT = -1;

  private final LongArrayList sessions;
  private final int firstSettledPhase;
  private final boolean lastChunk;
  private final ByteWriter out = new ByteWriter();

  /** For each access of the group: its slot in the memo, its phase and whether it began that. */
  private final LongArrayList places = new LongArrayList();

  private byte[] kinds = {};

  /** By slot: first the object's count of exports, and then its number in the run, from 1. */
  private int[] ofObject = {};

  SeamLog(LongArrayList sessions, int firstSettledPhase, boolean lastChunk) {
    this.sessions = sessions;
    this.firstSettledPhase = firstSettledPhase;
    this.lastChunk = lastChunk;
  }

  /** Stands for an access to an object that the run has named before. They are numbered from 0. */
  private static long reference(int number, int mode) {
    return (long) number << ObjectMap.MODE_BITS | mode;
  }

  static int numberIn(long reference) {
    return (int) (reference >>> ObjectMap.MODE_BITS);
  }

  static int modeIn(long reference) {
    return (int) reference & ((1 << ObjectMap.MODE_BITS) - 1);
  }

  /** Notes where the group's next access went. */
  void access(int slot, int phase, boolean beginsPhase) {
    places.add((long) slot << 32 | phase << 1 | (beginsPhase ? 1 : 0));
  }

  /** Ends a group, which the memo has scanned, and adds its exports as a {@link SortedRuns run}. */
  void export(Accesses group, ObjectMemo memo, ByteWriter part) {
    kinds = ByteArrays.grow(kinds, group.size(), 0);
    ofObject = IntArrays.grow(ofObject, memo.slotLimit(), 0);
    choose(group, memo);
    Arrays.fill(ofObject, 0, memo.slotLimit(), 0);
    write(group);
    Arrays.fill(ofObject, 0, memo.slotLimit(), 0);
    places.clear();
    SortedRuns.write(out, part);
  }

  private void write(Accesses group) {
    out.truncate(0);
    int objects = 0;
    int lastOffset = 0;
    long lastSession = 0;
    for (int i = 0; i < group.size(); i++) {
      if (kinds[i] != LEFT_OUT) {
        int slot = (int) (places.getLong(i) >>> 32);
        long session = sessions.getLong(group.sessionNumber(i));
        boolean isNew = ofObject[slot] == 0;
        long step = (long) group.offset(i) - lastOffset;
        out.varint(
                step << KIND_BITS
                    | kinds[i]
                    | (isNew ? NEW_OBJECT : 0)
                    | (group.isBySnapshot(i) ? BY_SNAPSHOT : 0))
            .signed(session - lastSession);
        if (isNew) {
          ofObject[slot] = ++objects;
          out.int64(group.access(i));
        } else {
          out.varint(reference(ofObject[slot] - 1, ObjectMap.mode(group.access(i))));
        }
        lastOffset = group.offset(i);
        lastSession = session;
      }
    }
  }

  private void choose(Accesses group, ObjectMemo memo) {
    var latest = new Long2IntOpenHashMap();
    for (int i = 0; i < group.size(); i++) {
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
      if (ofObject[slot] < BUSY) {
        ofObject[slot]++;
        continue;
      }
      // The map holds -1 for a session's first access, and otherwise the latest one's index + 1.
      long key = (long) slot << 33 | (long) which << 31 | group.sessionNumber(i);
      int before = latest.putIfAbsent(key, -1);
      if (before != 0) {
        latest.put(key, i + 1);
      }
      if (before > 0) {
        kinds[before - 1] = LEFT_OUT;
      }
    }
  }
}
