package reprise.postgres.state.describe;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.scan.ScanRange;

/**
 * What each numbered part of a base holds, and what a restore needs besides.
 *
 * @param schema a dump of the definitions
 * @param others a dump of large objects, or none
 * @param sequences each a name, a value, and whether that has been drawn
 * @param indexes for each table, the largest first, the OIDs of its indexes and their constraints
 * @param shipped see {@link reprise.postgres.state.base.ShippedRows}. There are none before format
 *     8.
 * @param added the users' rows in extensions' tables, in the order to load them. An earlier base
 *     has them among {@code others}.
 * @param site a dump of pg_catalog, if the site has made anything there
 * @param supplement empty before format 10
 */
public record BaseParts(
    List<Integer> schema,
    List<Integer> others,
    List<Load> loads,
    List<List<String>> sequences,
    List<List<Long>> indexes,
    List<Load> shipped,
    List<Load> added,
    List<Integer> site,
    Supplement supplement) {
  public BaseParts {
    shipped = Objects.requireNonNullElse(shipped, List.of());
    added = Objects.requireNonNullElse(added, List.of());
    site = Objects.requireNonNullElse(site, List.of());
    supplement = Objects.requireNonNullElse(supplement, Supplement.NONE);
  }

  /** A {@link ScanRange}'s rows, as the compressed text of a COPY in the database's encoding. */
  public record Load(String target, List<Integer> parts) {
    /** Takes a qualified name. False for a table with no columns. */
    public boolean isOf(String table) {
      return nameIn(target).equals(nameIn(table)) && Tokens.of(target).is(3, "(");
    }

    /** The schema and table with which a text begins, however they are quoted. */
    public static List<String> nameIn(String text) {
      Tokens sql = Tokens.of(text);
      return List.of(sql.name(0), sql.name(2));
    }

    public List<String> columns() {
      return Tokens.of(target).inside(3).split(",").stream().map(it -> it.name(0)).toList();
    }
  }

  /** Before format 4, one dump had the definitions and the rows. */
  public static BaseParts ofOneDump(int count) {
    List<Integer> all = IntStream.rangeClosed(1, count).boxed().toList();
    return new BaseParts(
        all,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Supplement.NONE);
  }
}
