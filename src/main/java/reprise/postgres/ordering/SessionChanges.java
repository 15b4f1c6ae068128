package reprise.postgres.ordering;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Call;
import reprise.postgres.cuts.SessionChange;
import reprise.postgres.cuts.SessionChange.Kind;
import reprise.postgres.objects.Residue;
import reprise.postgres.replay.Directions;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Token;

/** Finds the statements that a slice can repeat to give a session its state. */
final class SessionChanges {
  private SessionChanges() {}

  /** For a statement that succeeded. {@code place} is its transaction's first. */
  static Optional<SessionChange> of(Action action, long place) {
    Tokens sql = action.footprint.effects.command();
    if (action.call.statement.text().isEmpty()) {
      return Optional.empty();
    } else if (sql.is(0, "prepare")) {
      return change(action, place, Kind.PREPARE, sql.name(1));
    } else if (sql.is(0, "discard", "all")) {
      return change(action, place, Kind.DEALLOCATE_ALL, "discard");
    } else if (sql.is(0, "deallocate")) {
      String name = sql.name(sql.size() - (sql.is(sql.size() - 1, ";") ? 2 : 1));
      return change(
          action, place, name.equals("all") ? Kind.DEALLOCATE_ALL : Kind.DEALLOCATE, name);
    }
    Kind set = action.transaction.committed ? Kind.SET : Kind.SET_AND_ROLL_BACK;
    if (action.verb == Verb.QUERY && new Residue(action.footprint).onlySets()) {
      return change(
          action,
          place,
          set,
          unlessInPart(action, nameOf(action, withoutLiteralValues(sql), parameterValuesIn(sql))));
    }
    if (action.verb != Verb.SESSION || !sql.isAny(0, Set.of("set", "reset")) || isPassing(action)) {
      return Optional.empty();
    }
    int value = sql.find(0, Set.of("=", "to"));
    return change(
        action,
        place,
        set,
        value < sql.size()
            ? unlessInPart(action, sql.slice(0, value).text())
            : nameOf(action, sql.text(), Set.of()));
  }

  /** Whether it gives {@code set_config} a value that other settings may alter, as a cast's is. */
  static boolean computesValue(Action action) {
    Tokens sql = action.footprint.effects.command();
    return secondArguments(sql)
        .anyMatch(it -> it.size() > 1 && !(it.size() == 3 && it.is(1, "::", "text")));
  }

  /** A value of DateStyle may set only a part of it, so only the same value supersedes one. */
  private static String unlessInPart(Action action, String name) {
    return name.toLowerCase(Locale.ROOT).contains("datestyle")
        ? nameOf(action, action.footprint.effects.command().text(), Set.of())
        : name;
  }

  /** Whether a rollback to a savepoint could make a difference to what the change leaves. */
  static boolean mayBeUndone(Action action, SessionChange change) {
    return change.kind() == Kind.SET
        && action.transaction.rollsBackTo
        && !action.footprint.effects.command().is(0, "set", "local");
  }

  /**
   * Even a SET LOCAL leaves a custom setting defined, so that it reads as empty and not as null.
   */
  private static boolean isPassing(Action action) {
    Tokens sql = action.footprint.effects.command();
    return sql.is(1, "constraints")
        || sql.has("transaction_read_only")
        || (sql.is(1, "local") && !sql.is(3, ".") && !sql.name(2).contains("."));
  }

  /** The parameters that serve only as the value of a {@code set_config}. */
  private static Set<String> parameterValuesIn(Tokens sql) {
    return sql.repeatedParameters().isEmpty()
        ? valuesIn(sql, Token.Kind.PARAMETER).map(Token::text).collect(toSet())
        : Set.of();
  }

  private static String withoutLiteralValues(Tokens sql) {
    Set<Integer> values = valuesIn(sql, Token.Kind.STRING).map(Token::start).collect(toSet());
    return sql.list().stream()
        .map(it -> values.contains(it.start()) ? "''" : it.text())
        .collect(joining(" "));
  }

  /** The values of its calls of {@code set_config} that are one token of this kind. */
  private static Stream<Token> valuesIn(Tokens sql, Token.Kind kind) {
    return secondArguments(sql).filter(it -> it.size() == 1 && it.is(0, kind)).map(it -> it.get(0));
  }

  private static Stream<Tokens> secondArguments(Tokens sql) {
    return IntStream.range(0, sql.size())
        .filter(i -> sql.is(i, "set_config", "("))
        .boxed()
        .flatMap(i -> sql.inside(i + 1).split(",").stream().skip(1).limit(1));
  }

  private static String nameOf(Action action, String text, Set<String> ignoredParameters) {
    var name = new StringBuilder(text);
    for (int i = 0; i < action.call.arguments.size(); i++) {
      byte[] argument = action.call.arguments.get(i);
      if (!ignoredParameters.contains("$" + (i + 1))) {
        name.append('\n').append(argument == null ? "" : "=" + new String(argument, ISO_8859_1));
      }
    }
    return name.toString();
  }

  private static Optional<SessionChange> change(Action action, long place, Kind kind, String name) {
    var directions = new Directions(Directions.Action.RUN);
    directions.describeAs(action.call);
    if (kind == Kind.SET_AND_ROLL_BACK) {
      directions.flags.add(Directions.Flag.BEGIN_READ_COMMITTED);
    }
    var call = new Call(action.call.statement, action.call.arguments, directions.encode());
    return Optional.of(new SessionChange(place, action.transaction.client.id, kind, name, call));
  }
}
