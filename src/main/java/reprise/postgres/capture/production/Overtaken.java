package reprise.postgres.capture.production;

/**
 * A schema change, a client's lock, a pause or a lost link has spoilt a try. A later one may do.
 */
public final class Overtaken extends RuntimeException {
  public Overtaken(String why) {
    super(why, null, false, false);
  }
}
