package reprise.postgres.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Tokens;

class DefaultUseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t (id) VALUES (1)                                 | false
          INSERT INTO s.t AS a VALUES (f(1, 2), 3)                      | false
          WITH w AS (INSERT INTO t ("id") TABLE u) SELECT 1             | false
          COPY t FROM STDIN                                             | false
          INSERT INTO u TABLE t                                         | false
          INSERT INTO t VALUES (f(1, 2))                                | true
          INSERT INTO t (SELECT id FROM u)                              | true
          INSERT INTO t (SELECT 1, id)                                  | true
          INSERT INTO t SELECT id FROM u                                | true
          INSERT INTO t (id) OVERRIDING USER VALUE VALUES (1)           | true
          UPDATE t SET id = DEFAULT                                     | true
          COPY t (n) FROM STDIN                                         | true
          COPY BINARY t (n) FROM STDIN                                  | true
          MERGE INTO ONLY t USING u ON true WHEN MATCHED THEN DO NOTHING | true
          """)
  void theSecondColumnsDefault(String text, boolean used) {
    Tokens sql = Tokens.of(text);
    int table =
        IntStream.range(0, sql.size()).filter(i -> sql.is(i, "t")).findFirst().orElseThrow();
    assertThat(new DefaultUse(sql).mayFill(table, List.of(new Hazards.Drawing("id", 2))))
        .isEqualTo(used);
  }
}
