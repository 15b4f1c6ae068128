package reprise.store.backend.replay;

/**
 * What a replay calls an attempt on the store. A store that is put back from a backup gives its
 * numbers again, but never in the same era.
 *
 * @param era 0 if it is not known
 */
public record AttemptName(long number, long era) {
  /** An earlier release's is only a number. */
  public static AttemptName parse(String name) {
    String[] parts = name.split("@", 2);
    return new AttemptName(
        Long.parseLong(parts[0]), parts.length == 1 ? 0 : Long.parseLong(parts[1]));
  }

  @Override
  public String toString() {
    return number + "@" + era;
  }
}
