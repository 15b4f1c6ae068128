package reprise.postgres.changes.logical;

/** Ends the row changes for good, where other failures end one gateway's reading. */
final class Forfeit extends RuntimeException {
  private static final long serialVersionUID = 1;

  Forfeit(String why) {
    super(why);
  }
}
