package reprise.postgres.changes.logical;

/**
 * A commit in production's log.
 *
 * @param position where its record ends
 * @param micros the server's clock just before that was written. It never goes back along the log.
 */
public record LoggedCommit(long xid, long position, long micros) {}
