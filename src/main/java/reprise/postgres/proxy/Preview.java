package reprise.postgres.proxy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.text.Sql;

/** What is read from a message's text before a tap takes it. A large one is read off the loop. */
final class Preview {
  private static final List<String> ON_ROWS = List.of("select ", "insert ", "update ", "delete ");

  final @Nullable String veto;
  final boolean deallocates;
  final List<NewCode> newCode;
  final Set<String> newPasswords;

  /** Set for a Query. */
  final @Nullable SimpleQuery query;

  /** Those of its large statements, by their text. */
  final Map<String, Shapes.Shape> shapes = new HashMap<>(0);

  Preview(Sql sql, boolean simple, Recording recording, ReportedSettings settings) {
    String text = sql.text();
    boolean onRows = isOneStatementOnRows(text);
    veto = onRows ? null : Veto.calledForBy(text, recording.hazards.answering());
    deallocates = Deallocation.isBroughtBy(text, recording.hints.deallocating());
    newCode = onRows ? List.of() : NewCode.in(text);
    newPasswords = onRows ? Set.of() : NewPasswords.in(sql);
    query = simple ? new SimpleQuery(sql, settings, recording.hazards) : null;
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

  void readLargeStatements(Sql sql, Shapes reader) {
    if (query == null) {
      shapes.put(sql.text(), reader.read(sql.text()));
      return;
    }
    for (int i = 0; i < query.parts.size(); i++) {
      if (Weight.isLarge(query.parts.get(i))) {
        shapes.computeIfAbsent(query.readAhead(i).shapeText(), reader::read);
      }
    }
  }
}
