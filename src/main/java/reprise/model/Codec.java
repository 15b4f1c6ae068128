package reprise.model;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** A value's binary form. */
public record Codec<T>(BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
  public static final Codec<byte[]> BYTES =
      new Codec<>((value, out) -> out.bytes(value), ByteReader::bytes);
  public static final Codec<String> STRING =
      new Codec<>((value, out) -> out.string(value), ByteReader::string);
  public static final Codec<Long> LONG =
      new Codec<>((value, out) -> out.signed(value), ByteReader::signed);
  public static final Codec<Done> DONE = new Codec<>((_, _) -> {}, _ -> Done.DONE);

  /** For records off the per-request path. */
  public static <T> Codec<T> json(Class<T> type) {
    return new Codec<>(
        (value, out) -> out.bytes(Json.MAPPER.writeValueAsBytes(value)),
        in -> Json.MAPPER.readValue(in.bytes(), type));
  }

  public byte[] encode(T value) {
    var out = new ByteWriter();
    writer.accept(value, out);
    return out.toArray();
  }

  public T decode(byte[] bytes) {
    return reader.apply(new ByteReader(bytes));
  }
}
