package reprise.faults.check;

import java.util.ArrayList;
import java.util.List;
import reprise.faults.check.Fact.Statement;
import reprise.faults.check.Fact.Transaction;

/** A client's transaction, and its place among the others as production's final rows show it. */
final class Work {
  final Transaction sent;

  final List<Sight> sights = new ArrayList<>();

  final List<String> appended = new ArrayList<>();
  boolean tookEffect;

  /**
   * The first look at a row, by the statement with this index.
   *
   * @param saw the last writer that the snapshot holds, or null
   * @param missed the row's next writer, or null
   */
  record Sight(int statement, Work saw, Work missed) {}

  Work(Transaction sent) {
    this.sent = sent;
    sent.statements().stream().filter(Statement::append).forEach(it -> appended.add(it.tag()));
  }

  Statement first() {
    return sent.statements().getFirst();
  }

  static boolean succeeded(Statement statement) {
    return statement.answered() != Fact.NEVER && statement.sqlState().isEmpty();
  }

  @Override
  public String toString() {
    return "transaction " + first().tag();
  }
}
