package reprise.postgres.state.cut;

import java.util.function.LongUnaryOperator;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * Where a transaction's steps lie in the order.
 *
 * @param opening its first step that is not auxiliary, or else its first
 * @param commit the step that makes its row changes visible
 * @param xid its ID, or 0 if it committed no row changes
 */
public record Span(long session, long first, long opening, long commit, long last, long xid) {
  static final Span ORIGIN = new Span(0, 0, 0, 0, 0, 0);

  /** Whether it has steps on both sides of the cut before that position. */
  public boolean crosses(long cut) {
    return first < cut && cut <= last;
  }

  Span renumbered(LongUnaryOperator number) {
    return new Span(
        session,
        number.applyAsLong(first),
        number.applyAsLong(opening),
        number.applyAsLong(commit),
        number.applyAsLong(last),
        xid);
  }

  void writeAfter(Span previous, ByteWriter out) {
    out.signed(session).signed(first - previous.first).varint(opening - first);
    out.varint(last - commit).varint(last - first).varint(xid);
  }

  static Span readAfter(Span previous, ByteReader in) {
    long session = in.signed();
    long first = previous.first + in.signed();
    long opening = first + in.varint();
    long afterCommit = in.varint();
    long last = first + in.varint();
    return new Span(session, first, opening, last - afterCommit, last, in.varint());
  }
}
