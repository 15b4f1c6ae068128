package reprise.postgres.directions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static reprise.postgres.raw.PortalNames.NAME;
import static reprise.postgres.raw.PortalNames.REFCURSOR;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;
import reprise.postgres.raw.Exchange;

/**
 * Pairs the names that two servers gave to a session's cursors. A function that returns an unnamed
 * one returns a number from a counter, which began long before the capture.
 */
public final class UnnamedPortals {
  private static final int MAX_KEPT = 1024;

  /** The test server's names, by production's. */
  private final LinkedHashMap<String, String> names = new LinkedHashMap<>();

  /** Whether the statement's result has a column of cursors. */
  public static boolean areIn(Statement statement) {
    return statement.columnTypes().contains(REFCURSOR);
  }

  /** The first ones of a captured result. An earlier release's gateway kept only its sample. */
  public static List<String> returnedBy(Exchange call) {
    return call.outcome.failed() || !areIn(call.statement) || !call.portals.isEmpty()
        ? call.portals
        : NAME.matcher(new String(call.outcome.sample(), ISO_8859_1))
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();
  }

  /** The statement with the test server's names. */
  public String translate(String sql) {
    return names.isEmpty() || !sql.contains("<unnamed portal ")
        ? sql
        : NAME.matcher(sql).replaceAll(name -> names.getOrDefault(name.group(), name.group()));
  }

  /** The arguments with the test server's names. */
  public List<byte @Nullable []> translate(List<byte @Nullable []> arguments) {
    if (names.isEmpty()) {
      return arguments;
    }
    var translated = new ArrayList<byte @Nullable []>();
    for (byte[] value : arguments) {
      String name = value == null ? null : names.get(new String(value, ISO_8859_1));
      translated.add(name == null ? value : name.getBytes(ISO_8859_1));
    }
    return translated;
  }

  /**
   * Passes a result on with production's names. The first are {@code captured}, in their order, and
   * from there on both servers count alike.
   */
  public Pipe.Listener renaming(List<String> captured, Pipe.Listener next) {
    var unpaired = new ArrayDeque<>(captured);
    var paired = new LinkedHashMap<String, String>();
    return frame -> {
      if (frame.type() != 'D') {
        next.reply(frame);
        return;
      }
      var row = new ArrayList<byte @Nullable []>();
      for (byte[] value : Fields.values(frame.body())) {
        String text = value == null ? "" : new String(value, ISO_8859_1);
        if (!paired.containsKey(text) && NAME.matcher(text).matches()) {
          String name =
              unpaired.isEmpty() ? countedOn(text, paired.lastEntry()) : unpaired.remove();
          paired.put(text, name);
          names.put(name, text);
        }
        String production = paired.get(text);
        row.add(production == null ? value : production.getBytes(ISO_8859_1));
      }
      var out = new ByteWriter();
      new Backend.DataRow(row).writeTo(out);
      next.reply(new Frame(out.toArray(), 0, out.size()));
    };
  }

  /** Call it between transactions, when their cursors are closed. */
  public void forgetOldest() {
    while (names.size() > MAX_KEPT) {
      names.pollFirstEntry();
    }
  }

  private static String countedOn(String name, Map.Entry<String, String> pair) {
    long lead = number(pair.getValue()) - number(pair.getKey());
    return "<unnamed portal " + (number(name) + lead) + ">";
  }

  private static long number(String name) {
    return Long.parseLong(NAME.matcher(name).replaceFirst("$1"));
  }
}
