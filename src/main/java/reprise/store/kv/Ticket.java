package reprise.store.kv;

/** Names one request of a replay, so that it takes effect once. */
public record Ticket(long attempt, long position) {}
