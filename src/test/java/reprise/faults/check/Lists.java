package reprise.faults.check;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the tags in statements and rows. */
public final class Lists {
  private static final Pattern TAG = Pattern.compile("#[\\w.-]+;");

  private Lists() {}

  public static List<String> tags(String text) {
    return TAG.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Each key's tags. */
  public static SortedMap<Long, List<String>> byKey(List<String> rows) {
    var lists = new TreeMap<Long, List<String>>();
    rows.forEach(row -> lists.put(Long.parseLong(row.substring(0, row.indexOf('|'))), tags(row)));
    return lists;
  }

  static <T> boolean startsWith(List<T> list, List<T> start) {
    return start.size() <= list.size() && list.subList(0, start.size()).equals(start);
  }
}
