package reprise.postgres.raw;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.gateway.Seat;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.pgwire.Startup;
import reprise.runtime.Address;
import reprise.runtime.Method;

/** What the commands ask of a gateway. */
public final class GatewayControl {
  /** How long a gateway holds new transactions back, at most, for one try at starting. */
  public static final Duration HOLD_LIMIT = Duration.ofMillis(900);

  /** The rest of a hold is kept for the snapshot, and for telling every gateway to record. */
  public static final Duration DRAIN_LIMIT = Duration.ofMillis(750);

  /** A transaction of this age is likely to end soon. */
  public static final Duration YOUNG = Duration.ofMillis(100);

  public static final String SET_BACK =
      "the server's clock was set back, which hides the order of requests";

  public static final String BLOCKED = "is in a transaction that does not end";
  public static final String LAPSED =
      "the snapshot took longer than a gateway may hold its clients back";

  /**
   * Readies a gateway for a start, which must follow. It asks its sessions for their state, one
   * after another, so that they need not all be asked at once after the hold.
   */
  public static final Method<Survey, Done> SURVEY =
      Method.of("postgres.survey", Codec.json(Survey.class));

  /** Answers with how many sessions the survey has yet to reach. */
  public static final Method<Done, Long> UNSURVEYED =
      Method.of("postgres.unsurveyed", Codec.DONE, Codec.LONG);

  /** Answers with each worker's oldest open transaction of each kind. It holds nobody back. */
  public static final Method<Done, Oldest> OLDEST =
      Method.of("postgres.oldest", Codec.DONE, Codec.json(Oldest.class));

  /**
   * Records each transaction that begins from now on, ahead of the capture's first snapshot. Those
   * may then stay open through the hold.
   */
  public static final Method<Start, Done> RECORD_EARLY =
      Method.of("postgres.record-early", Codec.json(Start.class));

  /**
   * Holds new transactions back for a start into the given vault folder. Answers with the name of
   * the gateway's stream once all have ended but the long ones that it records, or fails and names
   * one.
   */
  public static final Method<String, String> HOLD =
      Method.of("postgres.hold", Codec.STRING, Codec.STRING);

  /** Fails if the hold for the folder has run out. */
  public static final Method<String, Done> REQUIRE_HOLD =
      Method.of("postgres.require-hold", Codec.STRING);

  /** Ends the hold for the folder. An early recording goes on. */
  public static final Method<String, Done> RELEASE = Method.of("postgres.release", Codec.STRING);

  /**
   * Ends the hold and records from there on. Fails if the hold has run out, unless the gateway
   * records early, and so has missed nothing.
   */
  public static final Method<Start, Done> RECORD =
      Method.of("postgres.record", Codec.json(Start.class));

  /** The least that the server's clock can read from now on, or 0 if it has not recorded there. */
  public static final Method<Ago, Long> EARLIEST =
      Method.of("postgres.earliest", Codec.json(Ago.class), Codec.LONG);

  /**
   * Makes all that has been recorded into a folder durable. It first waits a moment for the
   * transactions that began before a time. Refused unless it records there.
   */
  public static final Method<Flush, Flushed> FLUSH =
      Method.of("postgres.flush", Codec.json(Flush.class), Codec.json(Flushed.class));

  /** Idle transactions that began before {@code readersBefore} and have only read are set aside. */
  public record Flush(String folder, long time, long readersBefore) {}

  /**
   * @param blocks how many the stream has so far
   * @param horizon each transaction that began before it is in those, or a reader's first part is
   * @param whole false if the stream has a gap
   */
  public record Flushed(String stream, int blocks, long horizon, boolean whole) {}

  /**
   * Answers with its stream's name if it has kept all these passwords out of that since it began,
   * and else with nothing.
   */
  public static final Method<Secrets, String> CENSORS =
      Method.of("postgres.censors", Codec.json(Secrets.class), Codec.STRING);

  public record Secrets(String folder, Set<String> passwords) {}

  /** Ends the recording into the folder. Answers with the stream's name, once it has sealed. */
  public static final Method<String, String> STOP =
      Method.of("postgres.stop", Codec.STRING, Codec.STRING);

  /** Answers with the folder that is being recorded into, or with nothing. */
  public static final Method<Done, String> FOLDER =
      Method.of("postgres.folder", Codec.DONE, Codec.STRING);

  /** Ends a hold or recording for the folder, and keeps nothing. */
  public static final Method<String, Done> ABANDON = Method.of("postgres.abandon", Codec.STRING);

  /** From another gateway: passes a cancel on if its session is here, and answers whether it is. */
  public static final Method<Startup.Cancel, Boolean> CANCEL =
      Method.of("postgres.cancel", Codec.json(Startup.Cancel.class), Codec.json(Boolean.class));

