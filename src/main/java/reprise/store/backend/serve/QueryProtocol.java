package reprise.store.backend.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Backend;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.runtime.Futures;
import reprise.sqltext.Lexer;
import reprise.sqltext.Template;
import reprise.store.sql.Parsed;
import reprise.store.sql.StatementResult;

/** The simple and the extended query protocol, with one client's statements and portals. */
final class QueryProtocol {
  private static final int MAX_STATEMENTS = 20_000;
  private static final int MAX_PORTALS = 1_000;

  private final ClientConnection connection;
  private final Wire wire;
  private final Session session;
  private final Map<String, Prepared> statements = new HashMap<>();
  private final Map<String, Portal> portals = new LinkedHashMap<>();
  private long statementChars;

  /** The portal that ran last. No other can be in the middle of its statement. */
  private @Nullable Portal latest;

  QueryProtocol(ClientConnection connection) {
    this.connection = connection;
    wire = connection.wire;
    session = connection.session;
  }

  /** Throws a {@link SqlError}, or fails with one, for the caller to report. */
  CompletableFuture<?> answer(Frontend message) {
    return switch (message) {
      case Frontend.Query query -> query(query.text());
      case Frontend.Parse parse -> finishLatest(true).thenCompose(_ -> parse(parse));
      case Frontend.Bind bind -> bind(bind);
      case Frontend.Describe describe -> describe(describe);
      case Frontend.Execute execute -> execute(execute);
      case Frontend.Close close -> close(close);
      case Frontend.Signal.SYNC -> sync();
      // Output is flushed anyway, and the rest of a COPY that has failed is dropped.
      case Frontend.Signal _, Frontend.CopyData _, Frontend.CopyFail _ -> Futures.done();
      case Frontend.FunctionCall _ -> throw SqlError.unsupported("the function call protocol");
      case Frontend.Credential _ -> throw Failure.badInput("unexpected password message");
    };
  }

  void dropPortals() {
    portals.values().forEach(Portal::release);
    portals.clear();
    latest = null;
  }

  private CompletableFuture<?> query(String text) {
    forget("");
    Optional.ofNullable(portals.remove("")).ifPresent(Portal::release);
    var batch = new ArrayDeque<Portal>(1);
    for (String sql : Lexer.statements(text)) {
      Template template = Template.of(sql);
      Parsed parsed = session.parse(template.statement());
      var portal = new Portal(connection, parsed, template.statement(), template.arguments(), null);
      if (Session.UNPARSABLE.equals(parsed)) {
        // Nothing runs unless all of it parses.
        return run(portal, 0, true);
      }
      batch.add(portal);
    }
    if (batch.isEmpty()) {
      wire.send(Backend.Signal.EMPTY_QUERY);
      return sync();
    }
    return batch.size() == 1
        ? run(batch.remove(), 0, true)
        : Futures.repeat(
            () -> run(batch.remove(), 0, batch.isEmpty()).thenApply(_ -> !batch.isEmpty()));
  }

  private CompletableFuture<?> parse(Frontend.Parse parse) {
    String name = parse.name();
    if (name.isEmpty()) {
      forget(name);
    } else if (statements.containsKey(name)) {
      throw new SqlError("42P05", "prepared statement \"" + name + "\" already exists");
    }
    if (statements.size() >= MAX_STATEMENTS
        || statementChars + parse.text().length() > Wire.MAX_MESSAGE_BYTES) {
      throw new SqlError(
          SqlError.LIMIT_EXCEEDED,
          "a session can keep "
              + MAX_STATEMENTS
              + " prepared statements, of "
              + (Wire.MAX_MESSAGE_BYTES >> 20)
              + " MiB in all");
    }
    var statement =
        new Statement(parse.text(), false, parse.parameterTypes(), List.of(), List.of(), List.of());
    Parsed parsed = session.parse(statement);
    return unlessClosed(() -> session.describe(parsed, statement))
        .thenAccept(
            description -> {
              var prepared = new Prepared(parsed, parse.text(), description);
              connection.keep(name, prepared);
              statements.put(name, prepared);
              statementChars += prepared.size();
              wire.send(Backend.Signal.PARSE_COMPLETE);
            });
  }

