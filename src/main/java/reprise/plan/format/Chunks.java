package reprise.plan.format;

/** Cuts the request IDs, from 1 to {@code requests}, into ranges of equal size. */
public record Chunks(long requests, int count) {
  public static Chunks of(Plan plan) {
    return new Chunks(plan.requests(), plan.chunks());
  }

  public long first(int chunk) {
    return 1 + chunk * requests / count;
  }

  public long last(int chunk) {
    return first(chunk + 1) - 1;
  }

  public int size(int chunk) {
    return Math.toIntExact(first(chunk + 1) - first(chunk));
  }

  public int holding(long id) {
    return (int) ((id * count - 1) / requests);
  }
}
