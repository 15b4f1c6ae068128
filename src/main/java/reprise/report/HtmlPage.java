package reprise.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.host.PrivateFiles;
import reprise.model.Json;

/** Renders the templates in {@code src/main/jte}, and holds the little logic that they need. */
public final class HtmlPage {
  public static final int TABLE_ROWS = 30;
  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private HtmlPage() {}

  static String render(String template, Object model) {
    var page = new StringOutput();
    TemplateEngine.createPrecompiled(ContentType.Html).render(template, model, page);
    return page.toString();
  }

  /** Writes a page, and its model as JSON beside it. */
  public static void write(Path html, String template, Object model) {
    String name = html.getFileName().toString().replaceFirst("html$", "json");
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(model);
    PrivateFiles.write(html.resolveSibling(name), Words.escaped(json) + "\n");
    PrivateFiles.write(html, render(template, model));
  }

  public static String styles() {
    return resource(UPLOT + "uPlot.min.css") + resource("page.css");
  }

  public static String scripts() {
    return resource(UPLOT + "uPlot.iife.min.js") + resource("charts.js");
  }

  /** One run's line in the charts. */
  public record Series(String name, List<Speed.Point> points) {}

  /** The run's line, and production's for the same requests. Its latencies show if they compare. */
  public static List<Series> withProduction(Speed speed) {
    var production = new ArrayList<Speed.Point>();
    for (Speed.Point point : speed.timeline()) {
      Speed.Load it = point.production();
      if (it != null) {
        boolean alike = speed.timedAlike();
        production.add(
            new Speed.Point(
                point.second(),
                it.requestsPerSecond(),
                alike ? it.p50Micros() : 0,
                alike ? it.p99Micros() : 0,
                null));
      }
    }
    return production.isEmpty()
        ? List.of(new Series("", speed.timeline()))
        : List.of(new Series("replay ", speed.timeline()), new Series("production ", production));
  }

  public static String json(List<?> series) {
    return Json.MAPPER.writeValueAsString(series);
  }

  public static <T> List<T> first(List<T> items) {
    return items.subList(0, Math.min(items.size(), TABLE_ROWS));
  }

  public static String percent(long part, long whole) {
    return String.format(
        Locale.ROOT, "%.1f%%", 100.0 * (double) part / (double) Math.max(1, whole));
  }

  public static String parameters(List<@Nullable String> values) {
    return TerminalText.row(values, 1000);
  }

  /** Whether a value is to be marked: its row is not in the other result, nor it in its place. */
  public static boolean differs(Result result, Result other, int row, int column) {
    List<@Nullable String> values = result.rows().get(row);
    if (other.rows().contains(values)) {
      return false;
    }
    return result.rowCount() != other.rowCount()
        || row >= other.rows().size()
        || column >= other.rows().get(row).size()
        || !Objects.equals(values.get(column), other.rows().get(row).get(column));
  }

  private static String resource(String name) {
    try (InputStream in = requireNonNull(HtmlPage.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
