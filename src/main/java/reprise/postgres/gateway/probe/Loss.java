package reprise.postgres.gateway.probe;

import reprise.capture.Uncertainty.Cause;

/** Why requests go unrecorded. {@code cause} is for people only. */
public record Loss(Cause code, String cause) {
  public static final Loss AFTER_DROP =
      new Loss(Cause.OVERFLOW, "sessions waited to be recorded again after requests were dropped");

  public static final Loss BEFORE_JOINING =
      new Loss(Cause.LATE_GATEWAY, "the gateway served before it had joined the capture");

  static Loss sparing(String cause) {
    return new Loss(Cause.OVERFLOW, cause + ", and probing stopped to spare the server");
  }

  public static Loss unrecordable(String cause) {
    return new Loss(Cause.UNRECORDABLE, cause);
  }
}
