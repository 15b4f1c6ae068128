package reprise.replay.fleet;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A test database's place in a sliced run. Times are in milliseconds. */
final class Seat {
  /** In the place of a position, for one that must restore. */
  static final long NOWHERE = Long.MAX_VALUE;

  final int number;
  final Member member;

  /** The slice whose start it should hold. */
  OptionalInt next = OptionalInt.empty();

  /** The first position to which it can skip forward, once it has done what it is busy with. */
  long reach = NOWHERE;

  /** It is given nothing else until its search, restore or try has really ended. */
  boolean busy;

  /** When the restore or the load that it is busy with began, and how many requests it loads. */
  long loadingSince;

  long loadingOver;
  boolean loadsAnew;

  @Nullable Try latest;
  int failures;
  long restsUntil;
  long catchesUpFrom;

  Seat(int number, Member member) {
    this.number = number;
    this.member = member;
  }

  /** Notes that it sets out for a cut, and where that work will leave it. */
  void setOut(long cut, long end, long now) {
    busy = true;
    loadsAnew = reach > cut;
    loadingOver = cut - (loadsAnew ? 1 : reach);
    loadingSince = now;
    reach = end;
  }
}
