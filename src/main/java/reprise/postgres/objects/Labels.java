package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.text.Tokens;

/** Sees through the names that a statement's subqueries give to the columns of its tables. */
record Labels(Tokens sql, List<Mention> tables) {
  private static final Set<String> AFTER_LABEL = Tokens.words(", ) from");
  private static final Set<String> NO_LABELS = Tokens.words("end null true false");

  /** The columns that an expression may stand on. A label may stand for any that is used. */
  long columnsBehind(Tokens expression, Mention table) {
    boolean labelled =
        (sql.has("(", "select") || sql.has("(", "table"))
            && IntStream.range(0, expression.size())
                .anyMatch(i -> isGivenOutside(expression.name(i), expression));
    return labelled ? table.columnsUsed() : table.columnsIn(expression);
  }

  private boolean isGivenOutside(String name, Tokens expression) {
    return !name.isEmpty()
        && !NO_LABELS.contains(name)
        && tables.stream().noneMatch(it -> it.table.hasColumn(name))
        && itemsEndingIn(name, sql) > itemsEndingIn(name, expression);
  }

  private static long itemsEndingIn(String name, Tokens part) {
    return IntStream.range(0, part.size())
        .filter(i -> part.name(i).equals(name) && !part.is(i - 1, "::"))
        .filter(i -> i + 1 == part.size() || part.isAny(i + 1, AFTER_LABEL))
        .count();
  }
}
