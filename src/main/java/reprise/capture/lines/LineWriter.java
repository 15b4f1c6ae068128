package reprise.capture.lines;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import reprise.model.Touch;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes what {@link LineParser} reads. */
final class LineWriter {
  private LineWriter() {}

  static void write(Line line, StringBuilder out) {
    out.append("{\"ts\": ").append(line.ts()).append(", \"session\": ").append(line.session());
    out.append(", \"type\": \"").append(word(line.type())).append("\", \"objects\": ");
    array(line.objects(), LineWriter::string, out);
    if (!line.touches().isEmpty()) {
      array(line.touches(), LineWriter::touch, out.append(", \"touches\": "));
    }
    if (line.kind() != line.type()) {
      out.append(", \"kind\": \"").append(word(line.kind())).append('"');
    }
    if (line.snapshotNode()) {
      out.append(", \"snapshot_node\": true");
    }
    out.append("}\n");
  }

  static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static void touch(Touch touch, StringBuilder out) {
    string(
        touch.table(),
        out.append("{\"mode\": \"").append(word(touch.mode())).append("\", \"table\": "));
    // An import takes no bounds for an amendment.
    if (!touch.isWholeTable() && touch.mode() != Touch.Mode.AMEND) {
      out.append(", \"low\": ").append(touch.low()).append(", \"high\": ").append(touch.high());
    }
    out.append('}');
  }

  private static void string(String text, StringBuilder out) {
    JsonStringEncoder.getInstance().quoteAsString(text, out.append('"'));
    out.append('"');
  }

  private static <T> void array(
      List<T> items, BiConsumer<T, StringBuilder> item, StringBuilder out) {
    out.append('[');
    for (int i = 0; i < items.size(); i++) {
      item.accept(items.get(i), out.append(i == 0 ? "" : ", "));
    }
    out.append(']');
  }
}
