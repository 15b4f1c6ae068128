package reprise.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;

/** Random interleaved transactions over a few rows, stamped by the footprint rule. */
final class RandomHistory {
  static final String TABLE = "t";
  private static final Call CALL = new Call(Statement.plain("SELECT 1"), List.of(), new byte[0]);

  private final RandomGenerator random;
  private final int rows;
  private final List<Request> requests = new ArrayList<>();

  /** Each open transaction's remaining statements, and the rows that it will write. */
  private final Map<Long, Open> open = new TreeMap<>();

  private record Open(int[] statementsLeft, List<Touch> writes) {}

  private RandomHistory(RandomGenerator random) {
    this.random = random;
    rows = 1 + random.nextInt(300);
  }

  /**
   * A request a millisecond. The one at index i has ID i + 1, which is also its digest. A third of
   * the reads have a snapshot node.
   */
  static List<Request> of(RandomGenerator random, int sessions, int length) {
    var history = new RandomHistory(random);
    while (history.requests.size() < length) {
      history.step(random.nextInt(sessions));
    }
    while (!history.open.isEmpty()) {
      history.step(history.open.keySet().iterator().next());
    }
    return history.requests;
  }

  static Outcome outcome(long digest) {
    return new Outcome("", 1, digest, new byte[0], 100);
  }

  private void step(long session) {
    Open transaction = open.get(session);
    if (transaction == null) {
      begin(session);
    } else if (transaction.statementsLeft[0]-- > 0) {
      add(session, Request.Kind.WRITE, false, false, List.of());
    } else {
      open.remove(session);
      add(session, Request.Kind.COMMIT, false, true, transaction.writes);
    }
  }

  private void begin(long session) {
    Touch read =
        random.nextInt(30) == 0
            ? Touch.wholeTable(Touch.Mode.READ, TABLE)
            : Touch.row(Touch.Mode.READ, TABLE, random.nextInt(rows));
    if (random.nextBoolean()) {
      add(session, Request.Kind.READ, true, true, List.of(read));
      return;
    }
    Touch write = Touch.row(Touch.Mode.WRITE, TABLE, random.nextInt(rows));
    open.put(
        session,
        new Open(new int[] {random.nextInt(random.nextInt(50) == 0 ? 200 : 4)}, List.of(write)));
    add(session, Request.Kind.READ, true, false, List.of(read, write.asRead()));
  }

  private void add(
      long session, Request.Kind kind, boolean opens, boolean closes, List<Touch> touches) {
    long id = requests.size() + 1L;
    var key = new OrderKey(id, kind == Request.Kind.COMMIT ? 0 : 1);
    requests.add(
        new Request(
            key,
            session,
            kind,
            opens,
            closes,
            id * 1000,
            CALL,
            touches,
            List.of(),
            outcome(id),
            Request.Check.EXACT,
            kind == Request.Kind.READ && id % 3 == 0));
  }
}
