package reprise.postgres.text;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Masks the passwords in code that a replay never runs, and keeps its length and its syntax. */
public final class Credentials {
  /** As an option or a keyword argument, in a connection string, or in a URL. */
  private static final Pattern PASSWORD =
      Pattern.compile(
          "(?i)(password\\s*[=:]?\\s*['\"]+)([^'\"|\\n]+)(?=['\"])"
              + "|(password=)([^\\s'\"&;$%]+)"
              + "|(://[^\\s:/@'\"]+:)([^\\s@'\"]+)(?=@)");

  private Credentials() {}

  /** Leaves code that stays within the database as it is, since its values decide its results. */
  public static String maskIfOutgoing(String code) {
    return PASSWORD.matcher(code).find() && Outside.isInCode(code) ? mask(code) : code;
  }

  public static String mask(String code) {
    return PASSWORD
        .matcher(code)
        .replaceAll(
            match -> {
              int group = match.group(1) != null ? 1 : match.group(3) != null ? 3 : 5;
              return Matcher.quoteReplacement(
                  match.group(group) + "x".repeat(match.group(group + 1).length()));
            });
  }
}
