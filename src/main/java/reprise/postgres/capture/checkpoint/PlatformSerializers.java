package reprise.postgres.capture.checkpoint;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import com.github.benmanes.caffeine.cache.Cache;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.SpillSpace;

/**
 * The classes of the JDK and of Caffeine that a checkpoint may hold. Each comes back with its order
 * of iteration, which Kryo's own serializers do not promise.
 */
final class PlatformSerializers {
  private static final int STRETCH_BYTES = 1 << 16;

  /** Kryo's serializers do for these. */
  private static final List<Class<?>> VALUES =
      List.of(
          BitSet.class,
          EnumSet.class,
          Optional.class,
          OptionalInt.class,
          OptionalLong.class,
          Instant.class,
          Duration.class,
          BigDecimal.class,
          BigInteger.class);

  private PlatformSerializers() {}

  static boolean isValue(Class<?> type) {
    return VALUES.stream().anyMatch(it -> it.isAssignableFrom(type));
  }

  /** That of a class which it does not know fails when it is used. */
  static Serializer<?> of(Class<?> type) {
    return switch (type.getName()) {
      case "java.util.ArrayList" -> new Items(Collection::size, ArrayList::new);
      case "java.util.ArrayDeque" -> new Items(Collection::size, ArrayDeque::new);
      case "java.util.LinkedHashSet" ->
          new Items(Collection::size, LinkedHashSet::newLinkedHashSet);
      case "it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet" ->
          new Items(Collection::size, ObjectLinkedOpenHashSet::new);
      case "java.util.HashSet" -> new Items(PlatformSerializers::buckets, HashSet::new);
      case "java.util.TreeSet" ->
          new Items(it -> natural(((SortedSet<?>) it).comparator()), _ -> new TreeSet<>());
      case "java.util.PriorityQueue" ->
          new Items(
              it -> natural(((PriorityQueue<?>) it).comparator()), _ -> new PriorityQueue<>());
      case "java.util.Collections$SetFromMap" ->
          new Items(
              PlatformSerializers::ofIdentities,
              size -> Collections.newSetFromMap(new IdentityHashMap<>(size)));
      case "java.util.HashMap" -> new Entries(it -> buckets(it.keySet()), HashMap::new);
      case "java.util.LinkedHashMap" -> new Entries(Map::size, LinkedHashMap::newLinkedHashMap);
      case "java.util.IdentityHashMap" -> new Entries(Map::size, IdentityHashMap::new);
      case "java.util.concurrent.ConcurrentHashMap" ->
          new Entries(Map::size, ConcurrentHashMap::new);
      case "java.util.TreeMap" ->
          new Entries(it -> natural(((SortedMap<?, ?>) it).comparator()), _ -> new TreeMap<>());
      case "java.util.EnumMap" ->
          new As<Map<?, ?>>(it -> entries(it), it -> enumMap(new TreeMap<>(map(it))));
      case "java.util.ImmutableCollections$Set12",
          "java.util.ImmutableCollections$SetN",
          "java.util.Collections$EmptySet",
          "java.util.Collections$SingletonSet" ->
          new As<Set<?>>(Set::toArray, Set::of);
      case "java.util.ImmutableCollections$Map1",
          "java.util.ImmutableCollections$MapN",
          "java.util.Collections$EmptyMap",
          "java.util.Collections$SingletonMap" ->
          new As<Map<?, ?>>(it -> entries(it), it -> Map.copyOf(map(it)));
      case "java.util.LongSummaryStatistics" ->
          new As<LongSummaryStatistics>(
              it -> new Object[] {it.getCount(), it.getMin(), it.getMax(), it.getSum()},
              it ->
                  new LongSummaryStatistics(
                      (long) it[0], (long) it[1], (long) it[2], (long) it[3]));
      case "java.nio.HeapByteBuffer" ->
          new As<ByteBuffer>(
              it -> new Object[] {it.array(), it.arrayOffset() + it.position(), it.remaining()},
              it -> ByteBuffer.wrap((byte[]) it[0], (int) it[1], (int) it[2]));
      case "java.util.regex.Pattern" ->
          new As<Pattern>(
              it -> new Object[] {it.pattern(), it.flags()},
              it -> Pattern.compile((String) it[0], (int) it[1]));
      case "java.util.concurrent.CompletableFuture" ->
          new As<CompletableFuture<?>>(
              it -> new Object[] {it.resultNow()}, it -> CompletableFuture.completedFuture(it[0]));
      case String name when List.class.isAssignableFrom(type) && name.contains("$") ->
          new As<List<?>>(List::toArray, it -> Arrays.stream(it).toList());
      case String _ when MemorySegment.class.isAssignableFrom(type) -> new Memory();
      case String _ when Cache.class.isAssignableFrom(type) -> new Caches();
      default -> new As<>(_ -> refuse(type), _ -> refuse(type));
    };
  }

  private static Object[] refuse(Class<?> type) {
    throw new KryoException("a checkpoint cannot hold a " + type.getName());
  }

  /** A hash table's order depends on its length, which only its spliterator tells. */
  private static int buckets(Collection<?> keys) {
    int length = 1;
    for (Spliterator<?> rest = keys.spliterator(); rest.trySplit() != null; ) {
      length *= 2;
    }
    return length == 1 ? 16 : length;
  }

  private static int natural(@Nullable Comparator<?> order) {
    if (order != null) {
      throw new KryoException("a checkpoint cannot hold a comparator: make the items Comparable");
    }
    return 0;
  }

  private static int ofIdentities(Collection<?> set) {
    if (set.spliterator().getClass().getEnclosingClass() != IdentityHashMap.class) {
      throw new KryoException("a checkpoint can hold only the set of an IdentityHashMap");
    }
    return set.size();
  }

