package reprise.postgres.proxy;

import java.time.Duration;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.postgres.raw.Hints;
import reprise.runtime.Method;

/** What the commands ask of a gateway. */
public final class Control {
  /** How long a gateway holds new transactions back, at most, for one try at starting. */
  public static final Duration HOLD_LIMIT = Duration.ofSeconds(1);

  /** How a hold's failure ends when it is worth trying again. */
  public static final String BLOCKED = "is in a transaction that does not end";

  /**
   * Holds new transactions back for a start into the given vault folder. Answers with the gateway's
   * incarnation once none is open, or fails and names one.
   */
  public static final Method<String, String> HOLD =
      Method.of("postgres.hold", Codec.STRING, Codec.STRING);

  /** Ends the hold and records from there on. Fails if the hold has run out. */
  public static final Method<Start, Done> RECORD =
      Method.of("postgres.record", Codec.json(Start.class));

  /** Ends the recording into the folder. Answers with the incarnation, once it has sealed. */
  public static final Method<String, String> STOP =
      Method.of("postgres.stop", Codec.STRING, Codec.STRING);

  /** Ends a hold or recording for the folder, and keeps nothing. */
  public static final Method<String, Done> ABANDON = Method.of("postgres.abandon", Codec.STRING);

  /** {@code clock} is a reading of the server's, from before this was sent. */
  public record Start(String folder, long clock, Hints hints) {}

  private Control() {}

  /** The vault folder of a capture's raw streams. */
  public static String rawFolder(String folder) {
    return folder + "/raw";
  }
}
