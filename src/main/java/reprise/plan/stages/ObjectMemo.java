package reprise.plan.stages;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import reprise.plan.format.Step;
import reprise.plan.objects.ObjectMap;

/**
 * The memo table that never makes an object-transitive edge. An object's accesses fall into
 * <em>phases</em>: one exclusive access, or a run of accesses in the same shared mode. Each member
 * of a phase follows the members of the phase before, so only those two phases are kept.
 *
 * <p>Between two shared phases that would be all pairs. Unless the first has only a few sessions, a
 * join node stands between them: it follows the first phase, and the second follows it.
 */
final class ObjectMemo {
  /**
   * Phases are numbered from 1, or from 2 if the first is exclusive. A phase from this number on
   * follows one that began after the scan did, so earlier chunks cannot change its edges.
   */
  static final int FIRST_SETTLED_PHASE = 3;

  /** A join costs replay a hop, so up to this many sessions are followed directly. */
  private static final int MAX_WITHOUT_JOIN = 3;

  private static final int NONE = 0;

  // An object's fields, in `objects`.
  private static final int PHASE_AND_MODE = 0;
  private static final int CURRENT = 1;
  private static final int PREVIOUS = 2;
  private static final int ROOM = 3;
  private static final int FIELDS = 4;

  // A member's fields, in `members`. Lists run from the newest member to the oldest.
  private static final int SESSION = 0;
  private static final int POSITION = 1;
  private static final int NEXT = 2;
  private static final int MEMBER_FIELDS = 3;

  /** Members that a phase may gain before each session's older ones are dropped. */
  private static final int FIRST_ROOM = 64;

  private final EdgeSink edges;
  private final long firstJoin;
  private final Long2IntOpenHashMap slots = new Long2IntOpenHashMap();
  private int[] objects = new int[FIELDS];
  private long[] members = new long[MEMBER_FIELDS];
  private int objectsEnd = FIELDS;
  private int membersEnd = MEMBER_FIELDS;
  private int free = NONE;

  /**
   * A join that would come before {@code firstJoin} is put off to its phase's first member there.
   */
  ObjectMemo(EdgeSink edges, long firstJoin) {
    this.edges = edges;
    this.firstJoin = firstJoin;
  }

  /** Forgets every object, and keeps the memory. */
  void clear() {
    slots.clear();
    Arrays.fill(objects, 0, objectsEnd, 0);
    objectsEnd = FIELDS;
    membersEnd = MEMBER_FIELDS;
    free = NONE;
  }

  /** The object's place in this memo. */
  int slot(long access) {
    int slot = slots.putIfAbsent(ObjectMap.object(access), objectsEnd);
    if (slot != NONE) {
      return slot;
    }
    objectsEnd += FIELDS;
    objects = IntArrays.grow(objects, objectsEnd);
    return objectsEnd - FIELDS;
  }

  /** Above every slot so far. */
  int slotLimit() {
    return objectsEnd;
  }

  /** The number of the object's current phase, or 0 if it has none. */
  int phase(int slot) {
    return objects[slot + PHASE_AND_MODE] >> ObjectMap.MODE_BITS;
  }

  boolean isExclusive(int slot) {
    return mode(slot) == ObjectMap.EXCLUSIVE;
  }

  /** The number of the phase that this access belongs to, if it comes next. */
  int phaseOf(int slot, long access) {
    int mode = ObjectMap.mode(access);
    if (mode != ObjectMap.EXCLUSIVE) {
      return phase(slot) + (mode == mode(slot) ? 0 : 1);
    }
    return Math.max(phase(slot), 1) + 1;
  }

  /**
   * Adds an access.
   *
   * @param phase the current phase's number, or a higher one to begin a phase
   * @param position what later phases follow: a request, or its snapshot node
   * @param withEdges false if its edges are made elsewhere
   */
  void add(int slot, int phase, long access, long session, long position, boolean withEdges) {
    if (phase != phase(slot)) {
      begin(slot, phase, access, Step.stepOf(position), withEdges);
    } else if (firstJoin > 0 && isLong(objects[slot + PREVIOUS])) {
      objects[slot + PREVIOUS] =
          join(objects[slot + PREVIOUS], access, Step.stepOf(position), withEdges);
    }
    if (withEdges) {
      follow(objects[slot + PREVIOUS], session, Step.stepOf(position));
    }
    if (isExclusive(slot)) {
      release(objects[slot + PREVIOUS]);
      objects[slot + PREVIOUS] = NONE;
    }
    objects[slot + CURRENT] = member(session, position, objects[slot + CURRENT]);
    if (--objects[slot + ROOM] == 0) {
      objects[slot + ROOM] = Math.max(FIRST_ROOM, keepLatest(objects[slot + CURRENT]));
    }
  }

  private int mode(int slot) {
    return objects[slot + PHASE_AND_MODE] & ObjectMap.EXCLUSIVE;
  }

  private void begin(int slot, int phase, long access, long position, boolean withEdges) {
    int mode = ObjectMap.mode(access);
    int ended = objects[slot + CURRENT];
    release(objects[slot + PREVIOUS]);
    boolean bothShared = ended != NONE && mode != ObjectMap.EXCLUSIVE && !isExclusive(slot);
    if (bothShared && keepLatest(ended) > MAX_WITHOUT_JOIN) {
      ended = join(ended, access, position, withEdges);
    }
    objects[slot + PHASE_AND_MODE] = phase << ObjectMap.MODE_BITS | mode;
    objects[slot + PREVIOUS] = ended;
    objects[slot + CURRENT] = NONE;
    objects[slot + ROOM] = FIRST_ROOM;
  }

  /** Returns the list that stands for this one from now on. */
  private int join(int list, long access, long position, boolean withEdges) {
    if (position < firstJoin) {
      return list;
    }
    long chain = ~ObjectMap.object(access);
    if (withEdges) {
      follow(list, chain, position);
    }
    release(list);
    return member(chain, position, NONE);
  }

  private boolean isLong(int list) {
    int length = 0;
    for (int member = list; member != NONE && length <= MAX_WITHOUT_JOIN; member = next(member)) {
      length++;
    }
    return length > MAX_WITHOUT_JOIN;
  }

  private void follow(int list, long session, long position) {
    for (int member = list; member != NONE; member = next(member)) {
      if (members[member + SESSION] != session) {
        edges.edge(session, position, members[member + SESSION], members[member + POSITION]);
      }
    }
  }

  /** Leaves each session's latest member in a list that is not empty, and counts them. */
  private int keepLatest(int list) {
    var sessions = new LongOpenHashSet();
    sessions.add(members[list + SESSION]);
    for (int kept = list, member = next(list); member != NONE; member = next(kept)) {
      if (sessions.add(members[member + SESSION])) {
        kept = member;
      } else {
        members[kept + NEXT] = next(member);
        members[member + NEXT] = free;
        free = member;
      }
    }
    return sessions.size();
  }

  private int member(long session, long position, int next) {
    int member = free;
    if (member != NONE) {
      free = next(member);
    } else {
      member = membersEnd;
      membersEnd += MEMBER_FIELDS;
      members = LongArrays.grow(members, membersEnd);
    }
    members[member + SESSION] = session;
    members[member + POSITION] = position;
    members[member + NEXT] = next;
    return member;
  }

  private void release(int list) {
    if (list != NONE) {
      int last = list;
      while (next(last) != NONE) {
        last = next(last);
      }
      members[last + NEXT] = free;
      free = list;
    }
  }

  private int next(int member) {
    return (int) members[member + NEXT];
  }
}
