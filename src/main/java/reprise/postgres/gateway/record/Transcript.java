package reprise.postgres.gateway.record;

import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.gateway.statement.FastPath;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.ResultDescription;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.PortalNames;
import reprise.postgres.result.ResultDigest;
import reprise.postgres.result.VersionCells;
import reprise.postgres.sql.text.OrderBy;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.Spliced;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.sqltext.Template;

/** What a record keeps of a statement's text, its data and its result. */
public final class Transcript {
  private static final Set<String> AFTER_NAME = Tokens.words("( using restrict ;");
  private static final Set<String> OF_PASSWORDS =
      Tokens.words("with encrypted password null valid until");

  private final ParsedStatement prepared;
  private final StatementShapes.Shape shape;

  private List<Integer> parameterFormats = List.of();
  private List<Integer> resultFormats = List.of();
  private List<Integer> versionColumns = List.of();
  private @Nullable ResultDigest digest;
  private @Nullable CopyIn copied;
  private @Nullable PortalNames portals;

  /** Whether the server refused it because its result had changed since it was prepared. */
  boolean stale;

  public Transcript(ParsedStatement prepared, StatementShapes.Shape shape) {
    this.prepared = prepared;
    this.shape = shape;
  }

  void bound(Frontend.Bind bind) {
    parameterFormats = bind.parameterFormats();
    resultFormats = bind.resultFormats();
  }

  List<Integer> resultFormats() {
    return resultFormats;
  }

  /** Call it once a simple query is described. Only a binary cursor answers one in binary. */
  void noteFormats() {
    if (prepared.resultOrNone().binary()) {
      resultFormats = List.of(1);
    }
  }

  void copying(CopyIn copy) {
    copied = copy;
  }

  void copied(Frame data) {
    if (copied != null) {
      copied.add(data);
    }
  }

  /** Takes a part of the result. */
  void add(Frame reply) {
    ResultDigest all = digest();
    versionColumns = reply.missingBytes() > 0 ? List.of() : versionColumns;
    all.add(
        reply.type() == 'V' ? FastPath.asRow(reply) : VersionCells.masked(reply, versionColumns));
    if (portals != null && reply.type() == 'D') {
      portals.add(reply);
    }
  }

  void addRest(Frame part) {
    digest().addRest(part);
    if (portals != null) {
      portals.add(part);
    }
  }

  public Outcome success(long micros) {
    return digest().outcome(micros);
  }

  /** Those that were bound, or the literals that were taken out of its text. */
  List<byte @Nullable []> arguments(Exchange exchange) {
    return prepared.template == null ? exchange.arguments : prepared.template.arguments();
  }

  /** Those for the guess at its dynamic SQL, which few statements need. */
  IntFunction<@Nullable String> values(Exchange exchange) {
    return Spliced.values(arguments(exchange), prepared.template != null);
  }

