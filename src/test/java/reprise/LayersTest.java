package reprise;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import reprise.postgres.order.doubt.SessionDoubts;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.ActionState;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TransactionState;

class LayersTest {
  private static final JavaClasses MAIN =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("reprise");

  @Test
  void modulesUseOnlyThoseBelowThem() {
    assertLayers(
        "reprise",
        "model",
        "runtime sqltext pgtypes",
        "vault pgwire host",
        "capture",
        "plan",
        "run",
        "replay report gateway",
        "store postgres",
        "node workload trial",
        "cli");
  }

  @Test
  void recordingOrderingAndReplayShareOnlyWhatIsBelowThem() {
    assertLayers(
        "reprise.postgres",
        "sql connection",
        "result",
        "raw",
        "changes",
        "analysis",
        "state",
        "directions",
        "gateway order replay",
        "capture",
        "setup");
  }

  @Test
  void thePartsOfPostgresAreLayered() {
    assertLayers("reprise.postgres.sql", "text", "parse");
    assertLayers("reprise.postgres.changes", "logical wal");
    assertLayers(
        "reprise.postgres.analysis",
        "catalog",
        "keys",
        "tables",
        "effects window",
        "walk",
        "nondeterminism generated",
        "actual",
        "footprint");
    assertLayers("reprise.postgres.state", "scan", "describe", "base", "stored", "cut", "advance");
    assertLayers(
        "reprise.postgres.gateway", "wire", "statement", "redact", "probe", "record", "proxy");
    assertLayers(
        "reprise.postgres.order",
        "model",
        "session output",
        "doubt",
        "bypass",
        "stamp",
        "cuts",
        "merge",
        "stream");
    assertLayers(
        "reprise.postgres.capture",
        "checkpoint production",
        "stream",
        "roster",
        "chain",
        "lifecycle");
    assertLayers(
        "reprise.postgres.replay",
        "database",
        "prepare",
        "change",
        "execute|compare",
        "profile",
        "verdict",
        "coordinate");
  }

  /** Other threads read these while the stamping thread runs. */
  @Test
  void theOrderersFactsAreFrozen() {
    fields()
        .that()
        .areDeclaredInClassesThat(
            belongToAnyOf(CapturedSession.class, CapturedTransaction.class, Action.class))
        .should()
        .beFinal()
        .check(MAIN);
  }

  /** A record can be saved and compared, and a lambda cannot. */
  @Test
  void noWorkWaitsInTheOrdererAsALambda() {
    noClasses()
        .that()
        .resideInAnyPackage("..order.model", "..order.bypass", "..order.stamp", "..order.merge")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Runnable.class, Callable.class)
        .check(MAIN);
  }

  @Test
  void assemblyAndTheMergeKnowNothingOfTheStampersState() {
    noClasses()
        .that()
        .resideInAnyPackage("..order.session", "..order.merge", "..order.stream")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(TransactionState.class, ActionState.class, SessionDoubts.class)
        .check(MAIN);
  }

  @Test
  void theStoreIsLayered() {
    assertLayers("reprise.store", "kv consensus", "cluster cuts sql", "backend");
    assertLayers("reprise.store.backend", "request", "record", "serve replay");
  }

  @Test
  void aUseOfAHigherLayerOrOfANeighbourIsFound() {
    assertThat(violations("reprise.postgres.sql", "parse", "text")).isNotEmpty();
    assertThat(violations("reprise.postgres.sql", "text parse")).isNotEmpty();
  }

  @Test
  void nodeLogicTakesTimeAndSocketsFromItsEnv() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "reprise.host..", "reprise.cli..", "reprise.postgres..", "reprise.workload..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(java.time.Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.nio.channels..")
        .check(MAIN);
  }

  /**
   * Takes all of a package's children, from the bottom up. Each may use only those of earlier
   * layers. Names that are joined by {@code |} count as one.
   */
  private static void assertLayers(String parent, String... layers) {
    assertThat(violations(parent, layers)).as(parent).isEmpty();
  }

  private record Place(int layer, String group) {
    boolean mayUse(Place other) {
      return equals(other) || layer > other.layer;
    }
  }

  private static List<String> violations(String parent, String... layers) {
    String prefix = parent + ".";
    var places = new HashMap<JavaClass, Place>();
    for (JavaClass type : MAIN) {
      if (type.getPackageName().startsWith(prefix)) {
        String child = type.getPackageName().substring(prefix.length()).split("\\.", -1)[0];
        places.put(type, place(child, layers));
      }
    }
    assertThat(places).as(parent).isNotEmpty();
    var found = new ArrayList<String>();
    places.forEach(
        (type, place) -> {
          for (Dependency use : type.getDirectDependenciesFromSelf()) {
            JavaClass target = use.getTargetClass().getBaseComponentType();
            // The parent's own classes wire its children together, and so are above them all.
            if (target.getPackageName().equals(parent)
                || !place.mayUse(places.getOrDefault(target, place))) {
              found.add(use.getDescription());
            }
          }
        });
    return found;
  }

  private static Place place(String child, String... layers) {
    for (int layer = 0; layer < layers.length; layer++) {
      for (String group : layers[layer].split(" ", -1)) {
        if (child.matches(group)) {
          return new Place(layer, group);
        }
      }
    }
    throw new AssertionError(child + " is in no layer");
  }
}
