package reprise;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayersTest {
  /** From the bottom up. A module may use only those of earlier layers. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("model"),
          List.of("runtime", "sqltext", "pgtypes"),
          List.of("vault", "pgwire", "host"),
          List.of("capture"),
          List.of("plan"),
          List.of("run"),
          List.of("replay", "report", "gateway"),
          List.of("store", "postgres"),
          List.of("node", "workload"),
          List.of("cli"));

  private static final JavaClasses MAIN =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("reprise");

  @Test
  void dependenciesPointDownward() {
    assertThat(
            MAIN.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith("reprise."))
                .filter(use -> !module(use.getOriginClass()).equals(module(use.getTargetClass())))
                .filter(use -> layer(use.getOriginClass()) <= layer(use.getTargetClass())))
        .isEmpty();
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

  private static String module(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[1];
  }

  private static int layer(JavaClass type) {
    for (int layer = 0; layer < LAYERS.size(); layer++) {
      if (LAYERS.get(layer).contains(module(type))) {
        return layer;
      }
    }
    throw new AssertionError(type.getName() + " is in no layer");
  }
}
