package reprise.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanLayersTest {
  private static final String PREFIX = "reprise.plan.";

  /** From the bottom up. */
  private static final List<String> LAYERS =
      List.of("format", "input", "objects", "stages", "build", "read");

  @Test
  void eachPackageUsesOnlyThoseBelowIt() {
    JavaClasses planner =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("reprise.plan");
    assertThat(planner.stream().map(PlanLayersTest::layer)).isNotEmpty().doesNotContain(-1);
    assertThat(
            planner.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> layer(use.getOriginClass()) < layer(use.getTargetClass())))
        .isEmpty();
  }

  /** -1 for a class that is in no layer. */
  private static int layer(JavaClass type) {
    String name = type.getPackageName();
    return name.startsWith(PREFIX) ? LAYERS.indexOf(name.substring(PREFIX.length())) : -1;
  }
}
