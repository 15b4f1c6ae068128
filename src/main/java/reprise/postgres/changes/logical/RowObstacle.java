package reprise.postgres.changes.logical;

/** Why a change to a table cannot be made again from its record. */
public record RowObstacle(Kind kind, String table) {
  /** What the transaction did. */
  public enum Kind {
    TRUNCATED("truncated %s"),
    TRUNCATED_OTHER_DEFINITION("truncated %s, which is new or was altered"),
    REFRESHED("refreshed the materialized view %s"),
    UNKNOWN_KEY("wrote to %s, which is new, was altered or has triggers that always fire"),
    NO_REPLICA_IDENTITY("changed rows of %s, which has no replica identity"),
    WRITING_INDEX("wrote to %s, whose index or partition key runs code that would write again"),
    NOT_IN_BASE("wrote to %s, which the base lacks"),
    MISSING("wrote to the missing table %s");

    private final String words;

    Kind(String words) {
      this.words = words;
    }

    public RowObstacle on(String table) {
      return new RowObstacle(this, table);
    }
  }

  /** The words that follow the transaction's name. */
  public String describe() {
    return kind.words.formatted(table);
  }
}
