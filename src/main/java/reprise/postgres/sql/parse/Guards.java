package reprise.postgres.sql.parse;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the steps of a PL/pgSQL block whose results decide whether it raises an error. */
final class Guards {
  final Set<Integer> ofErrors = new HashSet<>();

  /** The conditions of the branches and loops that are being read. */
  private Set<Integer> enclosing = new HashSet<>();

  /** Those of earlier branches that may keep the code from coming this far. */
  private Set<Integer> leaving = new HashSet<>();

  /** The branches of one IF or CASE, or a loop's body. */
  final class Fork {
    private final Set<Integer> outer = Set.copyOf(enclosing);
    private final Set<Integer> before = Set.copyOf(leaving);
    private final Set<Integer> after = new HashSet<>();

    /** Begins a branch, which the steps in that range decide, together with earlier branches'. */
    void branch(int from, int to) {
      IntStream.range(from, to).forEach(enclosing::add);
      after.addAll(leaving);
      leaving = new HashSet<>(before);
    }

    void join() {
      enclosing = new HashSet<>(outer);
      leaving.addAll(after);
    }
  }

  Fork fork() {
    return new Fork();
  }

  /** Takes a statement that may raise one, by the results of the steps in that range, if any. */
  void raise(int from, int to) {
    IntStream.range(from, to).forEach(ofErrors::add);
    ofErrors.addAll(enclosing);
    ofErrors.addAll(leaving);
  }

  /** Takes a RETURN, an EXIT or a CONTINUE, with the steps of its own condition. */
  void leave(int from, int to) {
    IntStream.range(from, to).forEach(leaving::add);
    leaving.addAll(enclosing);
  }
}
