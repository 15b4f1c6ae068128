package reprise.cli;

import picocli.CommandLine.Option;
import reprise.model.Failure;

/** The option that a start and its check share. */
final class OwnersTrust {
  // Lets a start go on where no query can be confined. Off, since a table's owner could then read
  // all that production's URL may. See journal/bug-reads-that-no-owner-confined.md.
  @Option(
      names = "--trust",
      paramLabel = "owners",
      description = "On PostgreSQL, read tables whose owners' code could get the URL's rights.")
  String trusted = "";

  boolean isGiven() {
    if (!trusted.isEmpty() && !trusted.equals("owners")) {
      throw Failure.badInput("this command's --trust takes only the word owners");
    }
    return !trusted.isEmpty();
  }
}
