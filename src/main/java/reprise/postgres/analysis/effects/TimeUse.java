package reprise.postgres.analysis.effects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import reprise.postgres.analysis.keys.RelativeTimes;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.text.CopiedTimes;
import reprise.postgres.sql.text.TimeWordParts;

/** How a statement may depend on the clock, or on its session's time zone. */
public final class TimeUse {
  public boolean readsClock;

  /** The indexes of the parameters that become dates or times. */
  public final Set<Integer> parameters = new HashSet<>(0);

  /** For each table, the columns whose text it may cast to a time. */
  public final Map<Table, Long> castColumns = new HashMap<>(0);

  /** It may cast any text that it reads to a time. */
  public boolean castsAnyText;

  /** It may take a time out of any document that it reads. */
  public boolean unpacksAnyText;

  /** It makes a time of some text that may be a part of any of its arguments or constants. */
  public boolean readsTextAsTime;

  /** It has a constant with a word such as {@code now}. */
  public boolean hasTimeWord;

  /** One of its constants is a document with such a word as a value. */
  public boolean hasTimeField;

  /** Its constants that are parts of such a word. */
  public final Set<String> timeWordParts = new HashSet<>(0);

  /** Its own text has a time whose meaning depends on the session's time zone. */
  public boolean hasZonedTime;

  /** So has a routine that it calls. */
  public boolean callsZonedTime;

  /** Its own text has a date whose order of fields depends on {@code DateStyle}. */
  public boolean hasStyledDate;

  /** It is a COPY into a column that may hold a date or a time. */
  public boolean copiesTimes;

  /** Takes a constant text that it may store. */
  public void noteText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    hasTimeWord |= CopiedTimes.isIn(bytes);
    hasTimeField |= RelativeTimes.isInDocument(text);
    String part = TimeWordParts.of(bytes);
    if (!part.isEmpty()) {
      timeWordParts.add(part);
    }
  }
}
