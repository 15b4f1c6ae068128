package reprise.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a statement: all that a back end needs to repeat it.
 *
 * @param arguments the parameters' bytes as sent; null is SQL's NULL
 * @param context the back end's own notes, such as clock and sequence values or COPY data
 */
public record Call(Statement statement, List<byte @Nullable []> arguments, byte[] context) {}
