package reprise.postgres.raw;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import reprise.model.ByteReader;
import reprise.model.Codec;

/** The binary forms that a capture's records share. An enum is stored by its constants' places. */
public final class RecordCodecs {
  /** A count or an index. */
  public static final Codec<Integer> NATURAL =
      new Codec<>((value, out) -> out.varint(value), ByteReader::smallVarint);

  public static final Codec<Integer> HASH =
      new Codec<>((value, out) -> out.int32(value), ByteReader::int32);

  public static final Codec<Long> DIGEST =
      new Codec<>((value, out) -> out.int64(value), ByteReader::int64);

  private RecordCodecs() {}

  public static <T> Codec<List<T>> listOf(Codec<T> item) {
    return new Codec<>((items, out) -> out.list(items, item), in -> in.list(item));
  }

  public static <E extends Enum<E>> Codec<E> oneOf(Class<E> type) {
    E[] constants = type.getEnumConstants();
    return new Codec<>((value, out) -> out.int8(value.ordinal()), in -> constants[in.int8()]);
  }

  /** For an enum of up to 64 constants. */
  public static <E extends Enum<E>> Codec<Set<E>> setOf(Class<E> type) {
    E[] constants = type.getEnumConstants();
    return new Codec<>(
        (members, out) -> {
          long bits = 0;
          for (E member : members) {
            bits |= 1L << member.ordinal();
          }
          out.varint(bits);
        },
        in -> {
          Set<E> members = EnumSet.noneOf(type);
          for (long bits = in.varint(); bits != 0; bits &= bits - 1) {
            members.add(constants[Long.numberOfTrailingZeros(bits)]);
          }
          return members;
        });
  }
}