  /** Writes it all into the record. */
  public void complete(Exchange exchange, Outcome outcome, boolean mayHoldPassword) {
    ResultDescription result = prepared.resultOrNone();
    List<Backend.Column> columns = result.columns();
    Template template = prepared.template;
    boolean unreplayed = shape.verb() == Verb.UNREPLAYED;
    // Such text may hold a password, so only its first words, or all but its values, are kept.
    boolean secret = unreplayed || mayHoldPassword;
    boolean inline = !secret && template != null && template.statement().inline();
    exchange.statement =
        new Statement(
            unreplayed
                ? firstWords(shape.tokens())
                : secret ? Outside.blanked(shape.tokens()) : prepared.shapeText(),
            inline,
            prepared.parameterTypes,
            parameterFormats,
            resultFormats,
            result.types());
    exchange.arguments = arguments(exchange);
    if (secret) {
      exchange.set(unreplayed ? Exchange.Flag.UNREPLAYED : Exchange.Flag.BLANKED, true);
      exchange.arguments = List.of();
    }
    // An error may quote a password, and with no text there is no telling.
    exchange.outcome =
        outcome.failed() && (secret || prepared.sql.text().isEmpty())
            ? OutcomeBuilder.failed(outcome.sqlState(), "", outcome.micros())
            : outcome;
    exchange.set(Exchange.Flag.FOREIGN_TEXT, prepared.sql.foreign());
    exchange.set(Exchange.Flag.PREPARED, prepared.named || stale);
    exchange.set(Exchange.Flag.NEWLY_PREPARED, prepared.named && !prepared.recorded);
    exchange.set(
        Exchange.Flag.EXTENDED,
        template == null && !prepared.named && exchange.arguments.isEmpty());
    prepared.recorded = true;
    // The server holds a named statement to its first columns, except for an EXECUTE.
    exchange.set(
        Exchange.Flag.DESCRIBED,
        !columns.isEmpty() && !(prepared.named && shape.tokens().is(0, "execute")));
    exchange.columnNames = result.names();
    exchange.modifiers = result.modifiers();
    exchange.warnings = prepared.warnings;
    exchange.twin = prepared.twin;
    exchange.keptParameters = prepared.keptParameters();
    exchange.set(Exchange.Flag.PREPARED_EARLIER, prepared.earlier);
    if (!outcome.failed() && !prepared.parametersRecorded) {
      exchange.describedParameters = prepared.describedParameters;
      prepared.parametersRecorded = !prepared.describedParameters.isEmpty();
    }
    exchange.sortColumns = columns.isEmpty() ? List.of() : orderBy().shown();
    if (digest != null && !outcome.failed()) {
      if (orderBy().hides() && outcome.rowCount() > 1) {
        exchange.rowOrder = digest.rowOrder();
      }
      if (exchange.is(Exchange.Flag.SUSPENDED) || shape.hasLimit()) {
        exchange.chosenRows = digest.rowOrder();
      }
      exchange.portals = portals == null ? List.of() : portals.all();
      exchange.columnSums = digest.columnSums();
      exchange.keyCells = digest.keyCells();
      exchange.versionColumns = versionColumns;
      exchange.orderHash = orderBy().isAbsent() ? digest.orderHash() : 0;
    }
    if (shape.verb() == Verb.DATA) {
      exchange.origins = result.origins();
    }
    if (copied != null) {
      if (!exchange.is(Exchange.Flag.ABANDONED)) {
        exchange.copyData = copied.finish();
      }
      copied.close();
      copied = null;
    }
  }

  /**
   * They tell if later requests may depend on the command, which none does on a new password. Those
   * of a command on an index go on to the name of its table, or to its own.
   */
  private static String firstWords(Tokens sql) {
    if (sql.slice(1, 4).has("index", "concurrently")) {
      return sql.slice(0, sql.find(0, AFTER_NAME)).canonical();
    }
    boolean setsOnlyPassword =
        (sql.is(0, "alter", "role") || sql.is(0, "alter", "user"))
            && IntStream.range(3, sql.size())
                .mapToObj(sql::name)
                .allMatch(word -> word.isEmpty() || OF_PASSWORDS.contains(word));
    String words = sql.slice(0, sql.is(0, "do") ? 1 : 2).canonical();
    return setsOnlyPassword ? words + " password" : words;
  }

  private ResultDigest digest() {
    if (digest == null) {
      digest = new ResultDigest(orderBy().shown(), orderBy().hides() || shape.verb() == Verb.QUERY);
      if (shape.verb() == Verb.QUERY) {
        digest.sumColumns();
      } else if (shape.verb() == Verb.DATA && shape.hasLimit()) {
        digest.keepKeys(prepared.resultOrNone().types());
      }
      if (shape.versions() != null) {
        versionColumns = shape.versions().columns(prepared.resultOrNone().types());
      }
      if (prepared.resultOrNone().types().contains(PortalNames.REFCURSOR)) {
        portals = new PortalNames();
      }
    }
    return digest;
  }

  private OrderBy orderBy() {
    return shape.sorting().of(prepared.resultOrNone());
  }
}
