package reprise.capture;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Pattern;
import reprise.model.Codec;
import reprise.model.Failure;

/** Where a capture's parts lie in the vault. */
final class CaptureLayout {
  static final String ROOT = "capture/";
  static final String OPENING = "opening";
  static final String CLOSING = "closing";
  static final String MANIFEST = "manifest";
  static final String BLOCKS = "block/";
  static final String CHANGES = "changes/";
  static final String NOTES = "note/";
  static final String SEALS = "seal/";
  static final String SEGMENTS = "segment/";

  /** What else a replay on PostgreSQL needs, such as the pieces of a large COPY. */
  static final String POSTGRES = "postgres/";

  private static final int VERSION = 5;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,63}");

  private CaptureLayout() {}

  /** What the folders of every capture of this name start with. */
  static String folders(String name) {
    if (!NAME.matcher(name).matches()) {
      throw Failure.badInput(
          "'"
              + name
              + "' cannot name a capture: use up to 64 letters, digits, '.', '_' and '-',"
              + " and start with neither '.' nor '-'");
    }
    return ROOT + name + "/";
  }

  /** False for a folder below a capture's, such as a plan's. */
  static boolean isCapture(String folder) {
    return folder.chars().filter(letter -> letter == '/').count() == 2;
  }

  static String nameOf(String folder) {
    return folder.substring(ROOT.length(), folder.lastIndexOf('/'));
  }

  /** Keys that sort by their numbers. */
  static String numbered(String prefix, long number) {
    return String.format(Locale.ROOT, "%s/%09d", prefix, number);
  }

  /** The stream that a block's or a note's key belongs to. */
  static String streamOf(String key) {
    return key.substring(key.indexOf('/') + 1, key.lastIndexOf('/'));
  }

  /** A stored form, which starts with the format's version. */
  static <T> Codec<T> versioned(Codec<T> body) {
    return new Codec<>(
        (value, out) -> out.int8(VERSION).value(value, body),
        in -> {
          int version = in.int8();
          if (version < 1 || version > VERSION) {
            throw Failure.refused(
                "the capture is in format " + version + ", and this release reads 1 to " + VERSION);
          }
          return in.value(body);
        });
  }

  static Instant instant(long wallMicros) {
    return Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS);
  }
}
