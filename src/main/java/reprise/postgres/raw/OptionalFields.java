package reprise.postgres.raw;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/**
 * Stores those fields of a record that differ from a blank one's, after a varint with a bit for
 * each. A field's place decides its bit, so new fields go last.
 */
public final class OptionalFields<R> {
  private record Field<R, T>(
      Codec<T> codec, Function<R, T> getter, BiConsumer<R, T> setter, T blank) {
    void write(R record, ByteWriter out) {
      out.value(getter.apply(record), codec);
    }

    void read(R record, ByteReader in) {
      setter.accept(record, in.value(codec));
    }
  }

  private final R blank;
  private final List<Field<R, ?>> fields = new ArrayList<>();

  public OptionalFields(R blank) {
    this.blank = blank;
  }

  public <T> OptionalFields<R> with(
      Codec<T> codec, Function<R, T> getter, BiConsumer<R, T> setter) {
    fields.add(new Field<>(codec, getter, setter, getter.apply(blank)));
    return this;
  }

  public void write(R record, ByteWriter out) {
    long present = 0;
    for (int i = 0; i < fields.size(); i++) {
      Field<R, ?> field = fields.get(i);
      if (!Objects.deepEquals(field.getter.apply(record), field.blank)) {
        present |= 1L << i;
      }
    }
    out.varint(present);
    for (; present != 0; present &= present - 1) {
      fields.get(Long.numberOfTrailingZeros(present)).write(record, out);
    }
  }

  public void read(R record, ByteReader in) {
    for (long present = in.varint(); present != 0; present &= present - 1) {
      fields.get(Long.numberOfTrailingZeros(present)).read(record, in);
    }
  }
}
