package reprise.postgres.changes.logical;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.LongUnaryOperator;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.postgres.connection.OffLoop;
import reprise.vault.Vault;

/**
 * The places in an order that no request took, as a bit each in {@link SpillSpace}. A request's ID
 * is its place less the empty ones before it.
 */
public final class EmptyPlaces {
  private static final String KEY = "postgres/rows/empty-places";
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int WORDS_A_COUNT = 64;

  /** The bits of some places, from a word on. */
  public record Piece(int firstWord, byte[] bits) {}

  private MemorySegment bits = SpillSpace.allocate(Long.BYTES);
  private int words;

  /** {@code prefix} is that of the order's keys. */
  public static EmptyPlaces read(OffLoop loop, Vault vault, String folder, String prefix) {
    ByteReader in = Packing.unpack(new ByteReader(loop.require(vault, folder, prefix + KEY)));
    byte[] bytes = in.raw(in.remaining());
    var places = new EmptyPlaces();
    places.grow(Math.ceilDiv(bytes.length, Long.BYTES));
    places.bits.copyFrom(MemorySegment.ofArray(bytes));
    return places;
  }

  public void add(long place) {
    int word = Math.toIntExact(place / Long.SIZE);
    grow(word + 1);
    bits.setAtIndex(WORD, word, word(word) | 1L << place);
  }

  /** At least those from one place up to another. */
  public Piece piece(long from, long to) {
    int first = (int) Math.min(words, from / Long.SIZE);
    long count = Math.min(words, Math.ceilDiv(to, Long.SIZE)) - first;
    return new Piece(
        first,
        bits.asSlice((long) first * Long.BYTES, count * Long.BYTES).toArray(ValueLayout.JAVA_BYTE));
  }

  /** Pieces must come in their order. */
  public void add(Piece piece) {
    grow(piece.firstWord + piece.bits.length / Long.BYTES);
    bits.asSlice((long) piece.firstWord * Long.BYTES).copyFrom(MemorySegment.ofArray(piece.bits));
  }

  /**
   * Those so far. They share its memory, so more may be added only behind all that they are asked.
   */
  public EmptyPlaces soFar() {
    var view = new EmptyPlaces();
    view.bits = bits;
    view.words = words;
    return view;
  }

  /** Gives for each place the ID of the first request there or later. Add none afterwards. */
  public LongUnaryOperator ids() {
    var before = new long[words / WORDS_A_COUNT + 1];
    for (int i = 1; i < before.length; i++) {
      before[i] = before[i - 1] + count((i - 1) * WORDS_A_COUNT, i * WORDS_A_COUNT);
    }
    return place -> {
      int word = Math.clamp(place / Long.SIZE, 0, words);
      int counted = word / WORDS_A_COUNT;
      long own = word < words ? Long.bitCount(word(word) & ((1L << place) - 1)) : 0;
      return place - before[counted] - count(counted * WORDS_A_COUNT, word) - own;
    };
  }

  public void save(OffLoop loop, Vault vault, String folder, String prefix) {
    byte[] bytes = bits.asSlice(0, (long) words * Long.BYTES).toArray(ValueLayout.JAVA_BYTE);
    loop.put(vault, folder, prefix + KEY, Packing.of(new ByteWriter().raw(bytes)));
  }

  private void grow(int needed) {
    words = Math.max(words, needed);
    if (words > bits.byteSize() / Long.BYTES) {
      bits = SpillSpace.allocate(2L * words * Long.BYTES).copyFrom(bits);
    }
  }

  private long count(int from, int to) {
    long count = 0;
    for (int i = from; i < to; i++) {
      count += Long.bitCount(word(i));
    }
    return count;
  }

  private long word(int index) {
    return bits.getAtIndex(WORD, index);
  }
}
