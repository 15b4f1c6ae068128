package reprise.vault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Segment.Place;

/** One folder on one recorder: its segments, and where each key's copy lies. */
final class Folder {
  private static final Logger LOG = LoggerFactory.getLogger(Folder.class);
  private static final Pattern INDEX_FILE =
      Pattern.compile("((\\d{8})-(durable|recomputable))" + Pattern.quote(Segment.INDEX));

  /** What is known of a key. */
  static final class Entry {
    /** Null if the blob exists and there is no good copy here. */
    @Nullable Place place;

    boolean durable;

    /** Whether a copy here has gone bad. */
    boolean spoilt;

    /** Never synced, and not read since a restart, so a power loss may have torn it. */
    boolean doubtful;
  }

  private final Env env;
  private final String path;
  private final NavigableMap<String, Entry> entries = new TreeMap<>();
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Boolean, Segment> appending = new TreeMap<>();
  private int lastSegment;

  Folder(Env env, String path) {
    this.env = env;
    this.path = path;
  }

  /** Reads the indexes, oldest first, so that a repaired copy replaces the damaged one. */
  CompletableFuture<Done> load() {
    return Futures.forEach(env.disk().list(path), 1, this::loadFile);
  }

  private CompletableFuture<?> loadFile(String file) {
    Matcher name = INDEX_FILE.matcher(file.replace(Segment.DATA, Segment.INDEX));
    if (!name.matches()) {
      return Futures.done();
    }
    lastSegment = Math.max(lastSegment, Integer.parseInt(name.group(2)));
    if (!file.endsWith(Segment.INDEX)) {
      return Futures.done();
    }
    var segment = new Segment(env, path + "/" + name.group(1), name.group(3).equals("durable"));
    segments.add(segment);
    return segment
        .load(
            (key, place) -> {
              add(key, place);
              Entry entry = requireNonNull(entries.get(key));
              entry.doubtful = !entry.durable;
              if (!place.withinFile()) {
                lose(key, place);
              }
            })
        .exceptionallyCompose(
            error -> {
              if (Failure.is(Failure.Kind.BAD_INPUT, error)) {
                return failedFuture(error);
              }
              LOG.warn("cannot read {}/{}: {}", path, file, Failure.describe(error));
              return Futures.done();
            });
  }

  @Nullable Entry entry(String key) {
    return entries.get(key);
  }

  Map<String, Entry> entries() {
    return Collections.unmodifiableMap(entries);
  }

  List<String> keys(String prefix) {
    return entries.tailMap(prefix).keySet().stream()
        .takeWhile(key -> key.startsWith(prefix))
        .toList();
  }

  List<String> doubtfulKeys(String prefix) {
    return entries.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .filter(entry -> entry.getValue().doubtful)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Writes a copy, which {@link #add} then makes visible. */
  CompletableFuture<Place> append(String key, byte[] bytes, long hash, boolean durable) {
    Segment segment = appending.get(durable);
    if (segment == null || !segment.hasRoom()) {
      if (segment != null && segment.isUseless()) {
        appending.remove(durable);
        segments.remove(segment);
        segment.delete();
      }
      String name =
          String.format(
              Locale.ROOT, "%s/%08d-%s", path, ++lastSegment, durable ? "durable" : "recomputable");
      segment = new Segment(env, name, durable);
      segments.add(segment);
      appending.put(durable, segment);
    }
    return segment.append(key, bytes, hash);
  }

  void add(String key, Place place) {
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    entry.doubtful = false;
    if (place.segment().durable) {

      entry.durable = true;
      entry.place = place;
    } else if (!entry.durable) {
      entry.place = place;
    }
  }

  /** Notes a durable blob that could not be copied here. */
  void addWanted(String key) {
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    if (!entry.durable) {
      entry.durable = true;
      entry.doubtful = false;
      entry.place = null;
    }
  }

  /** Stops using a damaged copy. A recomputable blob is then forgotten. */
  void lose(String key, Place place) {
    Entry entry = entries.get(key);
    if (entry != null && place.equals(entry.place)) {
      entry.place = null;
      entry.spoilt = true;
      place.segment().spoil();
      if (!entry.durable) {
        entries.remove(key);
      }
    }
  }

  /** Unlinks before it closes, so that the slow freeing of large files is off the loop. */
  void delete() {
    try {
      env.disk().delete(path);
    } finally {
      segments.forEach(Segment::close);
    }
  }
}
