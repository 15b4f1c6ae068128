package reprise.postgres.replay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.server.Pipe;

/**
 * Pairs the names that two servers gave to a session's cursors. A function that returns an unnamed
 * one returns a number from a counter, which began long before the capture.
 */
public final class UnnamedPortals {
  private static final int REFCURSOR = 1790;
  private static final int MAX_KEPT = 1024;
  private static final Pattern NAME = Pattern.compile("<unnamed portal \\d+>");

  /** The test server's names, by production's. */
  private final LinkedHashMap<String, String> names = new LinkedHashMap<>();

  /** Whether the statement's result has a column of cursors. */
  public static boolean areIn(Statement statement) {
    return statement.columnTypes().contains(REFCURSOR);
  }

  /** Those in the first rows of a captured result. */
  public static List<String> returnedBy(Statement statement, Outcome outcome) {
    return outcome.failed() || !areIn(statement)
        ? List.of()
        : NAME.matcher(new String(outcome.sample(), ISO_8859_1))
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();
  }

  /** The statement with the test server's names. */
  String translate(String sql) {
    return names.isEmpty() || !sql.contains("<unnamed portal ")
        ? sql
        : NAME.matcher(sql).replaceAll(name -> names.getOrDefault(name.group(), name.group()));
  }

  /** The arguments with the test server's names. */
  List<byte @Nullable []> translate(List<byte @Nullable []> arguments) {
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

  /** Passes a result on with production's names, which are {@code captured} in their order. */
  Pipe.Listener renaming(List<String> captured, Pipe.Listener next) {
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
        if (!paired.containsKey(text) && !unpaired.isEmpty() && NAME.matcher(text).matches()) {
          paired.put(text, unpaired.element());
          remember(unpaired.remove(), text);
        }
        String production = paired.get(text);
        row.add(production == null ? value : production.getBytes(ISO_8859_1));
      }
      var out = new ByteWriter();
      new Backend.DataRow(row).writeTo(out);
      next.reply(new Frame(out.toArray(), 0, out.size()));
    };
  }

  private void remember(String production, String test) {
    names.put(production, test);
    if (names.size() > MAX_KEPT) {
      names.pollFirstEntry();
    }
  }
}
