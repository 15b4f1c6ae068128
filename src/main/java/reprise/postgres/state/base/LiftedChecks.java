package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.state.describe.NameResolution;
import reprise.postgres.state.scan.SearchPaths;

/** CHECK constraints that have been dropped for a while. */
public final class LiftedChecks {
  private static final Logger LOG = RelayedLog.logger(LiftedChecks.class);
  private static final String CHECKS =
      """
      SELECT format('ALTER %s %s', kind, target), quote_ident(conname), pg_get_constraintdef(k.oid),
        format('COMMENT ON CONSTRAINT %I ON %s %s IS %L', conname, nullif(kind, 'TABLE'), target,
          obj_description(k.oid, 'pg_constraint')), target, pg_get_userbyid(owner), k.oid
      FROM pg_constraint k, LATERAL (
          SELECT 'TABLE', conrelid::regclass::text, relowner FROM pg_class WHERE oid = conrelid
          UNION ALL
          SELECT 'DOMAIN', contypid::regtype::text, typowner FROM pg_type WHERE oid = contypid
        ) AS checked (kind, target, owner)
      WHERE contype = 'c' AND k.oid >= 16384 AND coninhcount = 0 AND pg_has_role(owner, 'USAGE')
        AND NOT pg_is_other_temp_schema(connamespace)
      """;
  private static final String CHANGEABLE =
      """
      (conbin::text ~ 'SQLVALUEFUNCTION|COERCEVIAIO' OR EXISTS (
          SELECT FROM regexp_matches(conbin::text, 'funcid (\\d+)', 'g') AS called (id)
            JOIN pg_proc p ON p.oid = id[1]::oid
          WHERE provolatile <> 'i' OR p.oid >= 16384))
      """;

  private record Check(
      String alter,
      String name,
      String definition,
      String comment,
      String target,
      String owner,
      long oid) {}

  private final Database database;
  private final NameResolution names;
  private final List<Check> lifted = new ArrayList<>();

  /** An heir's own copy of a check can go only once its parent's has. */
  private LiftedChecks(Database database, String query, Predicate<String> definitions) {
    this.database = database;
    names = NameResolution.of(database);
    for (int before = -1; before < lifted.size(); ) {
      before = lifted.size();
      for (List<String> row : database.rows(query)) {
        var check =
            new Check(
                row.get(0),
                row.get(1),
                row.get(2),
                row.get(3),
                row.get(4),
                row.get(5),
                Long.parseLong(row.get(6)));
        if (definitions.test(check.definition)) {
          database.execute(check.alter + " DROP CONSTRAINT " + check.name);
          lifted.add(check);
        }
      }
    }
  }

  /**
   * Lifts those that a row may have passed once and fail now, because they read the clock, a
   * setting or the database's own code.
   */
  static LiftedChecks changeable(Database database) {
    return new LiftedChecks(database, CHECKS + " AND convalidated AND " + CHANGEABLE, _ -> true);
  }

  /** Does work without those that a stored row may fail, unless that condition waives them. */
  public static <T> T during(Database database, String waiver, Supplier<T> work) {
    return during(database, it -> !it.contains(waiver), work);
  }

  static void during(Database database, Runnable work) {
    during(
        database,
        _ -> true,
        () -> {
          work.run();
          return Done.DONE;
        });
  }

  private static <T> T during(Database database, Predicate<String> inForce, Supplier<T> work) {
    var unproved = new LiftedChecks(database, CHECKS + " AND NOT convalidated", inForce);
    var changeable = new LiftedChecks(database, CHECKS + " AND " + CHANGEABLE, inForce);
    T result = work.get();
    changeable.putBack(UnaryOperator.identity());
    unproved.putBack(UnaryOperator.identity());
    for (Check check : changeable.lifted) {
      SearchPaths.widen(database);
      changeable.validate(check);
      database.execute("SET search_path = pg_catalog");
    }
    return result;
  }

  /** Gives checks other definitions, which apply to new rows. */
  public static void rewrite(Database database, UnaryOperator<String> rewrite) {
    new LiftedChecks(database, CHECKS, it -> !rewrite.apply(it).equals(it)).putBack(rewrite);
  }

  /** Makes those that a stored row may fail pass any row while the condition holds. */
  public static void waiveWhere(Database database, String condition) {
    new LiftedChecks(
            database,
            CHECKS + " AND (NOT convalidated OR %s)".formatted(CHANGEABLE),
            it -> !it.contains(condition))
        .putBack(
            it ->
                it.replaceFirst(
                    "(?s)^CHECK (\\(.*\\))",
                    "CHECK (CASE WHEN %s THEN true ELSE $1 END)".formatted(condition)));
  }

  /** They are NOT VALID, which treats new rows the same. */
  void putBack(UnaryOperator<String> rewrite) {
    for (Check check : lifted.reversed()) {
      String add =
          "%s ADD CONSTRAINT %s %s NOT VALID; %s"
              .formatted(check.alter, check.name, rewrite.apply(check.definition), check.comment);
      database.execute(String.join("; ", names.defining(check.oid, add)));
    }
  }

  /** One that the rows fail stays as it is. */
  void validate() {
    lifted.forEach(this::validate);
  }

  private void validate(Check check) {
    try {
      OwnersRights.execute(
          database, check.owner, check.alter + " VALIDATE CONSTRAINT " + check.name);
    } catch (Failure mayQuoteARow) {
      LOG.warn("the check {} on {} applies to new rows only", check.name, check.target);
    }
  }
}
