package reprise.plan;

/** Cuts the request IDs, from 1 to {@code requests}, into ranges of equal size. */
record Chunks(long requests, int count) {
  static Chunks of(Plan plan) {
    return new Chunks(plan.requests(), plan.chunks());
  }

  long first(int chunk) {
    return 1 + chunk * requests / count;
  }

  long last(int chunk) {
    return first(chunk + 1) - 1;
  }

  int size(int chunk) {
    return Math.toIntExact(first(chunk + 1) - first(chunk));
  }

  int holding(long id) {
    return (int) ((id * count - 1) / requests);
  }
}
