package reprise.postgres.proxy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.Warnings;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Template;
import reprise.sqltext.Token;

/** A statement that a client has parsed. */
final class Prepared {
  final Sql sql;
  final List<Integer> parameterTypes;
  final boolean named;

  /** The numbers of the parameters that name a setting which it changes for the session. */
  List<Integer> settingNames = List.of();

  /** How many Syncs its session had sent at its Parse, if that was recorded. */
  long parsedAt = -1;

  /** Whether a capture has an execution of it. */
  boolean recorded;

  /** The result's columns, once the server has described them. */
  @Nullable Description result;

  /** What the client was told by a Describe of the statement. */
  List<Integer> describedParameters = List.of();

  List<Backend.Column> describedColumns = List.of();

  /**
   * The parameters' types on the server, if the gateway has asked: at a start, or behind the Parse.
   */
  List<Integer> listedParameters = List.of();

  /** Whether it was parsed before the capture that is recording. */
  boolean earlier;

  /** Whether a capture has those parameters with an execution that succeeded. */
  boolean parametersRecorded;

  /** The {@link Warnings} of its Parse. */
  List<String> warnings = List.of();

  /** For a simple query, the text's literals. */
  @Nullable Template template;

  private @Nullable String shapeKey;

  Prepared(Sql sql, List<Integer> parameterTypes, boolean named) {
    this.sql = sql;
    this.parameterTypes = parameterTypes;
    this.named = named;
  }

  /** The text that all executions share. */
  String shapeText() {
    return template == null ? sql.text() : template.statement().text();
  }

  /** That text as {@link Shapes#keyOf} gives it. */
  String shapeKey() {
    if (shapeKey == null) {
      shapeKey = Shapes.keyOf(shapeText());
    }
    return shapeKey;
  }

  /** Takes a RowDescription or a NoData, and ignores other messages. */
  void describe(Frame frame, Description.Reader reader) {
    if (frame.type() == 'T' || frame.type() == 'n') {
      result = reader.read(frame);
    }
  }

  /** Takes a reply to the client's Describe of the statement, as opposed to a portal. */
  void describeToClient(Frame frame) {
    switch (Backend.parse(frame)) {
      case Backend.ParameterDescription parameters -> describedParameters = parameters.types();
      case Backend.RowDescription row -> describedColumns = row.columns();
      default -> {}
    }
  }

  /** Takes a reply to the gateway's own Describe of the statement. */
  void listParameters(Frame frame) {
    if (frame.type() == 't') {
      listedParameters = ((Backend.ParameterDescription) Backend.parse(frame)).types();
    }
  }

  /** Whether its client has left a parameter's type to the server. */
  boolean lacksTypes(Tokens tokens) {
    return parameterTypes.contains(0)
        || parameterTypes.size()
            < tokens.list().stream()
                .filter(it -> it.kind() == Token.Kind.PARAMETER)
                .map(Token::text)
                .distinct()
                .count();
  }

  /** As {@link Exchange#keptParameters}. */
  List<Integer> keptParameters() {
    return !named
        ? List.of()
        : describedParameters.isEmpty() && !listedParameters.equals(parameterTypes)
            ? listedParameters
            : describedParameters;
  }

  /** A capture starts, which has nothing of it yet. */
  void meetCapture() {
    earlier = true;
    parametersRecorded = false;
  }

  Description resultOrNone() {
    return result == null ? Description.NONE : result;
  }
}
