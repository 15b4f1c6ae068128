package reprise.store.kv;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/** The open capture window and the latest closed ones, with their rosters and pins. */
final class Windows {
  private static final long OPEN = Long.MAX_VALUE;

  /** Unpinned windows are remembered, up to this many, so that late repeats get their answers. */
  private static final int REMEMBERED = 64;

  private final List<Span> spans = new ArrayList<>();

  /** A window. It covers timestamps from its base up to but without its end. */
  static final class Span {
    final Window window;

    /** In the order of joining, which gives each incarnation its seat. */
    final List<String> roster = new ArrayList<>();

    long end = OPEN;
    private boolean basePinned = true;
    private boolean endPinned = true;

    private Span(Window window) {
      this.window = window;
    }

    boolean isOpen() {
      return end == OPEN;
    }

    void unpin() {
      basePinned = false;
      endPinned = isOpen();
    }

    private long oldestPin() {
      return basePinned ? window.timestamp() : endPinned ? end : Long.MAX_VALUE;
    }
  }

  void open(Window window) {
    if (spans.size() >= REMEMBERED) {
      spans.stream().filter(span -> !span.endPinned).findFirst().ifPresent(spans::remove);
    }
    spans.add(new Span(window));
  }

  Span latest() {
    return spans.getLast();
  }

  @Nullable Span current() {
    return spans.isEmpty() || !latest().isOpen() ? null : latest();
  }

  @Nullable Span named(String folder) {
    return spans.stream()
        .filter(span -> span.window.folder().equals(folder))
        .findAny()
        .orElse(null);
  }

  @Nullable Span at(long timestamp) {
    for (int i = spans.size() - 1; i >= 0; i--) {
      Span span = spans.get(i);
      if (timestamp >= span.window.timestamp()) {
        return timestamp < span.end ? span : null;
      }
    }
    return null;
  }

  long oldestPin() {
    return spans.stream().mapToLong(Span::oldestPin).min().orElse(Long.MAX_VALUE);
  }

  void write(ByteWriter out) {
    out.varint(spans.size());
    for (Span span : spans) {
      out.value(span.window, KvCodecs.WINDOW);
      out.varint(span.end).bool(span.basePinned).bool(span.endPinned);
      out.list(span.roster, Codec.STRING);
    }
  }

  static Windows read(ByteReader in) {
    var windows = new Windows();
    for (int left = in.count(); left > 0; left--) {
      var span = new Span(in.value(KvCodecs.WINDOW));
      span.end = in.varint();
      span.basePinned = in.bool();
      span.endPinned = in.bool();
      span.roster.addAll(in.list(Codec.STRING));
      windows.spans.add(span);
    }
    return windows;
  }
}
