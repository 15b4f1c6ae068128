package reprise.plan.format;

import java.util.ArrayList;
import java.util.List;
import reprise.capture.block.Packing;
import reprise.capture.block.Touches;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Touch;

/**
 * A run of stamps in ID order, read with {@link #next}. After each call the request's touches must
 * be read from {@link #touches}.
 */
public final class Stamps {
  public final List<String> tables = new ArrayList<>();
  public final ByteReader touches;
  public long id;
  public long session;
  public int flags;
  public int touchCount;
  private final ByteReader heads;

  public Stamps(byte[] blob) {
    var in = new ByteReader(blob);
    for (ByteReader names = Packing.unpack(in); names.hasMore(); ) {
      tables.add(names.string());
    }
    heads = Packing.unpack(in);
    touches = Packing.unpack(in);
  }

  public boolean next() {
    if (!heads.hasMore()) {
      return false;
    }
    id += heads.varint();
    session += heads.signed();
    flags = heads.int8();
    touchCount = heads.smallVarint();
    return true;
  }

  /** Builds a run. Each request's touches come before its {@link #request} call. */
  public static final class Writer {
    private final ByteWriter heads = new ByteWriter();
    private final ByteWriter touches = new ByteWriter();
    private long lastId;
    private long lastSession;
    private int pending;

    public void touch(Touch.Mode mode, int table, long low, long high) {
      Touches.write(mode, table, low, high, touches);
      pending++;
    }

    public boolean hasTouches() {
      return pending > 0;
    }

    public void request(long id, long session, int flags) {
      heads.varint(id - lastId).signed(session - lastSession).int8(flags).varint(pending);
      lastId = id;
      lastSession = session;
      pending = 0;
    }

    public byte[] finish(List<String> tables) {
      var names = new ByteWriter();
      tables.forEach(names::string);
      return Packing.of(names, heads, touches);
    }
  }
}
