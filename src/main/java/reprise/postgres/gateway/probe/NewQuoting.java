package reprise.postgres.gateway.probe;

import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import reprise.model.Done;
import reprise.postgres.gateway.statement.KeywordPattern;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hazards.Quoting.Piece;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/**
 * Ends all probing once clients' schema changes may have given a deferred trigger a new way to its
 * session's query, for which it would get the gateway's COMMIT. The pieces of that may come in any
 * order, and through any gateways. A gateway's workers share it.
 */
public final class NewQuoting {
  private static final String CAUSE =
      "a client's schema change may have made a deferred trigger that reads its query's text";
  private static final KeywordPattern WORTH_A_LOOK = new KeywordPattern("", "create|alter", "\\b");
  private static final Set<String> MAY_DEFINE = Tokens.words("create alter do");
  private static final Set<String> CODE = Tokens.words("function procedure routine trigger do");
  private static final Set<String> KEEP_AN_EXPRESSION =
      Tokens.words("view rule default check policy");
  private static final Set<String> WAYS_TO_A_TABLE =
      Tokens.words("view rule partition inherit inherits rename cascade");
  private static final Pattern CONSTRAINT_TRIGGER =
      Pattern.compile("(?i)\\bconstraint\\s+trigger\\b");
  private static final Pattern DEFERRABLE = Pattern.compile("(?i)\\bdeferr(able|ed)\\b");

  private final ProbeVeto veto;
  private final Function<Hazards.Quoting.Pieces, CompletableFuture<Done>> tellPeers;
  private final Set<Piece> seen = EnumSet.noneOf(Piece.class);

  public NewQuoting(
      ProbeVeto veto, Function<Hazards.Quoting.Pieces, CompletableFuture<Done>> tellPeers) {
    this.veto = veto;
    this.tellPeers = tellPeers;
  }

  public synchronized void reset(Hazards.Quoting atStart) {
    seen.clear();
    if (atStart.defers()) {
      seen.add(Piece.DEFERRED_TRIGGER);
    }
  }

  /** Completes once every gateway knows. */
  public CompletableFuture<Done> announce(Set<Piece> brought) {
    hear(new Hazards.Quoting.Pieces(brought));
    return tellPeers.apply(soFar());
  }

  public synchronized Done hear(Hazards.Quoting.Pieces news) {
    seen.addAll(news.all());
    if (seen.size() == Piece.values().length) {
      veto.set(CAUSE);
    }
    return Done.DONE;
  }

  public synchronized Hazards.Quoting.Pieces soFar() {
    return new Hazards.Quoting.Pieces(Set.copyOf(seen));
  }

  public static Set<Piece> broughtBy(String query, Hazards.Quoting known) {
    if (!WORTH_A_LOOK.isIn(query)) {
      return Set.of();
    }
    var found = EnumSet.noneOf(Piece.class);
    for (String statement : Lexer.statements(query)) {
      Tokens sql = Tokens.of(statement);
      if (!sql.isAny(0, MAY_DEFINE)) {
        continue;
      }
      if (CONSTRAINT_TRIGGER.matcher(ProbeVeto.withoutComments(sql)).find()
          && DEFERRABLE.matcher(statement).find()) {
        found.add(Piece.DEFERRED_TRIGGER);
      }
      if (((sql.hasAny(CODE) || sql.hasAny(KEEP_AN_EXPRESSION)) && Hazards.Quoting.isIn(statement))
          || (sql.hasAny(CODE) && ProbeVeto.names(sql, known.readers()))
          || (sql.hasAny(WAYS_TO_A_TABLE) && ProbeVeto.names(sql, known.atCommit()))) {
        found.add(Piece.READER);
      }
    }
    return found;
  }
}
