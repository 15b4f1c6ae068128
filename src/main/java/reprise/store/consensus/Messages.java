package reprise.store.consensus;

import java.util.List;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Lineage;
import reprise.runtime.Method;

/** What voters tell each other, and what the leader tells those who only read the log. */
public final class Messages {
  private static final Codec<Entry> ENTRY = new Codec<>(Entry::write, Entry::read);

  public static final Method<Append, Ack> APPEND =
      Method.of(
          "store.append",
          new Codec<>(
              (it, out) -> {
                out.varint(it.term).varint(it.previousIndex).varint(it.previousTerm);
                out.varint(it.firstIndex).varint(it.commitIndex).varint(it.lastIndex);
                out.list(it.entries, ENTRY);
              },
              in ->
                  new Append(
                      in.varint(),
                      in.varint(),
                      in.varint(),
                      in.varint(),
                      in.varint(),
                      in.varint(),
                      in.list(ENTRY))),
          new Codec<>(
              (it, out) -> out.varint(it.term).bool(it.accepted).varint(it.index),
              in -> new Ack(in.varint(), in.bool(), in.varint())));

  /** Carries the leader's term. Its answer never waits for a disk. */
  static final Method<Long, Pulse> HEARTBEAT =
      Method.of(
          "store.heartbeat",
          Codec.LONG,
          new Codec<>(
              (it, out) ->
                  out.varint(it.term).bool(it.couldServe).bool(it.trusted).varint(it.stolenPercent),
              in -> new Pulse(in.varint(), in.bool(), in.bool(), (int) in.varint())));

  /** Frees a follower from its promise to a leader that has already resigned. */
  static final Method<HandOver, Done> HAND_OVER =
      Method.of("store.handOver", Codec.json(HandOver.class));

  static final Method<Done, Account> ACCOUNT =
      Method.of("store.account", Codec.DONE, Codec.json(Account.class));

  static final Method<Candidacy, Ballot> VOTE =
      Method.of(
          "store.vote",
          new Codec<>(
              (it, out) ->
                  out.bool(it.trial).varint(it.term).varint(it.lastTerm).varint(it.lastIndex),
              in -> new Candidacy(in.bool(), in.varint(), in.varint(), in.varint())),
          new Codec<>(
              (it, out) ->
                  out.varint(it.term)
                      .bool(it.granted)
                      .bool(it.trusted)
                      .varint(it.committed)
                      .bool(it.blank),
              in -> new Ballot(in.varint(), in.bool(), in.bool(), in.varint(), in.bool())));

  private Messages() {}

  /** The entries after {@code previousIndex}, and the bounds of the leader's log. */
  public record Append(
      long term,
      long previousIndex,
      long previousTerm,
      long firstIndex,
      long commitIndex,
      long lastIndex,
      List<Entry> entries) {
    /** The leader has nothing older, so a receiver that cannot join these on must start over. */
    public boolean beginsLog() {
      return previousIndex < firstIndex && !entries.isEmpty();
    }

    public boolean isInEraOf(long otherTerm) {
      return Eras.of(term) == Eras.of(otherTerm);
    }

    public long endIndex() {
      return previousIndex + entries.size();
    }
  }

  /** {@code index} is how far the receiver holds the log, or if not accepted, may hold it. */
  public record Ack(long term, boolean accepted, long index) {}

  /** {@code couldServe} says that the follower has caught up, and is in touch with a client. */
  record Pulse(long term, boolean couldServe, boolean trusted, int stolenPercent) {}

  record HandOver(long term, Theft why) {}

  /**
   * What a voter tells one that has just started.
   *
   * @param lineage its mark is the {@linkplain Eras era} of the log's last entry
   * @param committed the last entry that it knows to be committed
   */
  record Account(long term, Lineage lineage, long lastIndex, long committed) {
    boolean fits(Account other) {
      return lineage.sharesHistoryWith(other.lineage)
          && !wasUndoneBy(other)
          && !other.wasUndoneBy(this);
    }

    boolean sidesWith(Account one, Account against) {
      return lineage.knows(one.lineage) && !lineage.knows(against.lineage);
    }

    /**
     * Whether the other's history went on from this voter's era without this voter, and without all
     * its commits. Eras and indexes of histories that parted earlier say nothing about each other.
     */
    boolean wasUndoneBy(Account other) {
      return other.lineage.mark() > Math.max(lineage.mark(), Eras.of(term))
          && other.lineage.knows(new Lineage(Eras.of(term), List.of()))
          && !lineage.knows(other.lineage)
          && committed > other.lastIndex;
    }
  }

  /** A trial changes nothing: it asks whether a real one would win. */
  record Candidacy(boolean trial, long term, long lastTerm, long lastIndex) {}

  /**
   * @param trusted whether the voter has caught up since it started
   * @param committed the last entry that it knows to be committed
   * @param blank whether its folder holds nothing
   */
  record Ballot(long term, boolean granted, boolean trusted, long committed, boolean blank) {
    static final Ballot NO_ANSWER = new Ballot(0, false, false, 0, false);
  }
}
