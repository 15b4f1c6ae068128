package reprise.run;

/** The transactions that begin at the request IDs from {@code from} to {@code until}, inclusive. */
public record Slice(long from, long until) {}
