package reprise.postgres.sql.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import reprise.sqltext.Token;

/** A call of {@code set_config}. An argument that it lacks has no tokens. */
public record SetConfigCall(Tokens arguments) implements SettingChange {
  /** The one whose function's name is at the index. */
  public static Optional<SetConfigCall> at(Tokens sql, int index) {
    return sql.is(index, "set_config", "(")
        ? Optional.of(new SetConfigCall(sql.inside(index + 1)))
        : Optional.empty();
  }

  public static List<SetConfigCall> in(Tokens sql) {
    var calls = new ArrayList<SetConfigCall>();
    for (int i = 0; i < sql.size(); i++) {
      at(sql, i).ifPresent(calls::add);
    }
    return calls;
  }

  public static boolean isIn(Tokens sql) {
    return sql.has("set_config", "(");
  }

  /** Whether the token names the function, even in quotes, and no other setting's name follows. */
  public static boolean maySetUserAt(Tokens sql, int index) {
    boolean namesAnother =
        sql.is(index + 3, ",")
            && !sql.string(index + 2).isEmpty()
            && !sql.string(index + 2).equalsIgnoreCase(SetCommand.USER);
    return sql.name(index).equals("set_config") && !namesAnother;
  }

  /** Whether the token names the function, even in quotes, and its first argument is no string. */
  public static boolean computesNameAt(Tokens sql, int index) {
    int comma = index + (sql.is(index + 3, "::") ? 5 : 3);
    return sql.name(index).equals("set_config")
        && !(sql.is(index + 2, Token.Kind.STRING) && sql.is(comma, ","));
  }

  @Override
  public Optional<String> name(Evaluator values) {
    return values.valueOf(nameArgument()).map(it -> it.toLowerCase(Locale.ROOT));
  }

  @Override
  public Optional<String> value(Evaluator values) {
    return values.valueOf(valueArgument());
  }

  public boolean hasAllArguments() {
    return arguments.split(",").size() == 3;
  }

  public Tokens nameArgument() {
    return argument(0);
  }

  public Tokens valueArgument() {
    return argument(1);
  }

  public Tokens localArgument() {
    return argument(2);
  }

  private Tokens argument(int index) {
    List<Tokens> all = arguments.split(",");
    return index < all.size() ? all.get(index) : new Tokens(List.of());
  }
}
