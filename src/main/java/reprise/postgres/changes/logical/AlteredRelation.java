package reprise.postgres.changes.logical;

import java.util.List;
import java.util.Objects;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Snapshot;

/**
 * A table or materialized view whose catalog row was written during a capture, as its end has it.
 *
 * @param xmin the low 32 bits of the ID that attached it as a partition, or else that last altered
 *     it
 * @param parent qualified, or empty if it is no partition
 * @param partitioning its own PARTITION BY, if any
 * @param made the low 32 bits of the ID that made it
 * @param definitions the constraints, indexes and triggers that a partition did not get from its
 *     parent
 * @param unlike whether a partition has more of its own, which no replay repeats
 */
public record AlteredRelation(
    long oid,
    long xmin,
    String parent,
    String bound,
    String partitioning,
    Long made,
    List<Definition> definitions,
    Boolean unlike,
    List<String> grants) {
  /** {@code xmin} is the low 32 bits of the ID that made it. */
  public record Definition(long xmin, String command) {}

  /** A capture before version 10 lacks some, and has its upkeep among its steps. */
  public AlteredRelation {
    made = Objects.requireNonNullElse(made, xmin);
    definitions = Objects.requireNonNullElse(definitions, List.of());
    unlike = Objects.requireNonNullElse(unlike, false);
  }

  public static List<AlteredRelation> since(Snapshot first, Database database) {
    return database
        .column(
            Database.script(AlteredRelation.class, "altered-relations.sql"), first.lowestUnseen())
        .stream()
        .map(json -> Json.MAPPER.readValue(json, AlteredRelation.class))
        .filter(it -> !first.sees(first.widen((int) it.xmin)))
        .toList();
  }
}
