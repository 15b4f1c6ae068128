package reprise.model;

import java.io.Serializable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A lambda that a checkpoint can hold, with all that it captures. */
public interface SerializableFunction<T, R extends @Nullable Object>
    extends Function<T, R>, Serializable {}
