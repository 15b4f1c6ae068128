package reprise.postgres.replay;

import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.postgres.text.SetCommand;
import reprise.postgres.text.Tokens;

/**
 * Judges a change of user in a run whose sessions only borrow their users' roles. The server checks
 * such a change against the test URL's user, so another answer is no regression.
 */
final class BorrowedRoles {
  private static final String DENIED = "42501";

  private BorrowedRoles() {}

  /** Ends the run if the session may now be another user than it was in production. */
  static void requireSameUser(
      Attempt.Ticket ticket, long position, String text, Outcome expected, Outcome outcome) {
    boolean gained = expected.sqlState().equals(DENIED) && !outcome.failed();
    boolean lost = outcome.sqlState().equals(DENIED) && !expected.failed();
    if (!(gained || lost)
        || ticket.defaults().values().stream().noneMatch(it -> it.containsKey(Defaults.BORROWED))) {
      return;
    }
    Tokens sql = Tokens.of(text);
    // The test URL's user has every role that the session's own has, so a lost one is real.
    if (SetCommand.becomesAnotherUser(sql) || (gained && SetCommand.maySetRole(sql))) {
      throw Failure.failed(
          ("request %d changes its session's user or role, which the test server checks against"
                  + " the test URL's user. Only a superuser can replay it")
              .formatted(position));
    }
  }
}
