package reprise.model;

import java.util.concurrent.CompletionException;

/** An error whose message is meant for the user. It crosses the network with its kind and code. */
public final class Failure extends RuntimeException {
  /** Why the work ended, and the exit code that says so. */
  public enum Kind {
    BAD_INPUT(2),
    REFUSED(3),
    FAILED(4),
    /** A node did not answer. The work may or may not have happened. */
    UNREACHABLE(4);

    public final int exitCode;

    Kind(int exitCode) {
      this.exitCode = exitCode;
    }
  }

  /** What a caller may act on, in place of the message. Add new ones at the end. */
  public enum Code {
    NONE,
    /** A gateway could not hold its clients back for a capture's start. Another try may do. */
    HOLD_FAILED,
    /** PostgreSQL ended a statement to break a deadlock. */
    DEADLOCK,
    /** A connection is lost and its server is there, so that another may do. */
    LINK_LOST,
    LOCK_TIMEOUT,
    /** A replayed session has lost its connection, or finds that its server has crashed. */
    SESSION_LOST,
    /** The same, while the server had one of its requests. */
    REQUEST_LOST,
    /** The store has given up a snapshot, or forgotten a replayed request's answer. */
    SNAPSHOT_TOO_OLD,
    /** A store node has no room for more rows. */
    STORE_FULL,
    /** A node has no room for a replayed transaction's changes and sorts. */
    OUT_OF_MEMORY,
    /** PostgreSQL failed by a shortage, a lost link or an administrator, and not by the request. */
    SERVER_FAULT,
    /** A blob is lost that only one recorder is known to have had, as one never confirmed. */
    ONLY_COPY_LOST,
    /** A blob's key already holds something else. */
    OTHER_BYTES,
    /** A run that follows a capture must begin again, from a new restore. */
    START_OVER
  }

  public final Kind kind;
  public final Code code;

  public Failure(Kind kind, String message) {
    this(kind, Code.NONE, message);
  }

  public Failure(Kind kind, Code code, String message) {
    super(message, null, false, false);
    this.kind = kind;
    this.code = code;
  }

  /** The same, with words before its message. */
  public Failure after(String words) {
    return new Failure(kind, code, words + getMessage());
  }

  public static Failure badInput(String message) {
    return new Failure(Kind.BAD_INPUT, message);
  }

  public static Failure refused(String message) {
    return new Failure(Kind.REFUSED, message);
  }

  public static Failure failed(String message) {
    return new Failure(Kind.FAILED, message);
  }

  public static Failure failed(Code code, String message) {
    return new Failure(Kind.FAILED, code, message);
  }

  public static Failure unreachable(String message) {
    return new Failure(Kind.UNREACHABLE, message);
  }

  /** Strips the wrapper that futures put around an error. */
  public static Throwable unwrap(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }

  public static boolean is(Kind kind, Throwable error) {
    return unwrap(error) instanceof Failure failure && failure.kind == kind;
  }

  public static Code codeOf(Throwable error) {
    return unwrap(error) instanceof Failure failure ? failure.code : Code.NONE;
  }

  /** For an error that work may meet and go on from. Any other is a bug, which this throws. */
  public static Failure expect(Throwable error) {
    if (unwrap(error) instanceof Failure failure) {
      return failure;
    }
    throw new IllegalStateException("unexpected error", unwrap(error));
  }

  /** Whether the work was turned down, so that trying it again cannot help. */
  public static boolean isRejection(Throwable error) {
    return is(Kind.REFUSED, error) || is(Kind.BAD_INPUT, error);
  }

  /** One line for a user or a log. */
  public static String describe(Throwable error) {
    Throwable cause = unwrap(error);
    return cause instanceof Failure ? String.valueOf(cause.getMessage()) : cause.toString();
  }
}
