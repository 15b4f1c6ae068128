package reprise.vault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.runtime.Lineage;
import reprise.runtime.Method;
import reprise.runtime.Shape;

/** What clients and recorders say to a recorder. */
final class Protocol {
  static final int RECORDERS = Shape.RECORDERS;
  static final int QUORUM = 2;

  /** A blob's full name. */
  record Name(String folder, String key) {
    /** The recorder that is asked for it first. */
    int home() {
      return Math.floorMod(Hashes.of(Hashes.of(folder), Hashes.of(key)), RECORDERS);
    }

    @Override
    public String toString() {
      return key + " in " + folder;
    }
  }

  record Get(Name name, int skip, int maxBytes) {
    static Get whole(Name name) {
      return new Get(name, 0, Integer.MAX_VALUE);
    }
  }

  record Blob(String key, byte[] bytes) {}

  record Put(String folder, boolean durable, List<Blob> blobs) {}

  /** An answer that counts toward two, or proves an absence, only if it is current. */
  interface Standing {
    /** The peers that the recorder has yet to copy from since it started. */
    List<String> awaited();

    default boolean current() {
      return awaited().isEmpty();
    }

    default String whyNotCurrent() {
      return "catching up, and waits for "
          + String.join(" and ", awaited())
          + " (if that is lost, start it with an empty data folder)";
    }
  }

  /** {@code incarnation} changes with every start. */
  record Status(long incarnation, List<String> awaited) implements Standing {}

  /** What a recorder has under a name. */
  enum Holding {
    GOOD,
    /** Good now, and copied from a peer for this request. */
    REPAIRED,
    /** This recorder's copy has gone bad. */
    DAMAGED,
    /** A peer has listed the blob, and this recorder has not been able to copy it. */
    UNCOPIED,
    ABSENT,
    DELETED;

    boolean isGood() {
      return this == GOOD || this == REPAIRED;
    }
  }

  /** {@code bytes} is empty unless the holding is good. */
  record Copy(List<String> awaited, Holding holding, byte[] bytes) implements Standing {}

  record Listing(List<String> awaited, List<String> names, List<String> deletedFolders)
      implements Standing {}

  record Check(String folder, List<String> keys) {}

  record Checked(List<String> awaited, List<Holding> holdings) implements Standing {}

  /** A durable blob, or with no key a deleted folder. */
  record Change(String folder, @Nullable String key) {}

  /** A place in the list of changes of one incarnation of a recorder. */
  record Cursor(long incarnation, long position) {}

  /** {@code end} is the position of the recorder's latest change. */
  record Changes(List<Change> changes, Cursor next, long end) {}

  /**
   * What two recorders tell each other when they {@linkplain Peers meet}.
   *
   * @param noted in an answer, whether the caller's incarnation is noted on disk as a mark
   */
  record Account(long incarnation, String members, Lineage lineage, boolean noted) {}

  private static final Codec<Name> NAME =
      new Codec<>(
          (name, out) -> out.string(name.folder).string(name.key),
          in -> new Name(in.string(), in.string()));
  private static final Codec<Status> STATUS =
      new Codec<>(
          (status, out) -> out.int64(status.incarnation).list(status.awaited, Codec.STRING),
          in -> new Status(in.int64(), in.list(Codec.STRING)));
  private static final Codec<Copy> COPY =
      new Codec<>(
          (copy, out) ->
              out.list(copy.awaited, Codec.STRING).int8(copy.holding.ordinal()).bytes(copy.bytes),
          in -> new Copy(in.list(Codec.STRING), Holding.values()[in.int8()], in.bytes()));

  static final Method<Done, Status> PING = Method.of("vault.ping", Codec.DONE, STATUS);
  static final Method<Put, Status> PUT =
      Method.of("vault.put", new Codec<>(Protocol::writePut, Protocol::readPut), STATUS);
  static final Method<String, Status> DELETE = Method.of("vault.delete", Codec.STRING, STATUS);
  static final Method<Get, Copy> GET =
      Method.of(
          "vault.get",
          new Codec<>(
              (get, out) -> out.value(get.name, NAME).varint(get.skip).varint(get.maxBytes),
              in -> new Get(in.value(NAME), in.smallVarint(), in.smallVarint())),
          COPY);

  /** The name's key is a prefix. */
  static final Method<Name, Listing> KEYS =
      Method.of("vault.keys", NAME, Codec.json(Listing.class));

  static final Method<String, Listing> FOLDERS =
      Method.of("vault.folders", Codec.STRING, Codec.json(Listing.class));
  static final Method<Check, Checked> CHECK =
      Method.of("vault.check", Codec.json(Check.class), Codec.json(Checked.class));
  static final Method<Cursor, Changes> CHANGES =
      Method.of("vault.changes", Codec.json(Cursor.class), Codec.json(Changes.class));
  static final Method<Account, Account> MEET =
      Method.of("vault.meet", Codec.json(Account.class), Codec.json(Account.class));

  private Protocol() {}

  /** What a {@link Get} asks for. */
  static byte[] part(byte[] blob, int skip, int maxBytes) {
    int end = Math.min(blob.length, maxBytes);
    return skip == 0 && end == blob.length
        ? blob
        : Arrays.copyOfRange(blob, Math.min(skip, end), end);
  }

  static Failure deleted(String folder) {
    return Failure.refused(folder + " has been deleted");
  }

  private static void writePut(Put put, ByteWriter out) {
    out.string(put.folder).bool(put.durable).varint(put.blobs.size());
    put.blobs.forEach(blob -> out.string(blob.key).bytes(blob.bytes));
  }

  private static Put readPut(ByteReader in) {
    var put = new Put(in.string(), in.bool(), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      put.blobs.add(new Blob(in.string(), in.bytes()));
    }
    return put;
  }
}
