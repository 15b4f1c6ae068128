package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.text.Tokens;

/** The SET of an UPDATE, an upsert or a MERGE. {@code clauses} are all that follows that word. */
record Assignments(Tokens clauses) {
  static final Set<String> AFTER = Tokens.words("where from returning ;");
  private static final Set<String> CONSTANTS = Tokens.words("null true false current_timestamp");

  long columns(Table table) {
    return items().stream()
        .mapToLong(item -> table.mentioned(left(item)))
        .reduce(0, (a, b) -> a | b);
  }

  boolean usesDefault() {
    return list().has("default");
  }

  /** The columns that it may set to their defaults. */
  long defaulted(Table table) {
    return items().stream()
        .filter(item -> item.has("default"))
        .mapToLong(item -> table.mentioned(left(item)))
        .reduce(0, (a, b) -> a | b);
  }

  /** The columns that may get another value in each row. */
  List<String> computed() {
    return items().stream()
        .filter(Assignments::isComputed)
        .map(Assignments::left)
        .flatMap(left -> IntStream.range(0, left.size()).mapToObj(left::name))
        .toList();
  }

  /** Whether several runs leave the same values in any order. */
  boolean commute() {
    return !clauses.has("returning")
        && items().stream().allMatch(item -> adds(item) || item.has("select") || !isComputed(item));
  }

  /** Whether the write stores and returns nothing of the tables that it joins. */
  boolean useOnly(Mention target) {
    return Stream.of(list(), clauses.from(clauses.find(0, Set.of("returning")) + 1))
        .allMatch(part -> IntStream.range(0, part.size()).allMatch(i -> isOwn(target, part, i)));
  }

  private Tokens list() {
    return clauses.slice(0, clauses.find(0, AFTER));
  }

  private List<Tokens> items() {
    return list().split(",");
  }

  private static Tokens left(Tokens item) {
    return item.slice(0, item.find(0, Set.of("=")));
  }

  private static boolean isComputed(Tokens item) {
    return IntStream.range(left(item).size(), item.size()).anyMatch(i -> mayBeColumn(item, i));
  }

  private static boolean adds(Tokens item) {
    int operand = item.is(3, ".") && !item.is(2, "excluded") ? 4 : 2;
    return item.name(operand).equals(item.name(0)) && item.isAny(operand + 1, Set.of("+", "-"));
  }

  private static boolean isOwn(Mention target, Tokens part, int index) {
    if (part.is(index, "*")) {
      return index > 0 && !part.is(index - 1, ",");
    }
    return part.is(index + 1, ".")
        ? part.name(index).equals(target.alias)
        : !mayBeColumn(part, index) || target.table.hasColumn(part.name(index));
  }

  private static boolean mayBeColumn(Tokens sql, int index) {
    return !sql.name(index).isEmpty()
        && !sql.isAny(index, CONSTANTS)
        && !sql.is(index + 1, "(")
        && !sql.is(index - 1, "::");
  }
}
