package reprise.store.kv;

import reprise.model.Failure;

/** The failure of a call under a snapshot that the store has given up. */
public final class SnapshotTooOld {
  private static final String MESSAGE =
      "snapshot too old: the store no longer keeps the rows that it saw. Too much was written"
          + " since for the store nodes' heap_mib, or its gateway was out of touch";

  private SnapshotTooOld() {}

  static Failure failure() {
    return Failure.failed(Failure.Code.SNAPSHOT_TOO_OLD, MESSAGE);
  }

  static Failure ofForgotten(long request) {
    return new Failure(
        Failure.Kind.REFUSED,
        Failure.Code.SNAPSHOT_TOO_OLD,
        MESSAGE + ". It was told to forget request " + request);
  }

  public static boolean is(Throwable error) {
    return Failure.codeOf(error) == Failure.Code.SNAPSHOT_TOO_OLD;
  }
}
