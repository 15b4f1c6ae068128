package reprise.postgres.state.advance;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.SchemaOutline;

/**
 * As much of an adopted clone's definitions as still shows a change to them after pg_upgrade.
 *
 * @param access its {@link AccessRules}, or null from an earlier release
 */
record UpgradedClone(SchemaOutline outline, Catalog catalog, @Nullable Set<String> access) {
  /** The commands that keep them in the clone. */
  static String keeping(Database clone) {
    var now =
        new UpgradedClone(
            SchemaOutline.of(clone), Catalog.read(clone), AccessRules.of(clone, true));
    return """
    CREATE TABLE IF NOT EXISTS reprise.base_outline (definitions text);
    TRUNCATE reprise.base_outline; INSERT INTO reprise.base_outline VALUES (%s);
    """
        .formatted(Database.literal(Json.MAPPER.writeValueAsString(now)));
  }

  /** An earlier release kept none, and then it cannot tell. */
  static boolean hasChanged(Database clone) {
    if (clone.text("SELECT to_regclass('reprise.base_outline')").isEmpty()) {
      return false;
    }
    var kept = Json.MAPPER.readValue(clone.text("TABLE reprise.base_outline"), UpgradedClone.class);
    return !kept.outline.differences(kept.outline.ofCopy(clone), true).isEmpty()
        || ReprintedDefinitions.difference(kept.catalog, clone).isPresent()
        || (kept.access != null
            && !kept.access.equals(AccessRules.of(clone, kept.outline.namesTypes() != null)));
  }
}
