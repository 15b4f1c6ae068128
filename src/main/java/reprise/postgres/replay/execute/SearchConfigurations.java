package reprise.postgres.replay.execute;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.cut.SessionChange;

/** A cut may repeat the SET of a superseded text search configuration that is gone by then. */
final class SearchConfigurations {
  private SearchConfigurations() {}

  /** Whether the first change sets one that another replaces before anything may use it. */
  static boolean isUnused(List<SessionChange> changes) {
    SessionChange first = changes.getFirst();
    if (first.kind() != SessionChange.Kind.SET
        || !first.name().toLowerCase(Locale.ROOT).contains("default_text_search_config")) {
      return false;
    }
    for (SessionChange later : changes.subList(1, changes.size())) {
      if (later.kind() == SessionChange.Kind.PREPARE
          || computes(Tokens.of(later.call().statement().text()))) {
        return false;
      } else if (later.kind() == first.kind() && later.name().equals(first.name())) {
        return true;
      }
    }
    return false;
  }

  private static boolean computes(Tokens sql) {
    return sql.text().contains("@@")
        || IntStream.range(0, sql.size())
            .anyMatch(
                i ->
                    (sql.is(i, "(") && !sql.is(i - 1, "set_config"))
                        || (sql.is(i, "::") && !sql.is(i + 1, "text")));
  }
}