  /** From another gateway: a client is about to bring code that deallocates. */
  public static final Method<Done, Done> DEALLOCATES =
      Method.of("postgres.deallocates", Codec.DONE);

  /** From another gateway: what its clients' schema changes are about to bring, or have. */
  public static final Method<Hazards.Quoting.Pieces, Done> QUOTING =
      Method.of("postgres.quoting", Codec.json(Hazards.Quoting.Pieces.class));

  /** From another gateway: the names in a client's command that defines code. */
  public static final Method<Redefined, Done> REDEFINED =
      Method.of("postgres.redefined", Codec.json(Redefined.class));

  public record Redefined(String folder, Set<String> names) {}

  /** From another gateway: a client is about to make probing unsafe, for this cause. */
  public static final Method<String, Done> VETO = Method.of("postgres.veto", Codec.STRING);

  /** From another gateway: probing harms production, for this cause, and must pause. */
  public static final Method<String, Done> BRAKE = Method.of("postgres.brake", Codec.STRING);

  /**
   * From another gateway: a client is about to make these names lead to passwords, or to set some.
   */
  public static final Method<Exposed, Done> EXPOSED =
      Method.of("postgres.exposed", Codec.json(Exposed.class));

  public record Exposed(Map<String, Exposure> names, Set<String> passwords) {}

  /** From a gateway that wants to join a recording, and is a peer from now on. */
  public static final Method<Newcomer, Survey> BRIEF =
      Method.of("postgres.brief", Codec.json(Newcomer.class), Codec.json(Survey.class));

  public record Newcomer(String folder, Address control) {}

  /**
   * From such a gateway: answers with all that has been announced in the recording into the folder.
   */
  public static final Method<String, News> NEWS =
      Method.of("postgres.news", Codec.STRING, Codec.json(News.class));

  /** {@code clock} is no later than the server's. */
  public record News(
      long clock,
      boolean deallocates,
      @Nullable String veto,
      Exposed exposed,
      Hazards.Quoting.Pieces quoting,
      Set<String> redefined) {}

  /** From another gateway: what its clients have drawn lately. */
  public static final Method<Drawn, Done> DRAWN =
      Method.of("postgres.drawn", Codec.json(Drawn.class));

  /** {@code values} are by their sequence's OID. */
  public record Drawn(String folder, Map<Long, Long> values) {}

  /** From another gateway, behind a pooler: where its sessions have run lately. */
  public static final Method<Visits, Done> VISITS =
      Method.of("postgres.visits", Codec.json(Visits.class));

  /** {@code times} are by server process. */
  public record Visits(String folder, Map<Long, Long> times) {}

  /**
   * @param rehearsal like the start that will follow
   * @param seat the gateway's in that capture. Its own cluster.toml may be older than the others'.
   * @param rowChanges whether they are known to be recorded
   */
  public record Survey(
      Hints hints,
      Hazards hazards,
      Start rehearsal,
      Seat seat,
      boolean rowChanges,
      long mostAddedMicros) {
    public Survey(Hints hints, Hazards hazards, Start rehearsal) {
      this(hints, hazards, rehearsal, new Seat(0), false, CaptureSource.MOST_ADDED_MILLIS * 1000L);
    }

    public Survey withRowChanges(boolean recorded) {
      return new Survey(hints, hazards, rehearsal, seat, recorded, mostAddedMicros);
    }

    public Survey addingAtMost(Duration latency) {
      return new Survey(
          hints, hazards, rehearsal, seat, rowChanges, latency.dividedBy(Duration.ofNanos(1000)));
    }

    public Survey forSeat(int number) {
      return new Survey(hints, hazards, rehearsal, new Seat(number), rowChanges, mostAddedMicros);
    }
  }

  /**
   * @param clock a reading of the server's, from before this was sent
   * @param advisoryLockers the server processes that held advisory locks during the hold
   */
  public record Start(String folder, long clock, Set<Integer> advisoryLockers) {}

  /** Jumps that a gateway has seen in the last {@code nanos} are left out of its answer. */
  public record Ago(String folder, long nanos) {}

  /** What an open transaction means for a start. */
  public enum Kind {
    UNRECORDED,
    /** It is recorded early, and has written or is writing. */
    WRITING,
    READING
  }

  /** A transaction's session, and its age. */
  public record Open(String session, long millis, Kind kind) {}

  public record Oldest(List<Open> transactions) {}

  private GatewayControl() {}

  /** The vault folder of a capture's raw streams. */
  public static String rawFolder(String folder) {
    return folder + "/raw";
  }
}