  private CompletableFuture<?> bind(Frontend.Bind bind) {
    String name = bind.portal();
    Prepared prepared = statement(bind.statement());
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new SqlError("42P03", "cursor \"" + name + "\" already exists");
    }
    if (portals.size() >= MAX_PORTALS) {
      throw new SqlError(SqlError.LIMIT_EXCEEDED, "a session can keep " + MAX_PORTALS + " portals");
    }
    var portal =
        new Portal(
            connection,
            prepared.parsed,
            prepared.bind(bind),
            bind.arguments(),
            prepared.description.columns());
    portal.keep(name);
    return drop(portals.put(name, portal))
        .thenCompose(_ -> unlessClosed(portal::open))
        .thenRun(() -> wire.send(Backend.Signal.BIND_COMPLETE));
  }

  private CompletableFuture<?> describe(Frontend.Describe describe) {
    if (describe.portal()) {
      wire.send(portal(describe.name()).description());
    } else {
      Prepared prepared = statement(describe.name());
      wire.send(new Backend.ParameterDescription(prepared.description.parameterTypes()));
      wire.send(Portal.description(prepared.description.columns(), List.of()));
    }
    return Futures.done();
  }

  private CompletableFuture<?> execute(Frontend.Execute execute) {
    Portal portal = portal(execute.portal());
    portal.begin(execute.portal());
    return run(portal, execute.maxRows(), false);
  }

  private CompletableFuture<?> close(Frontend.Close close) {
    if (!close.portal()) {
      forget(close.name());
    }
    return drop(close.portal() ? portals.remove(close.name()) : null)
        .thenRun(() -> wire.send(Backend.Signal.CLOSE_COMPLETE));
  }

  private CompletableFuture<?> sync() {
    return session.status() == 'I'
        ? finishLatest(false).thenCompose(_ -> session.sync())
        : Futures.done();
  }

  /** With {@code commits}, an implicit transaction commits before the client hears of success. */
  private CompletableFuture<?> run(Portal portal, int maxRows, boolean commits) {
    return makeWayFor(portal)
        .thenCompose(_ -> unlessClosed(() -> fetch(portal, maxRows)))
        .thenCompose(
            result -> commits ? session.sync().thenApply(_ -> result) : completedFuture(result))
        .thenAccept(
            result ->
                wire.send(
                    result.isEmpty()
                        ? Backend.Signal.PORTAL_SUSPENDED
                        : completed(portal.parsed, result.get())));
  }

  private CompletableFuture<?> makeWayFor(Portal next) {
    Parsed.Kind kind = next.parsed.kind();
    if (next == latest) {
      return Futures.done();
    } else if (kind == Parsed.Kind.ROLLBACK) {
      session.cancel();
    } else if (kind == Parsed.Kind.COMMIT) {
      return finishLatest(false)
          .whenComplete(
              (_, error) -> {
                if (error != null) {
                  session.close();
                }
              });
    }
    return kind.writes() ? finishAllReads() : finishLatest(true);
  }

  /** A portal that reads must not see what is written after its Bind, fetched from yet or not. */
  private CompletableFuture<?> finishAllReads() {
    CompletableFuture<?> finished = finishLatest(true);
    for (Portal portal : portals.values()) {
      if (portal.isUnstartedRead()) {
        finished = finished.thenCompose(_ -> unlessClosed(portal::runAhead));
      }
    }
    return finished;
  }

  private CompletableFuture<Optional<StatementResult>> fetch(Portal portal, int maxRows) {
    latest = portal;
    Parsed parsed = portal.parsed;
    switch (parsed.kind()) {
      case COPY_IN -> {
        return session
            .copy(parsed, portal.statement)
            .thenCompose(connection::receive)
            .thenApply(Optional::of);
      }
      case BEGIN ->
          warnIf(session.status() == 'T', "25001", "there is already a transaction in progress");
      case COMMIT, ROLLBACK -> {
        warnIf(session.status() == 'I', "25P01", "there is no transaction in progress");
        dropPortals();
      }
      case DEALLOCATE -> {
        if (!parsed.name().isEmpty() && session.status() != 'E') {
          statement(parsed.name());
        }
      }
      default -> {}
    }
    return portal.fetch(maxRows);
  }

  private Backend completed(Parsed parsed, StatementResult result) {
    if (parsed.kind() == Parsed.Kind.DEALLOCATE && !parsed.name().isEmpty()) {
      forget(parsed.name());
    } else if (parsed.kind() == Parsed.Kind.DEALLOCATE || parsed.kind() == Parsed.Kind.DISCARD) {
      List.copyOf(statements.keySet()).forEach(this::forget);
    }
    return parsed.kind() == Parsed.Kind.EMPTY
        ? Backend.Signal.EMPTY_QUERY
        : new Backend.CommandComplete(result.tag());
  }

  /** A client that has gone while a commit was under way must not open another transaction. */
  private <T> CompletableFuture<T> unlessClosed(Supplier<CompletableFuture<T>> work) {
    return connection.isClosed() ? failedFuture(Session.clientLost()) : work.get();
  }

  private CompletableFuture<?> finishLatest(boolean keepRows) {
    return latest == null ? Futures.done() : latest.finish(keepRows);
  }

  private static CompletableFuture<?> drop(@Nullable Portal portal) {
    if (portal == null) {
      return Futures.done();
    }
    portal.release();
    return portal.finish(false);
  }

  private void forget(String name) {
    Prepared forgotten = statements.remove(name);
    if (forgotten != null) {
      statementChars -= forgotten.size();
      connection.release(name, forgotten);
    }
  }

  private void warnIf(boolean odd, String sqlState, String message) {
    if (odd) {
      wire.send(Backend.Report.notice("WARNING", sqlState, message));
    }
  }

  private Prepared statement(String name) {
    Prepared prepared = statements.get(name);
    if (prepared == null) {
      throw new SqlError("26000", "prepared statement \"" + name + "\" does not exist");
    }
    return prepared;
  }

  private Portal portal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlError("34000", "portal \"" + name + "\" does not exist");
    }
    return portal;
  }
}
