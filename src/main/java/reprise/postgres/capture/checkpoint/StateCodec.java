package reprise.postgres.capture.checkpoint;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.ClosureSerializer;
import com.esotericsoftware.kryo.util.MapReferenceResolver;
import com.esotericsoftware.minlog.Log;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.SerializedLambda;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import reprise.model.Reloadable;
import reprise.postgres.analysis.walk.DeepStack;

/**
 * Writes an object and all that it reaches, for the same build to read. Nothing may change them
 * meanwhile. It refuses what it could not make again as it was, such as a thread, a plain lambda or
 * a map's view.
 *
 * @param given the surroundings, which are written by their places in this list
 */
public record StateCodec(List<Object> given) {
  private static final int BUFFER_BYTES = 1 << 16;

  static {
    // Both would print warnings.
    System.setProperty("kryo.unsafe", "false");
    Log.NONE();
  }

  /** One write or read. */
  static final class Walk extends Kryo {
    /** The objects whose fields have yet to come. */
    final ArrayDeque<Object> shells = new ArrayDeque<>();

    final List<Reloadable> reloadable = new ArrayList<>();

    private Walk() {
      super(
          new MapReferenceResolver() {
            @Override
            @SuppressWarnings("rawtypes") // As Kryo declares it.
            public Object getReadObject(Class type, int id) {
              return Objects.requireNonNull(
                  super.getReadObject(type, id), () -> "a " + type.getName() + " holds itself");
            }
          });
      setAutoReset(false);
      setOptimizedGenerics(false);
      setRegistrationRequired(false);
      register(SerializedLambda.class, new ClosureSerializer());
      register(ClosureSerializer.Closure.class, new ClosureSerializer());
    }

    @Override
    @SuppressWarnings("rawtypes") // As Kryo declares it.
    public Serializer<?> getDefaultSerializer(Class type) {
      if (type.isRecord() || type.isArray() || type.isEnum() || PlatformSerializers.isValue(type)) {
        return super.getDefaultSerializer(type);
      }
      return FieldsSerializer.takes(type)
          ? new FieldsSerializer(type)
          : PlatformSerializers.of(type);
    }

    private FieldsSerializer fieldsOf(Object shell) {
      return (FieldsSerializer) getSerializer(shell.getClass());
    }
  }

  public byte[] write(Object root) {
    return DeepStack.call(
        () -> {
          var walk = new Walk();
          given.forEach(walk.getReferenceResolver()::addWrittenObject);
          var bytes = new ByteArrayOutputStream();
          try (var out = new Output(new ZstdOutputStreamNoFinalizer(bytes, 1), BUFFER_BYTES)) {
            walk.writeClassAndObject(out, root);
            for (Object shell; (shell = walk.shells.poll()) != null; ) {
              walk.fieldsOf(shell).writeFields(walk, out, shell);
            }
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
          return bytes.toByteArray();
        });
  }

  public <T> T read(byte[] bytes, Class<T> type) {
    return DeepStack.call(
        () -> {
          var walk = new Walk();
          for (Object it : given) {
            var known = walk.getReferenceResolver();
            known.setReadObject(known.nextReadId(it.getClass()), it);
          }
          try (var in =
              new Input(
                  new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(bytes)), BUFFER_BYTES)) {
            T root = type.cast(walk.readClassAndObject(in));
            for (Object shell; (shell = walk.shells.poll()) != null; ) {
              walk.fieldsOf(shell).readFields(walk, in, shell);
            }
            walk.reloadable.forEach(Reloadable::reloaded);
            return root;
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
        });
  }
}
