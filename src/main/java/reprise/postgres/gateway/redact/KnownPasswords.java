package reprise.postgres.gateway.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the server's passwords in a result by their value, whatever code has led to them. */
public final class KnownPasswords {
  /** A stretch that no quoting or encoding changes, and that other data is unlikely to have. */
  private static final Pattern TELLING = Pattern.compile("[ -~&&[^\"'\\\\<>\\&]]{8,}");

  /** Each costs a search of every result. */
  private static final int MOST_NEW_SIGNS = 1_000;

  private final int most;
  private final Set<String> brought = new HashSet<>();
  private volatile List<String> signs;

  /** Each has a character for each byte. */
  public KnownPasswords(Set<String> passwords) {
    signs = passwords.stream().flatMap(it -> signsOf(it).stream()).distinct().toList();
    most = signs.size() + MOST_NEW_SIGNS;
  }

  /** Takes some that are set during the capture. */
  synchronized void add(Set<String> passwords) {
    passwords.stream().limit(MOST_NEW_SIGNS - (long) brought.size()).forEach(brought::add);
    Stream<String> added = passwords.stream().flatMap(it -> signsOf(it).stream());
    signs = Stream.concat(signs.stream(), added).distinct().limit(most).toList();
  }

  /** Those that were added. */
  synchronized Set<String> brought() {
    return Set.copyOf(brought);
  }

  /** {@code sample} is an outcome's. */
  public boolean areIn(byte[] sample) {
    return !signs.isEmpty() && signs.stream().anyMatch(new String(sample, ISO_8859_1)::contains);
  }

  /**
   * A short one counts only as a whole cell or line, in quotes, or as an option's or URL's part.
   */
  private static List<String> signsOf(String password) {
    List<String> telling = TELLING.matcher(password).results().map(MatchResult::group).toList();
    return !telling.isEmpty()
        ? telling
        : List.of(
            cell(password),
            cell(password + "\n"),
            '"' + password + '"',
            "=" + password,
            ":" + password + "@");
  }

  private static String cell(String value) {
    return "\0\0" + (char) (value.length() >> 8) + (char) (value.length() & 0xFF) + value;
  }
}
