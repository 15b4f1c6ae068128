package reprise.postgres.raw;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.pgwire.Frame;
import reprise.postgres.sql.text.Sql;

/**
 * The distinct notifications that some of production's sessions get during a capture. They belong
 * to no request of those sessions, so they are kept in blobs of their own.
 */
public final class ReceivedNotifications {
  /** What the keys of those blobs begin with, in the capture's folder. */
  public static final String KEYS = "postgres/heard/";

  private static final int PER_BLOB = 1 << 16;

  /** {@code time} is on the server's clock, and no later than when it arrived. */
  public record Notification(String channel, long payloadHash, long time) {}

  private final String name;
  private final BiConsumer<String, ByteWriter> store;

  /** How often each has come. The first two are kept, which shows that one was repeated. */
  private final Long2IntOpenHashMap inBlob = new Long2IntOpenHashMap();

  private ByteWriter blob = new ByteWriter(0);
  private int blobs;

  /** No two writers of a capture may have the same name. */
  public ReceivedNotifications(String name, BiConsumer<String, ByteWriter> store) {
    this.name = name;
    this.store = store;
  }

  /** Takes a NotificationResponse. One that is not in UTF-8 cannot be compared. */
  public void add(Frame notification, long time) {
    ByteReader in = notification.body();
    in.skip(Integer.BYTES);
    Sql channel = Sql.read(in);
    Sql payload = Sql.read(in);
    long hash = Hashes.of(payload.text());
    if (!channel.foreign()
        && !payload.foreign()
        && inBlob.mergeInt(
                Hashes.of(Hashes.of(channel.text()), hash), 1, (n, _) -> Math.min(n + 1, 3))
            <= 2) {
      blob.string(channel.text()).int64(hash).varint(time);
    }
    if (inBlob.size() == PER_BLOB) {
      flush();
    }
  }

  public void flush() {
    if (!inBlob.isEmpty()) {
      store.accept(KEYS + name + "-" + blobs++, blob);
      blob = new ByteWriter(0);
      inBlob.clear();
    }
  }

  /** Reads a blob as the recorders hold it. */
  public static List<Notification> read(byte[] stored) {
    var in = new ByteReader(CopyData.unpack(stored));
    var all = new ArrayList<Notification>();
    while (in.remaining() > 0) {
      all.add(new Notification(in.string(), in.int64(), in.varint()));
    }
    return all;
  }
}