  private static Object[] entries(Map<?, ?> map) {
    var all = new ArrayList<>();
    map.forEach((key, value) -> Collections.addAll(all, key, value));
    return all.toArray();
  }

  private static Map<Object, Object> map(Object[] entries) {
    var map = new HashMap<>();
    for (int i = 0; i < entries.length; i += 2) {
      map.put(entries[i], entries[i + 1]);
    }
    return map;
  }

  /** An empty one does not tell its enum, so a map with the same order stands in. */
  @SuppressWarnings({"rawtypes", "unchecked"})
  private static Map<?, ?> enumMap(Map sorted) {
    return sorted.isEmpty() ? sorted : new EnumMap<>(sorted);
  }

  /** A collection that is made with a number, and then filled. */
  private static final class Items extends Serializer<Collection<Object>> {
    private final ToIntFunction<Collection<?>> measure;
    private final IntFunction<Collection<Object>> maker;

    Items(ToIntFunction<Collection<?>> measure, IntFunction<Collection<Object>> maker) {
      this.measure = measure;
      this.maker = maker;
    }

    @Override
    public void write(Kryo kryo, Output out, Collection<Object> items) {
      out.writeVarInt(measure.applyAsInt(items), true);
      out.writeVarInt(items.size(), true);
      items.forEach(it -> kryo.writeClassAndObject(out, it));
    }

    @Override
    public Collection<Object> read(Kryo kryo, Input in, Class<? extends Collection<Object>> type) {
      Collection<Object> items = maker.apply(in.readVarInt(true));
      kryo.reference(items);
      for (int left = in.readVarInt(true); left > 0; left--) {
        items.add(kryo.readClassAndObject(in));
      }
      return items;
    }
  }

  /** The same for a map. */
  private static final class Entries extends Serializer<Map<Object, Object>> {
    private final ToIntFunction<Map<?, ?>> measure;
    private final IntFunction<Map<Object, Object>> maker;

    Entries(ToIntFunction<Map<?, ?>> measure, IntFunction<Map<Object, Object>> maker) {
      this.measure = measure;
      this.maker = maker;
    }

    @Override
    public void write(Kryo kryo, Output out, Map<Object, Object> map) {
      out.writeVarInt(measure.applyAsInt(map), true);
      out.writeVarInt(map.size(), true);
      map.forEach(
          (key, value) -> {
            kryo.writeClassAndObject(out, key);
            kryo.writeClassAndObject(out, value);
          });
    }

    @Override
    public Map<Object, Object> read(
        Kryo kryo, Input in, Class<? extends Map<Object, Object>> type) {
      Map<Object, Object> map = maker.apply(in.readVarInt(true));
      kryo.reference(map);
      for (int left = in.readVarInt(true); left > 0; left--) {
        map.put(kryo.readClassAndObject(in), kryo.readClassAndObject(in));
      }
      return map;
    }
  }

  /** An object that is made from its parts. */
  private static final class As<T> extends Serializer<T> {
    private final Function<T, Object[]> parts;
    private final Function<Object[], T> maker;

    As(Function<T, Object[]> parts, Function<Object[], T> maker) {
      this.parts = parts;
      this.maker = maker;
    }

    @Override
    public void write(Kryo kryo, Output out, T whole) {
      Object[] all = parts.apply(whole);
      out.writeVarInt(all.length, true);
      for (Object part : all) {
        kryo.writeClassAndObject(out, part);
      }
    }

    @Override
    public T read(Kryo kryo, Input in, Class<? extends T> type) {
      var all = new Object[in.readVarInt(true)];
      Arrays.setAll(all, _ -> kryo.readClassAndObject(in));
      return maker.apply(all);
    }
  }

  /**
   * Java's serialization keeps a cache's settings, and no entry. Tables are compared by identity,
   * so the entries that give one are kept too.
   */
  private static final class Caches extends Serializer<Cache<Object, Object>> {
    private final JavaSerializer settings = new JavaSerializer();

    @Override
    public void write(Kryo kryo, Output out, Cache<Object, Object> cache) {
      settings.write(kryo, out, cache);
      var tables = new HashMap<>(cache.asMap());
      tables.values().removeIf(it -> !(it instanceof Table));
      kryo.writeObject(out, tables);
    }

    @Override
    @SuppressWarnings("unchecked")
    public Cache<Object, Object> read(
        Kryo kryo, Input in, Class<? extends Cache<Object, Object>> type) {
      var cache = (Cache<Object, Object>) settings.read(kryo, in, type);
      kryo.reference(cache);
      cache.putAll(kryo.readObject(in, HashMap.class));
      return cache;
    }
  }

  private static final class Memory extends Serializer<MemorySegment> {
    @Override
    public void write(Kryo kryo, Output out, MemorySegment memory) {
      out.writeVarLong(memory.byteSize(), true);
      for (long at = 0; at < memory.byteSize(); at += STRETCH_BYTES) {
        long length = Math.min(STRETCH_BYTES, memory.byteSize() - at);
        out.writeBytes(memory.asSlice(at, length).toArray(ValueLayout.JAVA_BYTE));
      }
    }

    @Override
    public MemorySegment read(Kryo kryo, Input in, Class<? extends MemorySegment> type) {
      MemorySegment memory = SpillSpace.allocate(in.readVarLong(true));
      for (long at = 0; at < memory.byteSize(); at += STRETCH_BYTES) {
        int length = (int) Math.min(STRETCH_BYTES, memory.byteSize() - at);
        memory.asSlice(at).copyFrom(MemorySegment.ofArray(in.readBytes(length)));
      }
      return memory;
    }
  }
}
