package reprise.postgres.capture.checkpoint;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objenesis.instantiator.ObjectInstantiator;
import org.objenesis.strategy.StdInstantiatorStrategy;
import reprise.model.Reloadable;

/**
 * For Reprise's classes, and fastutil's. An object is first written as an empty shell, and its
 * fields follow when the walk comes to them. So a cycle may pass through records, which cannot be
 * made before their parts. One that a hash table or a heap may compare is written at once.
 */
final class FieldsSerializer extends Serializer<Object> {
  private static final String FASTUTIL = "it.unimi.dsi.fastutil.";

  /** Their slots depend on hashes of objects, which may be others after a reload. */
  private static final Pattern HASHES_OBJECTS =
      Pattern.compile(".*\\.(Object|Reference)\\w*(Hash)(Map|Set).*");

  /**
   * @param constants its static instances, which keep their identity
   */
  private record Layout(
      Field[] fields, List<Object> constants, boolean isValue, ObjectInstantiator<?> maker) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          try {
            return layoutOf(type);
          } catch (ReflectiveOperationException error) {
            throw new KryoException(error);
          }
        }
      };

  private final Layout layout;

  FieldsSerializer(Class<?> type) {
    layout = LAYOUTS.get(type);
  }

  static boolean takes(Class<?> type) {
    String name = type.getName();
    return name.startsWith("reprise.")
        || (name.startsWith(FASTUTIL) && !HASHES_OBJECTS.matcher(name).matches());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An equal one is not the constant.
  public void write(Kryo kryo, Output out, Object object) {
    int constant = layout.constants.size();
    while (constant > 0 && layout.constants.get(constant - 1) != object) {
      constant--;
    }
    out.writeVarInt(constant, true);
    if (constant == 0 && layout.isValue) {
      writeFields(kryo, out, object);
    } else if (constant == 0) {
      ((StateCodec.Walk) kryo).shells.add(object);
    }
  }

  @Override
  public Object read(Kryo kryo, Input in, Class<?> type) {
    int constant = in.readVarInt(true);
    Object object = constant == 0 ? layout.maker.newInstance() : layout.constants.get(constant - 1);
    kryo.reference(object);
    if (constant == 0 && layout.isValue) {
      readFields(kryo, in, object);
    } else if (constant == 0) {
      ((StateCodec.Walk) kryo).shells.add(object);
    }
    return object;
  }

  void writeFields(Kryo kryo, Output out, Object object) {
    for (Field field : layout.fields) {
      try {
        Class<?> type = field.getType();
        if (type == long.class || type == int.class) {
          out.writeVarLong(field.getLong(object), false);
        } else if (type == boolean.class) {
          out.writeBoolean(field.getBoolean(object));
        } else {
          kryo.writeClassAndObject(out, field.get(object));
        }
      } catch (IllegalAccessException | RuntimeException error) {
        throw new KryoException("a checkpoint cannot hold " + field, error);
      }
    }
  }

  void readFields(Kryo kryo, Input in, Object object) {
    for (Field field : layout.fields) {
      try {
        Class<?> type = field.getType();
        if (type == long.class) {
          field.setLong(object, in.readVarLong(false));
        } else if (type == int.class) {
          field.setInt(object, (int) in.readVarLong(false));
        } else if (type == boolean.class) {
          field.setBoolean(object, in.readBoolean());
        } else {
          field.set(object, kryo.readClassAndObject(in));
        }
      } catch (IllegalAccessException | RuntimeException error) {
        throw new KryoException("a checkpoint cannot give " + field, error);
      }
    }
    if (object instanceof Reloadable it) {
      ((StateCodec.Walk) kryo).reloadable.add(it);
    }
  }

  /** Fastutil's tables are transient, and are kept slot by slot, with their order. */
  private static Layout layoutOf(Class<?> type) throws ReflectiveOperationException {
    var fields = new ArrayList<Field>();
    var constants = new ArrayList<Object>();
    boolean keepsAll = type.getName().startsWith(FASTUTIL);
    for (Class<?> level = type; takes(level); level = level.getSuperclass()) {
      for (Field field :
          Stream.of(level.getDeclaredFields())
              .sorted(Comparator.comparing(Field::getName))
              .toList()) {
        field.setAccessible(true);
        if (!Modifier.isStatic(field.getModifiers())) {
          if (keepsAll || !Modifier.isTransient(field.getModifiers())) {
            fields.add(field);
          }
        } else if (Modifier.isFinal(field.getModifiers()) && type.isInstance(field.get(null))) {
          constants.add(field.get(null));
        }
      }
    }
    boolean isValue =
        Comparable.class.isAssignableFrom(type)
            || (type.getMethod("hashCode").getDeclaringClass() != Object.class
                && !Map.Entry.class.isAssignableFrom(type));
    return new Layout(
        fields.toArray(Field[]::new),
        constants,
        isValue,
        new StdInstantiatorStrategy().newInstantiatorOf(type));
  }
}
