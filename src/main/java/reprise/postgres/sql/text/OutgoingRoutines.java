package reprise.postgres.sql.text;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.sqltext.Token;

/** A database's routines that reach {@link Outside}, if only through others. It goes by names. */
public final class OutgoingRoutines {
  /** {@code cutOff} is true if its language may reach anything. */
  public record Routine(String name, String body, boolean cutOff) {}

  private static final Set<String> BEFORE_COLUMN =
      Tokens.words("select set where on when if and or not , . (");

  private final List<Routine> all;

  /** Found only once some code has what looks like a password. */
  private @Nullable Set<String> names;

  public OutgoingRoutines(List<Routine> all) {
    this.all = all;
  }

  /** As {@link PasswordMask#maskIfOutgoing}. */
  public String mask(String code) {
    String masked = mask(code, code);
    return masked.equals(code) || Outside.isInCode(code) ? masked : maskAllButColumns(code);
  }

  /**
   * A mere caller does run if the replay trusts what it calls. So it keeps the constants that it
   * stores in a column, or compares with one.
   */
  private static String maskAllButColumns(String code) {
    Tokens sql = Tokens.of(code);
    int[] signs =
        IntStream.range(2, sql.size())
            .filter(i -> sql.is(i, "=") && sql.is(i + 1, Token.Kind.STRING))
            .filter(i -> PasswordMask.isPassword(sql, i + 1) && sql.isAny(i - 2, BEFORE_COLUMN))
            .map(i -> sql.get(i).start())
            .toArray();
    var hidden = new StringBuilder(code);
    IntStream.of(signs).forEach(at -> hidden.setCharAt(at, '<'));
    var masked = new StringBuilder(PasswordMask.mask(hidden.toString()));
    IntStream.of(signs).forEach(at -> masked.setCharAt(at, '='));
    return masked.toString();
  }

  /** Masks a text that is given to some code, if that reaches outside. */
  public String mask(String given, String code) {
    String masked = PasswordMask.mayBeIn(given) ? PasswordMask.mask(given) : given;
    return !masked.equals(given)
            && (Outside.isInCode(code) || calls(code).anyMatch(names()::contains))
        ? masked
        : given;
  }

  private Set<String> names() {
    if (names == null) {
      var callers = new HashMap<String, Set<String>>();
      var due = new ArrayDeque<String>();
      for (Routine routine : all) {
        calls(routine.body)
            .forEach(it -> callers.computeIfAbsent(it, _ -> new HashSet<>()).add(routine.name));
        if (routine.cutOff || Outside.isInCode(routine.body)) {
          due.add(routine.name);
        }
      }
      names = new HashSet<>();
      while (!due.isEmpty()) {
        String name = due.remove();
        if (names.add(name)) {
          due.addAll(callers.getOrDefault(name, Set.of()));
        }
      }
    }
    return names;
  }

  private static Stream<String> calls(String text) {
    Tokens code = Tokens.of(text);
    return IntStream.range(0, code.size()).filter(i -> code.is(i + 1, "(")).mapToObj(code::name);
  }
}
