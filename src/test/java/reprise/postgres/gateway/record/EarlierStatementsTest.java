package reprise.postgres.gateway.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.host.TestHosts;
import reprise.postgres.gateway.proxy.ProxyTest;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Env;
import reprise.runtime.Futures;

class EarlierStatementsTest {
  @Test
  void aPoolsTextsAreReadOnceEachAndOffTheLoop(@TempDir Path folder) {
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      var shapes = new StatementShapes(ProxyTest.SURVEY);
      var readers = new ConcurrentLinkedQueue<Thread>();
      var loop = new AtomicReference<Thread>();
      var earlier =
          new EarlierStatements(
              env,
              text -> {
                readers.add(Thread.currentThread());
                return shapes.read(text);
              });
      ParsedStatement secret = named("ALTER ROLE ann PASSWORD 'secret'");
      TestHosts.on(
          env,
          () -> {
            loop.set(Thread.currentThread());
            return Futures.all(IntStream.range(0, 80).mapToObj(_ -> earlier.read(cache())).toList())
                .thenCompose(_ -> earlier.read(List.of(secret)));
          });
      assertThat(readers).hasSize(501).doesNotContain(loop.get());
      assertThat(cache())
          .map(earlier::extentOf)
          .containsOnly(EarlierStatements.Extent.TEXT_AND_COLUMNS);
      assertThat(earlier.extentOf(secret)).isEqualTo(EarlierStatements.Extent.NOTHING);
    }
  }

  private static List<ParsedStatement> cache() {
    return IntStream.range(0, 500)
        .mapToObj(i -> named("SELECT " + "v, ".repeat(100) + i + " FROM t"))
        .toList();
  }

  static ParsedStatement named(String text) {
    return new ParsedStatement(new Sql(text, false), List.of(), true);
  }
}
