package reprise.postgres.proxy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.text.Sql;

/** What is read from a message's text before a tap takes it. A large one is read off the loop. */
final class Preview {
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
    veto = Veto.calledForBy(text, recording.hazards.answering());
    deallocates = Deallocation.isBroughtBy(text, recording.hints.deallocating());
    newCode = NewCode.in(text);
    newPasswords = NewPasswords.in(sql);
    query = simple ? new SimpleQuery(sql, settings, recording.hazards) : null;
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
