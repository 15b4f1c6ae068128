package reprise.postgres.order.doubt;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.sql.text.Tokens;

/**
 * How much a statement that cannot be followed may do, by the words in its code. Dynamic SQL is
 * built from that code's strings, so their words count too.
 */
public final class UnfollowedCode {
  private static final Set<String> OF_ROWS = Tokens.words("select insert update delete merge");
  private static final Set<String> OF_SCHEMA =
      Tokens.words("create alter drop truncate refresh grant revoke");
  private static final Pattern COMMAND = Pattern.compile("(?:^|[;()'])\\s*+(\\w++)\\s");

  /** A write whose table's name has a placeholder, or goes on behind the string. */
  private static final Pattern COMPUTED_TABLE =
      Pattern.compile(
          "(?:^|[;()'])\\s*+(?:(?:insert|merge)\\s+into|update|delete\\s+from|truncate)\\s++"
              + "(?:table\\s++)?+(?:only\\s++)?+(?:[\\w\"%$]*+\\.)?+\"?+(\\w*+)(?:%|\\z)");

  /**
   * The start of a schema change that makes, attaches or detaches no partition, nor is an index.
   */
  private static final Pattern OTHER_DEFINITION =
      Pattern.compile(
          "\\b(?!create\\s+(?:unique\\s+)?index\\b"
              + "|create\\s+table\\b%1$spartition\\s+of\\b|alter\\s+table\\b%1$s(?:at|de)tach\\s+partition\\b)%2$s"
                  .formatted(
                      "(?:(?!\\b(?:create|alter|drop)\\b)[^;(]){0,200}",
                      "(?:create|alter|drop)\\b"));

  private static final Pattern OF_MORE =
      Pattern.compile(
          "temp(orary)?|pg_temp|unlogged|replica|always|prepare|hold|set_config|setval|lo_.*|lowrite|pg_.*advisory.*");

  /** What it may change. */
  public enum Reach {
    ROWS,
    SCHEMA,
    /** Also its session, or what no row change shows. */
    ANYTHING
  }

  /**
   * {@code words} are all those of its code, and {@code commands} those that may begin one in its
   * strings. {@code prefixes} begin the names that it computes of tables to write.
   *
   * @param beyondPartitions whether its code may define more than partitions and indexes
   */
  public record Extent(
      Reach reach,
      Set<String> words,
      Set<String> commands,
      Set<String> prefixes,
      boolean beyondPartitions) {}

  private final Schema schema;
  private final Cache<Effects, Extent> known =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  public UnfollowedCode(Schema schema) {
    this.schema = schema;
  }

  public Extent of(Footprint footprint) {
    return known.get(footprint.effects, _ -> read(footprint));
  }

  private Extent read(Footprint footprint) {
    Effects effects = footprint.effects;
    var words = new HashSet<String>();
    var quoted = new HashSet<String>();
    var commands = new HashSet<String>();
    var prefixes = new HashSet<String>();
    Tokens sql = effects.command();
    List<String> texts =
        Stream.concat(
                effects.routines().stream().map(Catalog.Routine::body),
                IntStream.range(0, sql.is(0, "do") ? sql.size() : 0).mapToObj(sql::string))
            .toList();
    texts.forEach(code -> collect(Tokens.of(code), words, quoted, commands, prefixes));
    boolean beyondPartitions =
        texts.stream()
            .map(it -> spelled(Tokens.of(it)))
            .anyMatch(UnfollowedCode::definesBeyondPartitions);
    words.addAll(quoted);
    boolean hasCommands = words.contains("execute") && !Collections.disjoint(quoted, OF_ROWS);
    effects.routines().forEach(it -> quoted.remove(it.name()));
    if (words.stream().anyMatch(OF_MORE.asMatchPredicate())
        || schema.catalog().routines().stream()
            .anyMatch(it -> it.volatility().equals("v") && quoted.contains(it.name()))
        || new SessionResidue(footprint).runsForeignCode()) {
      return new Extent(Reach.ANYTHING, words, commands, prefixes, beyondPartitions);
    }
    return new Extent(
        !Collections.disjoint(words, OF_SCHEMA)
            ? Reach.SCHEMA
            : hasCommands ? Reach.ROWS : Reach.ANYTHING,
        words,
        commands,
        prefixes,
        beyondPartitions);
  }

  static boolean definesBeyondPartitions(String text) {
    return OTHER_DEFINITION.matcher(text.toLowerCase(Locale.ROOT)).find();
  }

  /** Its words and what its strings hold, so that a command in several strings is whole. */
  private static String spelled(Tokens code) {
    return IntStream.range(0, code.size())
        .mapToObj(i -> code.is(i, ";") ? ";" : code.name(i) + code.string(i))
        .collect(Collectors.joining(" "));
  }

  /** A trigger compares TG_OP with a string of one word, which is no command. */
  private static void collect(
      Tokens code,
      Set<String> words,
      Set<String> quoted,
      Set<String> commands,
      Set<String> prefixes) {
    for (int i = 0; i < code.size(); i++) {
      words.add(code.name(i));
      if (!code.string(i).isEmpty() && !code.string(i).equals("TRUNCATE")) {
        collect(code.string(i), quoted, commands, prefixes);
      }
    }
  }

  static void collect(
      String string, Set<String> words, Set<String> commands, Set<String> prefixes) {
    String text = string.toLowerCase(Locale.ROOT);
    words.addAll(List.of(text.split("\\W+", -1)));
    COMMAND.matcher(text).results().forEach(it -> commands.add(it.group(1)));
    COMPUTED_TABLE.matcher(text).results().forEach(it -> prefixes.add(it.group(1)));
  }
}
