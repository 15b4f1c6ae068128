package reprise.postgres.gateway.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.Warnings;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Template;
import reprise.sqltext.Token;

/** A statement that a client has parsed. */
public final class ParsedStatement {
  private static final int BYTES_PER_COLUMN = 128;

  /** It is only ever replaced by an equal one. */
  public Sql sql;

  public final List<Integer> parameterTypes;
  public final boolean named;

  /** The numbers of the parameters that name a setting which it changes for the session. */
  public List<Integer> settingNames = List.of();

  /** Whether a capture has an execution of it. */
  public boolean recorded;

  /** As {@link Exchange#twin}. */
  public int twin;

  /** The result's columns, once the server has described them. */
  public @Nullable ResultDescription result;

  /** What the client was told by a Describe of the statement. */
  public List<Integer> describedParameters = List.of();

  public List<Backend.Column> describedColumns = List.of();

  /**
   * The parameters' types on the server, if the gateway has asked: at a start, or behind the Parse.
   */
  public List<Integer> listedParameters = List.of();

  /** Whether it was parsed before the capture that is recording. */
  public boolean earlier;

  /** How the server read times at its Parse, until it has run under other settings. */
  public @Nullable String timeReading = "";

  /** Whether a capture has those parameters with an execution that succeeded. */
  public boolean parametersRecorded;

  /** The {@link Warnings} of its Parse. */
  public List<String> warnings = List.of();

  /** For a simple query, the text's literals. */
  public @Nullable Template template;

  /** The call that it stands for, if no client sent its text. */
  public @Nullable FastPath fastPath;

  private @Nullable String shapeKey;
  private long textHash;
  private @Nullable StatementPool pool;
  private StatementPool.@Nullable Share<Sql> sharedText;
  private StatementPool.@Nullable Share<List<Backend.Column>> sharedColumns;
  private StatementPool.@Nullable Share<ResultDescription> sharedResult;

  public ParsedStatement(Sql sql, List<Integer> parameterTypes, boolean named) {
    this.sql = sql;
    this.parameterTypes = parameterTypes;
    this.named = named;
  }

  /** From now until its {@link #release}, its text and new descriptions are the pool's. */
  public void keepIn(StatementPool shared) {
    pool = shared;
    // Its key is a second text if it has comments.
    int copies = sql.text().contains("/*") || sql.text().contains("--") ? 2 : 1;
    sharedText = shared.share(sql, (long) copies * sql.text().length());
    sql = sharedText.value;
    shapeKey = sql.text().equals(shapeKey) ? sql.text() : shapeKey;
  }

  public void release() {
    if (pool != null) {
      pool = null;
      letGo(sharedText);
      letGo(sharedColumns);
      letGo(sharedResult);
      sharedColumns = null;
      sharedResult = null;
    }
  }

  private static void letGo(StatementPool.@Nullable Share<?> share) {
    if (share != null) {
      share.release();
    }
  }

  public long textHash() {
    textHash = textHash == 0 ? Hashes.of(sql.text()) : textHash;
    return textHash;
  }

  /** The text that all executions share. */
  public String shapeText() {
    return template == null ? sql.text() : template.statement().text();
  }

  /** That text as {@link StatementShapes#keyOf} gives it. */
  public String shapeKey() {
    if (shapeKey == null) {
      shapeKey = StatementShapes.keyOf(shapeText());
    }
    return shapeKey;
  }

  /** Takes a RowDescription or a NoData, and ignores other messages. */
  public void describe(Frame frame, ResultDescription.Reader reader) {
    if (frame.type() == 'T' || frame.type() == 'n') {
      ResultDescription read = reader.read(frame);
      if (pool == null) {
        result = read;
      } else if (result == null || result.hash() != read.hash()) {
        letGo(sharedResult);
        sharedResult = pool.share(read, 2L * BYTES_PER_COLUMN * read.columns().size());
        result = sharedResult.value;
      }
    }
  }

  /** Takes a reply to the client's Describe of the statement, as opposed to a portal. */
  public void describeToClient(Frame frame) {
    switch (Backend.parse(frame)) {
      case Backend.ParameterDescription parameters -> describedParameters = parameters.types();
      case Backend.RowDescription row -> {
        describedColumns = row.columns();
        if (pool != null) {
          letGo(sharedColumns);
          sharedColumns =
              pool.share(describedColumns, (long) BYTES_PER_COLUMN * describedColumns.size());
          describedColumns = sharedColumns.value;
        }
      }
      default -> {}
    }
  }

  /** Takes a reply to the gateway's own Describe of the statement. */
  public void listParameters(Frame frame) {
    if (frame.type() == 't') {
      listedParameters = ((Backend.ParameterDescription) Backend.parse(frame)).types();
    }
  }

  /** Whether its client has left a parameter's type to the server. */
  public boolean lacksTypes(Tokens tokens) {
    return parameterTypes.contains(0)
        || parameterTypes.size()
            < tokens.list().stream()
                .filter(it -> it.kind() == Token.Kind.PARAMETER)
                .map(Token::text)
                .distinct()
                .count();
  }

  /** As {@link Exchange#keptParameters}. */
  public List<Integer> keptParameters() {
    return !named
        ? List.of()
        : describedParameters.isEmpty() && !listedParameters.equals(parameterTypes)
            ? listedParameters
            : describedParameters;
  }

  /** A capture starts, which has nothing of it yet. */
  public void meetCapture() {
    earlier = true;
    parametersRecorded = false;
  }

  public ResultDescription resultOrNone() {
    return result == null ? ResultDescription.NONE : result;
  }
}
