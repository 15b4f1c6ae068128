package reprise.postgres.raw;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.postgres.sql.text.PasswordMask;

/** How a result may show a password that the server keeps. Each is worse than the one before. */
public enum Exposure {
  NONE,
  /** Within code, a query or a setting, where the text around it tells that it is one. */
  IN_TEXT,
  /** As that, by SQL which is put together as it runs, and so may be any. */
  COMPUTED,
  /** As an option's value, which may come alone. */
  BARE;

  private static final Pattern OPTIONS =
      Pattern.compile(
          "(?i)\\b(_?pg_(user_mappings?|subscription|foreign_(server|table|data_wrapper)s?"
              + "|hba_file_rules)|(attfdw|fdw|srv|um|ft)options|subconninfo"
              + "|(user_mapping|foreign_(server|table|data_wrapper)|column)_options)\\b");

  private static final Pattern TEXTS =
      Pattern.compile(
          "(?i)\\b(pg_(proc|(mat)?views|rules|\\w*settings?|roles|user|shadow|\\w*statements"
              + "|stat_\\w*activity|read_file|get_(\\w*def|expr|function_\\w+))"
              + "|explain|information_schema|primary_conninfo)\\b");

  /** A statement that begins with EXECUTE runs a prepared one. */
  private static final Pattern COMPUTES =
      Pattern.compile("(?i)\\S(\\s++|\\b)(execute|\\w+_to_xml\\w*|crosstab|ts_stat)\\b");

  /** By what the code names itself, even in a string. */
  public static Exposure of(String code) {
    if (OPTIONS.matcher(code).find()) {
      return BARE;
    }
    return COMPUTES.matcher(code).find() ? COMPUTED : TEXTS.matcher(code).find() ? IN_TEXT : NONE;
  }

  public boolean mayCompute() {
    return compareTo(COMPUTED) >= 0;
  }

  public Exposure or(Exposure other) {
    return compareTo(other) >= 0 ? this : other;
  }

  /** What may be recorded of an outcome. It can be compared without its sample. */
  public Outcome censor(Outcome outcome) {
    boolean shows =
        this == BARE
            || (this != NONE && PasswordMask.areIn(new String(outcome.sample(), ISO_8859_1)));
    return shows
        ? new Outcome(
            outcome.sqlState(), outcome.rowCount(), outcome.digest(), new byte[0], outcome.micros())
        : outcome;
  }
}
