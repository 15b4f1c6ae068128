package reprise.run;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/**
 * The latencies of some of a statement's requests. Their IDs alone choose them, so that two runs of
 * a capture keep the same ones, or one keeps a part of the other's.
 */
public final class RequestSample {
  static final Codec<RequestSample> CODEC = new Codec<>(RequestSample::write, RequestSample::read);

  static final int MOST = 4096;

  /** For all of a run's statements together. */
  public static final int MOST_OF_A_RUN = 400_000;

  private final Long2LongOpenHashMap micros = new Long2LongOpenHashMap(0);

  /** How often it has dropped half of its requests. */
  private int halvings;

  /** A sample has the requests of the lowest ranks. None is negative. */
  public static long rank(long request) {
    return HashCommon.murmurHash3(request) >>> 1;
  }

  /** False if a statement that has run so often is all but sure not to keep the request. */
  public static boolean mayKeep(long request, long executions) {
    return survives(request, Long.SIZE - Long.numberOfLeadingZeros(executions / (2 * MOST)));
  }

  private static boolean survives(long request, int halvings) {
    return Long.numberOfLeadingZeros(rank(request)) > halvings;
  }

  public void add(long request, long latency) {
    if (survives(request, halvings)) {
      micros.put(request, latency);
      shrinkTo(MOST);
    }
  }

  void add(RequestSample more) {
    while (halvings < more.halvings) {
      halve();
    }
    more.micros.long2LongEntrySet().forEach(it -> add(it.getLongKey(), it.getLongValue()));
  }

  /** Thins the largest out, until all fit {@link #MOST_OF_A_RUN}. */
  public static void fit(Collection<Timings.Shape> shapes) {
    for (int most = MOST / 2;
        shapes.stream().mapToLong(it -> it.sample().micros.size()).sum() > MOST_OF_A_RUN;
        most /= 2) {
      for (Timings.Shape shape : shapes) {
        shape.sample().shrinkTo(most);
      }
    }
  }

  private void shrinkTo(int most) {
    while (micros.size() > most) {
      halve();
    }
  }

  private void halve() {
    halvings++;
    micros.keySet().removeIf((long request) -> !survives(request, halvings));
    micros.trim();
  }

  /** In their order. */
  public long[] requests() {
    return micros.keySet().longStream().sorted().toArray();
  }

  public boolean has(long request) {
    return micros.containsKey(request);
  }

  public long micros(long request) {
    return micros.get(request);
  }

  private void write(ByteWriter out) {
    out.varint(halvings).varint(micros.size());
    long last = 0;
    for (long request : requests()) {
      out.varint(request - last).varint(micros(request));
      last = request;
    }
  }

  private static RequestSample read(ByteReader in) {
    var sample = new RequestSample();
    sample.halvings = in.smallVarint();
    long request = 0;
    for (int left = in.count(); left > 0; left--) {
      request += in.varint();
      sample.micros.put(request, in.varint());
    }
    return sample;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RequestSample it && micros.equals(it.micros);
  }

  @Override
  public int hashCode() {
    return micros.hashCode();
  }
}
