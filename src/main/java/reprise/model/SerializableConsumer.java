package reprise.model;

import java.io.Serializable;
import java.util.function.Consumer;

/** A lambda that a checkpoint can hold, with all that it captures. */
public interface SerializableConsumer<T> extends Consumer<T>, Serializable {}
