package reprise.plan.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import reprise.model.Call;
import reprise.model.Hashes;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;

/** Seeded random captures, in key order, so that a request's ID is its index plus one. */
public final class Histories {
  public enum Style {
    /** Plain objects: rows that are read or committed. */
    PLAIN,
    /** Also ranges, scans, schema changes and amendments, of one table or of all. */
    EVERY_MODE,
    /** Also amendments of ranges. */
    AMENDED_RANGES
  }

  private final Random random;
  private final Style style;
  private final int tables;
  private final int rows;
  private final double hotShare;

  /** How often each unusual kind of touch comes. Many are 0, as in real captures. */
  private final double[] rates = new double[8];

  private Histories(long seed, Style style) {
    random = new Random(seed * 7919);
    this.style = style;
    tables = 1 + random.nextInt(3);
    rows = pick(2, 10, 80, 2000);
    hotShare = pick(0, 3, 9) / 10.0;
    Arrays.setAll(rates, _ -> pick(0, 0, 0, 1, 5, 30) / 100.0);
  }

  public static List<Request> of(long seed, Style style, int size) {
    return new Histories(seed, style).generate(size);
  }

  public static Request request(
      long id, long session, boolean opens, boolean closes, List<Touch> stamp, List<Touch> reads) {
    boolean commits = stamp.stream().anyMatch(touch -> touch.mode() != Touch.Mode.READ);
    byte[] argument = Long.toString(id).getBytes(UTF_8);
    return new Request(
        new OrderKey(id / 5, id % 5),
        session,
        commits ? Request.Kind.COMMIT : Request.Kind.READ,
        opens,
        closes,
        40 * id,
        new Call(Statement.plain("SELECT " + id % 11), List.of(argument), new byte[0]),
        stamp,
        reads,
        new Outcome("", id % 3, (id % 2) * Hashes.of(id, 0), argument, id % 100),
        Request.Check.EXACT);
  }

  private List<Request> generate(int size) {
    var sessions = new long[pick(1, 2, 5, 12, 60)];
    Arrays.setAll(sessions, i -> i);
    var footprints = new HashMap<Long, List<Touch>>();
    double commitShare = pick(1, 10, 40, 95) / 100.0;
    double churn = pick(0, 0, 20) / 100.0;
    var history = new ArrayList<Request>();
    for (long id = 1; id <= size; id++) {
      int seat = random.nextInt(sessions.length);
      long session = sessions[seat];
      List<Touch> footprint = footprints.get(session);
      boolean opens = footprint == null;
      boolean commits = random.nextDouble() < commitShare;
      boolean closes = commits || random.nextInt(3) == 0;
      List<Touch> stamp = new ArrayList<>();
      if (opens) {
        footprint = Stream.generate(this::read).limit(random.nextInt(4)).toList();
        footprints.put(session, footprint);
        stamp.addAll(footprint);
      }
      if (commits) {
        Stream.generate(this::change).limit(1 + random.nextInt(3)).forEach(stamp::add);
      }
      List<Touch> reads =
          commits ? List.of() : footprint.stream().filter(_ -> random.nextBoolean()).toList();
      history.add(request(id, session, opens, closes, stamp, reads));
      if (closes) {
        footprints.remove(session);
        sessions[seat] = random.nextDouble() < churn ? 1000 + id : session;
      }
    }
    return history;
  }

  private Touch read() {
    long row = row();
    if (unusual(0)) {
      return new Touch(Touch.Mode.READ, table(), row, row + random.nextInt(32));
    } else if (unusual(1)) {
      long width = pick(32, 64, 700, 5000);
      return random.nextInt(8) == 0
          ? new Touch(Touch.Mode.READ, table(), row, Long.MAX_VALUE)
          : new Touch(Touch.Mode.READ, table(), row - width, row);
    } else if (unusual(2)) {
      return Touch.wholeTable(Touch.Mode.READ, table());
    }
    return unusual(3)
        ? Touch.wholeTable(Touch.Mode.READ, Touch.EVERY_TABLE)
        : Touch.row(Touch.Mode.READ, table(), row);
  }

  private Touch change() {
    for (int kind = 4; kind < 8; kind++) {
      if (unusual(kind)) {
        return Touch.wholeTable(
            kind % 2 == 0 ? Touch.Mode.WRITE : Touch.Mode.AMEND,
            kind < 6 ? table() : Touch.EVERY_TABLE);
      }
    }
    if (style == Style.AMENDED_RANGES && random.nextInt(3) == 0) {
      long row = row();
      return new Touch(Touch.Mode.AMEND, table(), row - pick(0, 5, 31, 32, 64, 700, 5000), row);
    }
    return Touch.row(Touch.Mode.WRITE, table(), row());
  }

  private boolean unusual(int kind) {
    return style != Style.PLAIN && random.nextDouble() < rates[kind];
  }

  private String table() {
    return "t" + random.nextInt(tables);
  }

  private long row() {
    return random.nextDouble() < hotShare ? 0 : random.nextInt(rows) - rows / 2;
  }

  private int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
