package reprise.postgres.gateway.proxy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.postgres.gateway.probe.NewQuoting;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.redact.NewPasswords;
import reprise.postgres.gateway.statement.Deallocation;
import reprise.postgres.gateway.statement.NewCode;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.gateway.statement.ReadAnalyst;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Futures;

/**
 * What is read from a message's text before a session recorder takes it. A large one is read off
 * the loop.
 */
final class Preview {
  private static final List<String> ON_ROWS = List.of("select ", "insert ", "update ", "delete ");

  final @Nullable String veto;
  final boolean deallocates;
  final Set<Hazards.Quoting.Piece> quoting;
  final List<NewCode> newCode;
  final Set<String> newPasswords;
  final Set<String> redefined;

  /** Set for a Query. */
  final @Nullable SimpleQuery query;

  /** Those of its large statements, by their text. */
  final Map<String, StatementShapes.Shape> shapes = new HashMap<>(0);

  Preview(Sql sql, boolean simple, Recording recording, ReportedSettings settings) {
    String text = sql.text();
    boolean onRows = isOneStatementOnRows(text);
    veto = onRows ? null : ProbeVeto.calledForBy(text, recording.hazards.answering());
    deallocates = Deallocation.isBroughtBy(text, recording.hints.deallocating());
    quoting = onRows ? Set.of() : NewQuoting.broughtBy(text, recording.hazards.quoting());
    newCode = onRows ? List.of() : NewCode.in(text);
    newPasswords = onRows ? Set.of() : NewPasswords.in(sql);
    redefined = onRows ? Set.of() : ReadAnalyst.redefinedBy(text);
    query = simple ? new SimpleQuery(sql, settings, recording.hazards) : null;
  }

  /** The other gateways learn of a change that concerns them before the server does. */
  CompletableFuture<Done> announce(Worker worker, Recording recording) {
    if (veto != null) {
      return worker.commons.veto().announce(veto).thenApplyAsync(done -> done, worker.env);
    }
    CompletableFuture<Done> known =
        deallocates ? worker.commons.deallocation().announce() : Futures.done();
    if (!quoting.isEmpty()) {
      known = worker.commons.quoting().announce(quoting).thenCombine(known, (done, _) -> done);
    }
    if (!newCode.isEmpty()) {
      known = recording.exposures.announce(newCode).thenCombine(known, (done, _) -> done);
    }
    if (!redefined.isEmpty()) {
      worker.commons.redefine().accept(redefined);
    }
    if (!newPasswords.isEmpty()) {
      known =
          recording.exposures.announcePasswords(newPasswords).thenCombine(known, (done, _) -> done);
    }
    return known.isDone() ? known : known.thenApplyAsync(done -> done, worker.env);
  }

  /** Most texts are plainly so, and define nothing. */
  private static boolean isOneStatementOnRows(String text) {
    int semicolon = text.indexOf(';');
    for (String word : ON_ROWS) {
      if (text.regionMatches(true, 0, word, 0, word.length())) {
        return semicolon < 0 || semicolon == text.length() - 1;
      }
    }
    return false;
  }

  void readLargeStatements(Sql sql, StatementShapes reader) {
    if (query == null) {
      shapes.put(sql.text(), reader.read(sql.text()));
      return;
    }
    for (int i = 0; i < query.parts.size(); i++) {
      if (ParseCost.isLarge(query.parts.get(i))) {
        shapes.computeIfAbsent(query.readAhead(i).shapeText(), reader::read);
      }
    }
  }
}
