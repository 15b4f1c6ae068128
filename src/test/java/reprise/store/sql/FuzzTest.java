package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Lexer;
import reprise.sqltext.Token;

/** Whatever a client sends gets a result or a SQLSTATE. The session fails on any other error. */
class FuzzTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);

  @Test
  void mutatedStatements() throws IOException {
    List<String> corpus;
    try (var in = getClass().getResourceAsStream("statements.sql")) {
      corpus = new String(in.readAllBytes(), UTF_8).lines().toList();
    }
    var states = new TreeSet<String>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      var store = new StoreSession();
      var sql = new RandomSql(random, "t");
      store.rows(sql.create);
      for (int i = 0; i < 1000; i++) {
        Query valid =
            random.nextBoolean() ? sql.next() : Query.of(corpus.get(random.nextInt(corpus.size())));
        var tokens = new ArrayList<>(Lexer.tokens(valid.sql()).stream().map(Token::text).toList());
        List<Token> donor = Lexer.tokens(corpus.get(random.nextInt(corpus.size())) + " $1 set");
        for (int edits = random.nextInt(3); edits > 0 && !tokens.isEmpty(); edits--) {
          int at = random.nextInt(tokens.size());
          String other = donor.isEmpty() ? "" : donor.get(random.nextInt(donor.size())).text();
          switch (random.nextInt(4)) {
            case 0 -> tokens.remove(at);
            case 1 -> tokens.add(at, other);
            case 2 -> tokens.set(at, other);
            default -> tokens.subList(at, tokens.size()).clear();
          }
        }
        store.inline = random.nextBoolean();
        String data = valid.copyData();
        Query mutated =
            new Query(
                String.join(" ", tokens),
                valid.parameters(),
                valid.binaryResult(),
                false,
                data.substring(random.nextInt(data.length() + 1)));
        states.add(store.run(mutated).sqlState());
      }
    }
    assertThat(states)
        .contains("", SqlError.SYNTAX, SqlError.NOT_SUPPORTED, SqlError.BAD_COPY_DATA);
  }

  @Test
  void mutatedParameters() {
    var random = new Random(1);
    var values = new RandomValues(random);
    var store = new StoreSession();
    var states = new TreeSet<String>();
    for (int i = 0; i < SEEDS * 1000; i++) {
      PgType type = values.pick(RandomExpressions.TYPES);
      boolean binary = random.nextBoolean();
      byte[] value =
          binary
              ? new byte[values.pick(0, 1, 2, 4, 8, 8, 10, 12)]
              : values.text(type).getBytes(UTF_8);
      for (int edits = random.nextInt(3); edits > 0 && value.length > 0; edits--) {
        value[random.nextInt(value.length)] =
            (byte) (int) values.pick(random.nextInt(), 1, 0x7F, 0x80, (int) '9');
      }
      var parameter = new Query.Parameter(type.oid, binary, value);
      states.add(
          store
              .run(new Query("select $1", List.of(parameter), random.nextBoolean(), false, ""))
              .sqlState());
    }
    assertThat(states).contains("", SqlError.INVALID_TEXT, SqlError.INVALID_BINARY);
  }

  @ParameterizedTest
  @CsvSource({
    "(, )",
    "'not ', ''",
    "'- ', ''",
    "'', +1",
    "'', ::int",
    "coalesce(, )",
    "'1 in (', )",
    "'int ', ''"
  })
  void deepNestingIsRefused(String before, String after) {
    String sql = "select " + before.repeat(100_000) + "1" + after.repeat(100_000);
    assertThat(new StoreSession().run(Query.of(sql)).sqlState())
        .isEqualTo(before.equals("int ") ? SqlError.SYNTAX : SqlError.TOO_COMPLEX);
  }

  /** Each parenthesis closes a chain that is itself within the limit. */
  @Test
  void nestedChainsAreRefused() {
    String sql = "select " + "(".repeat(120) + "1" + ("+1".repeat(120) + ")").repeat(120);
    assertThat(new StoreSession().run(Query.of(sql)).sqlState()).isEqualTo(SqlError.TOO_COMPLEX);
  }

  @Test
  void nestedBetweenIsRefusedBeforeItDoublesForEver() {
    String sql = "select " + "(".repeat(60) + "true" + " between false and true)".repeat(60);
    assertThat(new StoreSession().run(Query.of(sql)).sqlState()).isEqualTo(SqlError.TOO_COMPLEX);
  }

  @Test
  void longFlatListsAreFine() {
    assertThat(
            new StoreSession()
                .rows(
                    "select 1 = 2"
                        + " or 1 = 2".repeat(20_000)
                        + ", 1 in ("
                        + "2, ".repeat(100_000)
                        + "1)"))
        .containsExactly("f|t");
  }
}
