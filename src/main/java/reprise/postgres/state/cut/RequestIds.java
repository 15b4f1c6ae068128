package reprise.postgres.state.cut;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Turns places in the order, some of which stay empty, into request IDs. */
public final class RequestIds {
  private final long[] emptyPlaces;

  public RequestIds(LongStream emptyPlaces) {
    this.emptyPlaces = emptyPlaces.sorted().toArray();
  }

  /** The ID of the first request at that place or later. */
  public long of(long place) {
    int found = Arrays.binarySearch(emptyPlaces, place);
    return place - (found < 0 ? -1 - found : found);
  }
}
