package reprise.runtime;

import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Hashes;

/** A message that nodes exchange, with its reply. Its ID on the wire is a hash of its name. */
public record Method<Q, R>(String name, int id, Codec<Q> request, Codec<R> reply) {
  public static <Q, R> Method<Q, R> of(String name, Codec<Q> request, Codec<R> reply) {
    return new Method<>(name, (int) Hashes.of(name), request, reply);
  }

  public static <Q> Method<Q, Done> of(String name, Codec<Q> request) {
    return of(name, request, Codec.DONE);
  }
}
