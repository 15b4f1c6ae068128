package reprise.postgres.raw;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.pgwire.Frame;

/** Collects the first names of unnamed cursors in a result, as its rows stream past. */
public final class PortalNames {
  public static final int REFCURSOR = 1790;
  public static final Pattern NAME = Pattern.compile("<unnamed portal (\\d{1,10})>");

  private static final int MOST = 256;
  private static final int LONGEST = 32;

  private final Set<String> names = new LinkedHashSet<>();

  /** A name may lie across two parts of a large row. */
  private String tail = "";

  public void add(Frame part) {
    if (names.size() == MOST) {
      return;
    }
    String text = tail + new String(part.bytes(), part.offset(), part.length(), ISO_8859_1);
    for (Matcher name = NAME.matcher(text); names.size() < MOST && name.find(); ) {
      names.add(name.group());
    }
    tail = text.substring(Math.max(0, text.length() - LONGEST));
  }

  public List<String> all() {
    return List.copyOf(names);
  }
}
