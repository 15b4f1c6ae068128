package reprise.capture.block;

import reprise.model.Request;

/** A request's small fields in one byte, as blocks and plan pages store them. */
public final class Flags {
  private static final Request.Kind[] KINDS = Request.Kind.values();
  private static final Request.Check[] CHECKS = Request.Check.values();
  private static final int KIND = 7;

  /** In place of a kind: a read that has a snapshot node. */
  private static final int SPLIT_READ = 7;

  private static final int OPENS = 1 << 3;
  private static final int CLOSES = 1 << 4;
  private static final int CHECK_SHIFT = 5;
  private static final int HAS_DIGEST = 1 << 7;

  private Flags() {}

  public static int of(Request request) {
    return (request.snapshotNode() ? SPLIT_READ : request.kind().ordinal())
        | (request.opens() ? OPENS : 0)
        | (request.closes() ? CLOSES : 0)
        | request.check().ordinal() << CHECK_SHIFT
        | (request.outcome().digest() != 0 ? HAS_DIGEST : 0);
  }

  public static Request.Kind kind(int flags) {
    return snapshotNode(flags) ? Request.Kind.READ : KINDS[flags & KIND];
  }

  public static boolean snapshotNode(int flags) {
    return (flags & KIND) == SPLIT_READ;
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
