package reprise.plan.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reprise.model.ByteWriter;

/** Numbers a chunk's encoded statements, and writes each page's own list of them. */
public final class StatementTable {
  private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>();
  private final List<byte[]> encoded = new ArrayList<>();
  private final ByteWriter section = new ByteWriter();
  private final IntArrayList used = new IntArrayList();

  /** By number: the statement's index in the page being written, plus one. */
  private int[] indexes = {};

  private final boolean sorts;

  public StatementTable() {
    this(false);
  }

  /** If it {@code sorts} a page's statements, those that are alike compress together. */
  public StatementTable(boolean sorts) {
    this.sorts = sorts;
  }

  public int number(byte[] bytes, int offset, int length) {
    int number =
        numbers.computeIfAbsent(new String(bytes, offset, length, ISO_8859_1), _ -> size());
    if (number == size()) {
      encoded.add(Arrays.copyOfRange(bytes, offset, offset + length));
    }
    return number;
  }

  public byte[] get(int number) {
    return encoded.get(number);
  }

  public int size() {
    return encoded.size();
  }

  /** The distinct statements of a page's requests, then each request's index among them. */
  ByteWriter section(IntArrayList requests) {
    indexes = IntArrays.grow(indexes, size());
    used.clear();
    for (int i = 0; i < requests.size(); i++) {
      int number = requests.getInt(i);
      if (indexes[number] == 0) {
        indexes[number] = 1;
        used.add(number);
      }
    }
    if (sorts) {
      used.unstableSort((int one, int other) -> Arrays.compareUnsigned(get(one), get(other)));
    }
    section.truncate(0);
    section.varint(used.size());
    for (int i = 0; i < used.size(); i++) {
      indexes[used.getInt(i)] = i + 1;
      section.bytes(get(used.getInt(i)));
    }
    section.varint(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      section.varint(indexes[requests.getInt(i)] - 1L);
    }
    for (int i = 0; i < used.size(); i++) {
      indexes[used.getInt(i)] = 0;
    }
    return section;
  }
}
