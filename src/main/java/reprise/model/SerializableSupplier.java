package reprise.model;

import java.io.Serializable;
import java.util.function.Supplier;

/** A lambda that a checkpoint can hold, with all that it captures. */
public interface SerializableSupplier<T> extends Supplier<T>, Serializable {}
