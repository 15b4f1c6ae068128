package reprise.model;

/**
 * A request's place in timestamp order. Keys are unique in a capture and grow within a session.
 *
 * @param major the timestamp of a commit, or of the last commit that the request comes after
 * @param minor 0 for that commit itself; for other requests, a positive tie-break
 */
public record OrderKey(long major, long minor) implements Comparable<OrderKey> {
  @Override
  public int compareTo(OrderKey other) {
    return major != other.major
        ? Long.compare(major, other.major)
        : Long.compare(minor, other.minor);
  }
}
