package reprise.postgres.source;

/** A schema change, or a client's lock, has made a snapshot useless. A later one may do. */
final class Overtaken extends RuntimeException {
  Overtaken(String why) {
    super(why, null, false, false);
  }
}
