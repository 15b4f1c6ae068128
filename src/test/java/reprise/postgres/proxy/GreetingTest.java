package reprise.postgres.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GreetingTest {
  @Test
  void onlyPreparesAreKeptAndThoseThatReachOutsideAreMasked() {
    List<String> queries =
        List.of(
            "ALTER ROLE me PASSWORD 'hunter2'; PREPARE a AS SELECT 'password=kept';"
                + " PREPARE b AS SELECT dblink_exec('password=hunter2', '')",
            "/* hunter2 */ PREPARE c AS SELECT ask('postgresql://me:hunter2@/none', '1'::int)");
    assertThat(Greeting.prepares(queries, Set.of("ask")))
        .containsExactly(
            "PREPARE a AS SELECT 'password=kept'",
            "PREPARE b AS SELECT dblink_exec('password=xxxxxxx', '')",
            "PREPARE c AS SELECT ask('postgresql://me:xxxxxxx@/none', '1'::int)");
  }
}
