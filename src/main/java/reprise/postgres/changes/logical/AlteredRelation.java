package reprise.postgres.changes.logical;

import java.util.List;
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
 * @param own the commands that give a partition the constraints and indexes which its parent lacks
 */
public record AlteredRelation(
    long oid,
    long xmin,
    String parent,
    String bound,
    String partitioning,
    List<String> own,
    List<String> grants) {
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
