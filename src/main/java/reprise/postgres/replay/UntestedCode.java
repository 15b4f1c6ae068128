package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Schema;
import reprise.postgres.text.Repeatable;

/** Finds the changes to code that no result of a replay can show. */
final class UntestedCode {
  private UntestedCode() {}

  /** {@code concurrent} is true if production had several sessions at once. */
  static List<String> findings(
      Catalog production, Catalog test, Set<String> changed, boolean concurrent) {
    var findings = new ArrayList<String>();
    List<String> hiding =
        test.routines().stream()
            .map(Catalog.Routine::name)
            .filter(Repeatable.REPLACED::contains)
            .filter(changed::contains)
            .distinct()
            .toList();
    if (!hiding.isEmpty()) {
      findings.add(
          "the changed routine %s may hide the server's own, but calls of it got production's values"
              .formatted(String.join(", ", hiding)));
    }
    if (concurrent && !changed.isEmpty()) {
      var before = new Schema(production);
      var after = new Schema(test);
      List<String> unlocked =
          changed.stream()
              .filter(it -> !after.explicitLocksOf(it).containsAll(before.explicitLocksOf(it)))
              .sorted()
              .toList();
      if (!unlocked.isEmpty()) {
        findings.add(
            "the changed code of %s has lost a lock, and a replay keeps production's order without it"
                .formatted(String.join(", ", unlocked)));
      }
    }
    return findings;
  }
}
