package reprise.postgres.changes.logical;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.postgres.connection.OffLoop;
import reprise.vault.Vault;

/** Which request made which row changes. The ordering pass notes each by its place. */
public final class Authors {
  public static final String PARTS = "postgres/rows/authors/";

  /** A request's transaction, the LSN after it, and its place. */
  private record Author(long xid, long until, long place) {}

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String prefix;
  private final ByteWriter part = new ByteWriter();
  private Author latest = new Author(0, 0, 0);
  private int parts;

  /** All its keys begin with {@code prefix}. */
  public Authors(OffLoop loop, Vault vault, String folder, String prefix) {
    this.prefix = prefix;
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
  }

  /**
   * {@code until} is beyond all its changes, and before those of its transaction's next request.
   */
  public void note(long xid, long until, long place) {
    part.signed(xid - latest.xid).signed(until - latest.until).signed(place - latest.place);
    latest = new Author(xid, until, place);
    if (part.size() >= Part.FULL_BYTES) {
      cut();
    }
  }

  public void save(EmptyPlaces empty) {
    cut();
    empty.save(loop, vault, folder, prefix);
  }

  /** The ID of the request that left each version. A bypass commit's are missing. */
  public Map<Versions.Version, Long> of(Collection<Versions.Version> versions) {
    Map<Long, List<Versions.Version>> byXid =
        versions.stream().collect(Collectors.groupingBy(Versions.Version::xid));
    var places = new HashMap<Versions.Version, Long>();
    for (String key : loop.call(() -> vault.keys(folder, prefix + PARTS))) {
      ByteReader in = unpack(key);
      for (var next = new Author(0, 0, 0); in.hasMore(); ) {
        next =
            new Author(next.xid + in.signed(), next.until + in.signed(), next.place + in.signed());
        for (Versions.Version version : byXid.getOrDefault(next.xid, List.of())) {
          if (version.position() < next.until) {
            places.putIfAbsent(version, next.place);
          }
        }
      }
    }
    LongUnaryOperator ids = EmptyPlaces.read(loop, vault, folder, prefix).ids();
    places.replaceAll((_, place) -> ids.applyAsLong(place));
    return places;
  }

  private void cut() {
    loop.put(vault, folder, prefix + PARTS + "%08d".formatted(parts++), Packing.of(part));
    part.truncate(0);
    latest = new Author(0, 0, 0);
  }

  private ByteReader unpack(String key) {
    return Packing.unpack(new ByteReader(loop.require(vault, folder, key)));
  }
}
