package reprise.postgres.order.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Statement;
import reprise.pgwire.Fields;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.directions.UnnamedPortals;
import reprise.postgres.order.model.Cursors;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.PortalNames;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.postgres.sql.text.Tokens;

/** Gives each FETCH, MOVE and EXECUTE of one session its {@link Statement#origin}. */
final class Origins {
  /** A routine's cursors are other queries each, but a cursor for every row is one query. */
  private static final int MOST_PLACES = 16;

  private static final Set<String> FOR = Set.of("for");

  private final PreparedTexts prepared;

  /** The origins of the current transaction's cursors, and of those WITH HOLD, by their names. */
  private final Map<String, String> own = new HashMap<>(0);

  private final Map<String, String> held = new HashMap<>(0);

  /** The latest statement that ran code, which may have opened a cursor and not returned it. */
  private String lastCode = "";

  Origins(PreparedTexts prepared) {
    this.prepared = prepared;
  }

  /** Takes the session's next statement, whose own tokens are {@code sql}. */
  void follow(Exchange call, Tokens sql, Effects effects) {
    if (sql.is(0, "execute")) {
      call.statement = call.statement.withOrigin(prepared.textOf(sql.name(1)));
    } else if (Cursors.isFetch(sql)) {
      call.statement =
          call.statement.withOrigin(
              own.computeIfAbsent(sql.lastName(), name -> held.getOrDefault(name, lastCode)));
    }
    if (call.outcome.failed()) {
      return;
    }
    if (sql.is(0, "declare")) {
      int query = sql.find(2, FOR) + 1;
      close(sql.name(1));
      (sql.slice(0, query).has("with", "hold") ? held : own)
          .put(sql.name(1), sql.from(query).text());
    } else if (sql.is(0, "close", "all") || sql.is(0, "discard", "all")) {
      own.clear();
      held.clear();
    } else if (sql.is(0, "close")) {
      close(sql.name(1));
    } else if (UnnamedPortals.areIn(call.statement)) {
      noteReturned(call);
    } else if (Cursors.mayBeUsedByCode(sql, effects)) {
      lastCode = call.statement.label();
    }
  }

  void endTransaction() {
    own.clear();
  }

  private void close(String name) {
    own.remove(name);
    held.remove(name);
  }

  private void noteReturned(Exchange call) {
    var names = new LinkedHashSet<String>();
    List<Integer> types = call.statement.columnTypes();
    for (var rows = new ByteReader(call.outcome.sample()); rows.hasMore(); ) {
      List<byte @Nullable []> row = Fields.values(rows);
      for (int i = 0; i < Math.min(row.size(), types.size()); i++) {
        byte[] name = row.get(i);
        if (name != null && types.get(i) == PortalNames.REFCURSOR) {
          names.add(new String(name, UTF_8));
        }
      }
    }
    names.addAll(call.portals);
    lastCode = call.statement.label();
    int place = 0;
    for (String name : names) {
      own.put(name, ++place > MOST_PLACES ? lastCode : "cursor_" + place + " OF " + lastCode);
    }
  }
}
