package reprise.postgres.state.base;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Chooses the entries of a large dump that a trial restores. What a server may lack or reject shows
 * in a definition's words, such as a type, a collation or a clause. So an entry is left out if it
 * only repeats earlier ones under other names, and no chosen one depends on it.
 */
final class RehearsedEntries {
  /** Fewer are restored in about the time that choosing takes. */
  static final int FEWEST = 500;

  private static final String NUMEROUS =
      "TABLE(?! ATTACH)|SEQUENCE|DEFAULT(?! ACL)|(FK |CHECK )?CONSTRAINT|INDEX(?!"
          + " ATTACH)|VIEW|TRIGGER|ACL|COMMENT";
  private static final Pattern HEADER =
      Pattern.compile("(?m)^-- TOC entry (\\d+) .*\n(?:-- Dependencies: ([\\d ]+)\n)?");
  private static final int WORDS_TOGETHER = 3;

  private final Set<String> names = new HashSet<>();
  private final Set<List<String>> phrases = new HashSet<>();

  private RehearsedEntries(Catalog production) {
    for (Catalog.Relation relation : production.relations()) {
      names.add(relation.name());
      relation.columns().forEach(it -> names.add(it.name()));
    }
    production.sequences().forEach(it -> names.add(it.name()));
  }

  /** {@code script} is what a verbose pg_restore prints of them. */
  static List<TocEntry> among(List<TocEntry> entries, String script, Catalog production) {
    var texts = new HashMap<String, String>();
    var needs = new HashMap<String, List<String>>();
    List<MatchResult> headers = HEADER.matcher(script).results().toList();
    for (int i = 0; i < headers.size(); i++) {
      MatchResult header = headers.get(i);
      int end = i + 1 < headers.size() ? headers.get(i + 1).start() : script.length();
      texts.merge(header.group(1), script.substring(header.end(), end), String::concat);
      if (header.group(2) != null) {
        needs.put(header.group(1), List.of(header.group(2).split(" ")));
      }
    }
    var seen = new RehearsedEntries(production);
    var due = new ArrayDeque<String>();
    for (TocEntry entry : entries) {
      String text = texts.get(entry.id());
      if (!entry.is(NUMEROUS) || text == null || seen.learns(entry, Tokens.of(text))) {
        due.add(entry.id());
      }
    }
    Set<String> chosen = withAllNeeded(due, needs);
    return entries.stream().filter(it -> chosen.contains(it.id())).toList();
  }

  private static Set<String> withAllNeeded(
      ArrayDeque<String> due, Map<String, List<String>> needs) {
    var all = new HashSet<String>();
    while (!due.isEmpty()) {
      String id = due.remove();
      if (all.add(id)) {
        due.addAll(needs.getOrDefault(id, List.of()));
      }
    }
    return all;
  }

  /** Whether the entry has a phrase that is new. */
  private boolean learns(TocEntry entry, Tokens sql) {
    var words = new ArrayList<String>();
    for (int i = 0; i < sql.size(); i++) {
      words.add(isOwnName(entry, sql, i) ? "" : sql.get(i).text());
    }
    int known = phrases.size();
    for (int i = 0; i + WORDS_TOGETHER <= words.size(); i++) {
      phrases.add(List.copyOf(words.subList(i, i + WORDS_TOGETHER)));
    }
    return phrases.size() > known;
  }

  private boolean isOwnName(TocEntry entry, Tokens sql, int index) {
    if (sql.is(index, Token.Kind.STRING)) {
      return entry.is("COMMENT") || sql.name(index + 2).equals("regclass");
    }
    // pg_restore itself writes the command that sets an owner, and quotes only where it must.
    return (sql.is(index, Token.Kind.QUOTED_NAME) || sql.is(index + 1, "owner", "to"))
        && (sql.isAny(index - 1, Set.of("constraint", "index", "trigger"))
            || (names.contains(sql.name(index)) && !isUsed(sql, index)));
  }

  /** A type, a collation or a routine may have the name of some column. */
  private static boolean isUsed(Tokens sql, int index) {
    int first = sql.is(index - 1, ".") ? index - 2 : index;
    return sql.is(first - 1, Token.Kind.QUOTED_NAME)
        || sql.isAny(first - 1, Set.of("::", "collate", "using"))
        || (sql.is(index + 1, "(")
            && sql.get(index + 1).start() == sql.get(index).end()
            && !sql.is(first - 1, "references"));
  }
}
