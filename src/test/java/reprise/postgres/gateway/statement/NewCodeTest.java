package reprise.postgres.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NewCodeTest {
  @Test
  void findsEachViewWithinASchema() {
    String schema =
        "CREATE SCHEMA s CREATE VIEW a AS TABLE t CREATE TABLE t () CREATE VIEW s.b AS TABLE a";
    assertThat(names(schema)).containsExactly("a", "b");
    assertThat(names("DO $$BEGIN " + schema + "; END$$")).containsExactly("a", "b");
    assertThat(names("CREATE SCHEMA s")).isEmpty();
    assertThat(names("CREATE SCHEMA s ) CREATE")).isEmpty();
  }

  @Test
  void takesNoKeywordForAName() {
    assertThat(names("CREATE VIEW AS SELECT * FROM pg_authid")).isEmpty();
    assertThat(names("CREATE VIEW public. AS SELECT * FROM pg_authid")).isEmpty();
    assertThat(names("CREATE VIEW SELECT * FROM pg_authid")).isEmpty();
    assertThat(names("ALTER VIEW a RENAME TO order")).isEmpty();
    assertThat(names("CREATE VIEW \"order\" AS TABLE pg_authid")).containsExactly("order");
    assertThat(names("CREATE VIEW s.user AS TABLE pg_authid")).containsExactly("user");
  }

  private static List<String> names(String query) {
    return NewCode.in(query).stream().map(NewCode::name).toList();
  }
}
