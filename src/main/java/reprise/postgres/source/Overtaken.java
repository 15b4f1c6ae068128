package reprise.postgres.source;

/**
 * A schema change, a client's lock, a pause or a lost link has spoilt a try. A later one may do.
 */
final class Overtaken extends RuntimeException {
  Overtaken(String why) {
    super(why, null, false, false);
  }
}
