package reprise.postgres.order.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/** Reads what a statement gives to a function. */
public final class CallArguments {
  private CallArguments() {}

  public static SettingChange.Evaluator of(Exchange call) {
    return argument -> valueOf(argument, call);
  }

  /** That of a string or a parameter, with or without a cast. */
  public static Optional<String> valueOf(Tokens argument, Exchange call) {
    if (argument.size() != 1 && !(argument.size() == 3 && argument.is(1, "::"))) {
      return Optional.empty();
    } else if (argument.is(0, Token.Kind.STRING)) {
      return Optional.of(argument.string(0));
    }
    for (int i = 0; i < call.arguments.size(); i++) {
      if (argument.get(0).text().equals("$" + (i + 1))) {
        return Optional.ofNullable(call.arguments.get(i))
            .map(it -> new String(it, UTF_8))
            // A literal that was taken out of a statement keeps its quotes.
            .map(it -> call.statement.inline() ? Tokens.of(it).string(0) : it);
      }
    }
    return Optional.empty();
  }
}
