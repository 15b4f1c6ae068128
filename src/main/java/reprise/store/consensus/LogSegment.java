package reprise.store.consensus;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Disk;

/** One file of the log: a frame for each entry, then zeros. */
final class LogSegment {
  /** A sync is faster when the file does not grow, so small writes land on zeros. */
  private static final int ZEROS_AHEAD = 256 << 10;

  /** The index of the origin that it follows, which names its folder. */
  final long origin;

  final long first;

  private final Disk.File file;
  private final LongArrayList terms = new LongArrayList();

  /** Where each entry starts, and where the last ends. */
  private final IntArrayList offsets = IntArrayList.of(0);

  private ByteWriter unwritten = new ByteWriter(0);
  private long previousTerm;

  LogSegment(Disk disk, long origin, long first) {
    this.origin = origin;
    this.first = first;
    this.file = Log.onDisk(() -> disk.open(name(origin, first)));
  }

  static String folder(long origin) {
    return Log.FOLDER + "/" + padded(origin);
  }

  static String name(long origin, long first) {
    return folder(origin) + "/" + padded(first);
  }

  private static String padded(long index) {
    String digits = Long.toString(index);
    return "0".repeat(16 - digits.length()) + digits;
  }

  boolean existsOn(Disk disk) {
    return disk.list(folder(origin)).contains(padded(first));
  }

  long last() {
    return first + terms.size() - 1;
  }

  int bytes() {
    return offsets.getInt(terms.size());
  }

  /** Also knows the term of the entry just before its first. */
  long termAt(long index) {
    return index < first ? previousTerm : terms.getLong((int) (index - first));
  }

  CompletableFuture<byte[]> readAll() {
    return file.read(0, Math.toIntExact(file.size()));
  }

  /** Takes up the entries that a file holds, as far as they are whole and follow each other. */
  void recover(byte[] contents) {
    var in = new ByteReader(contents);
    for (ByteReader body = Checked.read(in); body != null; body = Checked.read(in)) {
      Entry entry = Entry.read(body);
      if (entry.index() != last() + 1
          || (!terms.isEmpty() && entry.previousTerm() != termAt(last()))) {
        return;
      }
      note(entry, in.position());
    }
  }

  void append(Entry entry) {
    int before = unwritten.size();
    Checked.write(unwritten, entry::write);
    note(entry, bytes() + unwritten.size() - before);
  }

  private void note(Entry entry, int end) {
    if (terms.isEmpty()) {
      previousTerm = entry.previousTerm();
    }
    terms.add(entry.term());
    offsets.add(end);
  }

  /** Writes and syncs what was appended. A failed write fails the sync. */
  CompletableFuture<Done> flush() {
    int length = unwritten.size();
    if (length > 0) {
      boolean pad = bytes() > file.size() && length < ZEROS_AHEAD / 4;
      byte[] written = unwritten.array();
      // A large entry has an array of just its size.
      if (pad || written.length != length) {
        written = new byte[length + (pad ? ZEROS_AHEAD : 0)];
        System.arraycopy(unwritten.array(), 0, written, 0, length);
      }
      file.write(bytes() - length, written);
      unwritten = new ByteWriter();
    }
    return file.sync();
  }

  /** Keeps the entries before {@code index}. */
  void truncateFrom(long index) {
    int written = bytes() - unwritten.size();
    terms.size((int) (index - first));
    offsets.size(terms.size() + 1);
    unwritten.truncate(Math.max(0, bytes() - written));
    file.truncate(Math.min(written, bytes()));
  }

  /** The last of the entries from {@code from} on that fit in {@code maxBytes}: at least one. */
  long lastWithin(long from, long upTo, int maxBytes) {
    long to = from;
    while (to < Math.min(upTo, last()) && bytesOf(from, to + 1) <= maxBytes) {
      to++;
    }
    return to;
  }

  int bytesOf(long from, long to) {
    return offset(to + 1) - offset(from);
  }

  /** Gives fewer than asked for only if the next is damaged. */
  CompletableFuture<List<Entry>> read(long from, long to) {
    return file.read(offset(from), bytesOf(from, to))
        .thenApply(
            bytes -> {
              var entries = new ArrayList<Entry>();
              var in = new ByteReader(bytes);
              for (ByteReader body = Checked.read(in); body != null; body = Checked.read(in)) {
                entries.add(Entry.read(body));
              }
              return entries;
            });
  }

  void close() {
    file.close();
  }

  private int offset(long index) {
    return offsets.getInt((int) (index - first));
  }
}
