package reprise.capture.block;

import reprise.model.Request;

/** A request's small fields in one byte, as blocks and plan pages store them. */
public final class Flags {
  private static final Request.Kind[] KINDS = Request.Kind.values();
  private static final Request.Check[] CHECKS = Request.Check.values();
  private static final int OPENS = 1 << 3;
  private static final int CLOSES = 1 << 4;
  private static final int CHECK_SHIFT = 5;
  private static final int HAS_DIGEST = 1 << 7;

  private Flags() {}

  public static int of(
      Request.Kind kind, boolean opens, boolean closes, Request.Check check, long digest) {
    return kind.ordinal()
        | (opens ? OPENS : 0)
        | (closes ? CLOSES : 0)
        | check.ordinal() << CHECK_SHIFT
        | (digest != 0 ? HAS_DIGEST : 0);
  }

  public static Request.Kind kind(int flags) {
    return KINDS[flags & 7];
  }

  public static boolean opens(int flags) {
    return (flags & OPENS) != 0;
  }

  public static boolean closes(int flags) {
    return (flags & CLOSES) != 0;
  }

  public static Request.Check check(int flags) {
    return CHECKS[flags >> CHECK_SHIFT & 3];
  }

  /** A digest of zero, which every result without rows has, is not stored. */
  public static boolean hasDigest(int flags) {
    return (flags & HAS_DIGEST) != 0;
  }
}
