package reprise.postgres.analysis.effects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** The channels on which a statement may notify. */
public final class Channels {
  /** Stands for a channel that the code computes. No real one has this name. */
  public static final String ANY = "";

  private final Set<String> named = new HashSet<>(0);
  private final Set<Integer> parameters = new HashSet<>(0);

  /** Whether a payload has a value that is not recorded, though the statement has no doubt. */
  public boolean hasNondeterministicPayload;

  public boolean hasNondeterministicPayload() {
    return hasNondeterministicPayload;
  }

  /** Those of one execution. Code that cannot be read names none, and may use any. */
  public Set<String> of(Exchange call) {
    var all = new HashSet<>(named);
    for (int index : parameters) {
      byte[] argument = index < call.arguments.size() ? call.arguments.get(index) : null;
      String value = argument == null ? ANY : new String(argument, UTF_8);
      all.add(call.statement.inline() ? Tokens.of(value).string(0) : value);
    }
    return all.isEmpty() ? Set.of(ANY) : all;
  }

  void include(Channels code) {
    named.addAll(code.named);
    hasNondeterministicPayload |= code.hasNondeterministicPayload;
  }

  public void add(String channel) {
    named.add(channel);
  }

  public void add(Expr channel, boolean nested) {
    switch (channel) {
      case Expr.Cast cast -> add(cast.operand(), nested);
      case Expr.Constant constant -> add(constant.string());
      case Expr.Parameter(int number) when !nested -> parameters.add(number - 1);
      default -> add(ANY);
    }
  }
}
