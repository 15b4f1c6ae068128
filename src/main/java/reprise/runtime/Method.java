package reprise.runtime;

import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Hashes;

/**
 * A message that nodes exchange, with its reply. Its ID on the wire is a hash of its name and of
 * the build, so that no process reads another build's message.
 */
public record Method<Q, R>(
    String name, boolean anyBuild, int id, Codec<Q> request, Codec<R> reply) {
  public static <Q, R> Method<Q, R> of(String name, Codec<Q> request, Codec<R> reply) {
    return new Method<>(name, false, (int) Hashes.of(name) ^ Build.ID, request, reply);
  }

  public static <Q> Method<Q, Done> of(String name, Codec<Q> request) {
    return of(name, request, Codec.DONE);
  }

  /** For what an upgrade asks of the old nodes. The reply's form must never change. */
  public static <R> Method<Done, R> ofAnyBuild(String name, Codec<R> reply) {
    return new Method<>(name, true, (int) Hashes.of(name), Codec.DONE, reply);
  }
}
