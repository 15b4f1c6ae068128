package reprise.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.vault.Room;
import tools.jackson.databind.node.ObjectNode;

/** How fast a recording grows, and how long the recorders' disks will last. */
record Pace(long requestsPerSecond, @Nullable Room room) {
  static Pace of(Manifest capture, long nowMicros, Optional<Room> room) {
    double seconds = Math.max(1, (nowMicros - capture.opening().wallMicros()) / 1e6);
    return new Pace((long) Math.ceil(capture.requests() / seconds), room.orElse(null));
  }

  ObjectNode addTo(ObjectNode json) {
    return json.put("requests_per_second", requestsPerSecond)
        .put("disk_free_bytes", room == null ? null : (Long) room.freeBytes())
        .put("disk_bytes_per_second", room == null ? null : (Long) room.bytesPerSecond())
        .put(
            "disk_seconds_left",
            room == null || room.bytesPerSecond() == 0 ? null : (Long) room.secondsLeft());
  }

  String text() {
    String rate =
        String.format(
            Locale.ROOT, "  rate  %,d requests a second since the start%n", requestsPerSecond);
    if (room == null) {
      return rate;
    }
    Duration left = Duration.ofSeconds(room.secondsLeft());
    String lasts =
        room.bytesPerSecond() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                ", enough for %,d h %d min at %,d bytes a second",
                left.toHours(),
                left.toMinutesPart(),
                room.bytesPerSecond());
    return rate
        + String.format(
            Locale.ROOT,
            "  disk  %s has %,d MB free%s%n",
            room.recorder(),
            room.freeBytes() / 1_000_000,
            lasts);
  }
}
