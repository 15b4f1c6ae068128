package reprise.postgres.order.cuts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reprise.model.Call;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.cut.SessionChange;
import reprise.postgres.state.cut.SessionChange.Kind;
import reprise.sqltext.Token;

/** Finds the statements that a slice can repeat to give a session its state. */
final class SessionChanges {
  private static final Set<String> OF_TRANSACTIONS =
      Tokens.words("constraints transaction_read_only");

  private static final Set<String> OF_MORE_THAN_COLUMNS =
      Tokens.words(
          "as like of inherits references default generated serial bigserial smallserial serial2"
              + " serial4 serial8");

  private SessionChanges() {}

  /** For a statement that succeeded. {@code place} is its transaction's first. */
  static Optional<SessionChange> of(Action action, long place) {
    Effects effects = action.footprint.effects;
    Tokens sql = effects.command();
    if (action.call.statement.text().isEmpty()) {
      return Optional.empty();
    } else if (sql.is(0, "prepare")) {
      return change(action, place, Kind.PREPARE, sql.name(1));
    } else if (sql.is(0, "discard", "all")) {
      return change(action, place, Kind.DEALLOCATE_ALL, "discard");
    } else if (sql.is(0, "deallocate")) {
      String name = deallocated(sql);
      return change(
          action, place, PreparedTexts.dropsAll(sql) ? Kind.DEALLOCATE_ALL : Kind.DEALLOCATE, name);
    }
    Kind set = action.transaction.keepsSettings ? Kind.SET : Kind.SET_AND_ROLL_BACK;
    if (action.verb == Verb.QUERY && new SessionResidue(action.footprint).onlySets()) {
      return change(
          action,
          place,
          set,
          unlessInPart(
              action, nameOf(action, withoutLiteralValues(effects), parameterValuesIn(effects))));
    }
    if (action.verb != Verb.SESSION
        || effects.setCommand().filter(it -> !isPassing(it)).isEmpty()) {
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

  /** Whether it makes a temporary table that every commit empties, and that has no sequence. */
  static boolean makesPlainEmptyTable(Action action) {
    Tokens sql = action.footprint.effects.command();
    return sql.has("on", "commit", "delete", "rows")
        && !sql.hasAny(OF_MORE_THAN_COLUMNS)
        && action.call.arguments.isEmpty();
  }

  static SessionChange acquiring(Action action, long place, String name) {
    return change(action, place, Kind.ACQUIRE, name).orElseThrow();
  }

  /** The name that a DEALLOCATE ends with. */
  static String deallocated(Tokens sql) {
    return sql.name(sql.size() - (sql.is(sql.size() - 1, ";") ? 2 : 1));
  }

  /** Whether it gives {@code set_config} a value that other settings may alter, as a cast's is. */
  static boolean computesValue(Action action) {
    return action
        .footprint
        .effects
        .setConfigCalls()
        .map(SetConfigCall::valueArgument)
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
        && action.footprint.effects.setCommand().filter(SetCommand::local).isEmpty();
  }

  /**
   * Even a SET LOCAL leaves a custom setting defined, so that it reads as empty and not as null.
   */
  private static boolean isPassing(SetCommand set) {
    return OF_TRANSACTIONS.contains(set.name()) || (set.local() && !set.isCustom());
  }

  /** The parameters that serve only as the value of a {@code set_config}. */
  private static Set<String> parameterValuesIn(Effects effects) {
    return effects.command().repeatedParameters().isEmpty()
        ? valuesIn(effects, Token.Kind.PARAMETER).map(Token::text).collect(toSet())
        : Set.of();
  }

  private static String withoutLiteralValues(Effects effects) {
    Set<Integer> values = valuesIn(effects, Token.Kind.STRING).map(Token::start).collect(toSet());
    return effects.command().list().stream()
        .map(it -> values.contains(it.start()) ? "''" : it.text())
        .collect(joining(" "));
  }

  /** The values of its calls of {@code set_config} that are one token of this kind. */
  private static Stream<Token> valuesIn(Effects effects, Token.Kind kind) {
    return effects
        .setConfigCalls()
        .map(SetConfigCall::valueArgument)
        .filter(it -> it.size() == 1 && it.is(0, kind))
        .map(it -> it.get(0));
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
