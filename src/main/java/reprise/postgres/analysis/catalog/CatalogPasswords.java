package reprise.postgres.analysis.catalog;

import java.util.List;
import java.util.Set;
import reprise.postgres.sql.text.OutgoingRoutines;
import reprise.postgres.sql.text.Outside;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Masks the passwords in a {@link Catalog}'s code that reaches outside through other routines. */
final class CatalogPasswords {
  private static final List<String> CODE = List.of("body", "on_access", "checks", "fill");

  /** A dump has these as compiled code. */
  private static final Set<String> NO_LANGUAGES = Set.of("aggregate", "unknown c");

  private CatalogPasswords() {}

  static JsonNode masked(JsonNode catalog) {
    var outgoing =
        new OutgoingRoutines(
            catalog.path("routines").valueStream().map(CatalogPasswords::routine).toList());
    for (String field : CODE) {
      for (JsonNode owner : catalog.findParents(field)) {
        if (owner.path(field).isString()) {
          ((ObjectNode) owner).put(field, outgoing.mask(owner.path(field).asString()));
        }
      }
    }
    return catalog;
  }

  private static OutgoingRoutines.Routine routine(JsonNode routine) {
    String language = routine.path("language").asString();
    return new OutgoingRoutines.Routine(
        routine.path("name").asString(),
        routine.path("body").asString(),
        !Outside.SAFE_LANGUAGES.contains(language) && !NO_LANGUAGES.contains(language));
  }
}
