package reprise.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import reprise.model.Request;
import reprise.model.Touch;

class WorkloadTest {
  @ParameterizedTest
  @CsvSource({"HOT_ROW, 0.001", "HOT_WRITE, 0.05", "HOT_TABLE, 0.25"})
  void referenceWorkloadsHaveTheirShares(Mix mix, double hotWriteShare) {
    List<Request> all = run(new Workload(mix, 6000, 12, 25_000, 25_000, 1), 400_000);
    List<Request> hot = only(all, has(" t000 "));
    List<Request> cold = only(all, has(" t0").and(has(" t000 ").negate()));
    Predicate<Request> writes = request -> request.kind() == Request.Kind.WRITE;

    assertThat(share(all, has(" t000 "))).isCloseTo(0.30, within(0.005));
    assertThat(share(hot, writes))
        .isCloseTo(hotWriteShare, withinPercentage(hotWriteShare < 0.01 ? 30 : 5));
    assertThat(share(all, it -> it.kind() == Request.Kind.COMMIT && !it.touches().isEmpty()))
        .isBetween(0.09, 0.10);
    assertThat(share(only(all, Request::opens), Request::closes)).isCloseTo(0.4, within(0.01));
    for (List<Request> mixed : mix == Mix.HOT_TABLE ? List.of(hot, cold) : List.of(cold)) {
      assertThat(share(only(mixed, writes.negate()), has("BETWEEN"))).isCloseTo(0.1, within(0.005));
      assertThat(share(only(mixed, writes), has("UPDATE"))).isCloseTo(0.8, within(0.01));
      assertThat(share(only(mixed, writes), has("INSERT"))).isCloseTo(0.1, within(0.015));
    }
    assertThat(share(cold, it -> it.outcome().rowCount() == 0))
        .as("absent rows")
        .isBetween(1e-6, 0.02);
    assertThat(only(all, it -> it.outcome().sqlState().equals("40001"))).isNotEmpty();
    assertThat(all.stream().mapToLong(Request::session).distinct()).hasSize(6000);
    assertThat(only(all, it -> it.startMicros() < 10_000_000).size() / 10.0)
        .isCloseTo(25_000, withinPercentage(2));
    assertThat(
            only(cold, has("SELECT quantity")).stream()
                .mapToInt(it -> it.outcome().sample().length)
                .average()
                .orElseThrow())
        .as("bytes a row")
        .isBetween(85.0, 110.0);
    if (mix != Mix.HOT_TABLE) {
      assertThat(hot.stream().flatMap(it -> it.reads().stream()).map(Touch::low).distinct())
          .hasSize(1);
    }
  }

  @Test
  void tablesAndKeysFollowTheirZipfSkews() {
    var application = new Application(new Workload(Mix.HOT_ROW, 1, 400, 25_000, 1, 1));
    var random = new SplittableRandom(1);
    Map<String, Long> tables =
        random
            .ints(2_000_000)
            .mapToObj(_ -> application.coldTable(random).name)
            .collect(groupingBy(it -> it, counting()));
    Map<Long, Long> keys =
        random
            .ints(2_000_000)
            .mapToObj(_ -> application.key(random))
            .collect(groupingBy(it -> it, counting()));
    assertThat(tables).hasSize(399).doesNotContainKey("t000");
    assertThat(Math.log10((double) tables.get("t001") / tables.get("t010")))
        .isCloseTo(1.0, within(0.02));
    assertThat(Math.log10((double) keys.get(1L) / keys.get(10L))).isCloseTo(0.9, within(0.02));
    assertThat(keys.keySet()).allMatch(key -> key >= 1 && key <= 25_000);
  }

  @Test
  void writtenValuesDependOnValuesRead() {
    assertThat(updates(1)).isEqualTo(updates(1)).isNotEqualTo(updates(2));
  }

  @ParameterizedTest
  @EnumSource
  void aSeedGivesTheSameRequestsAndExactlyAsManyAsAskedFor(Mix mix) {
    List<String> first = described(mix, 7);
    assertThat(first).hasSize(5003).isEqualTo(described(mix, 7)).isNotEqualTo(described(mix, 8));
  }

  private static List<Object> updates(long digestOfEveryRead) {
    var client = new Client(new Application(new Workload(Mix.HOT_WRITE, 1, 2, 10, 1, 1)), 0);
    var written = new ArrayList<Object>();
    while (written.size() < 20) {
      for (client.begin(100); client.hasNext(); client.answered(1, digestOfEveryRead)) {
        Query query = client.next();
        if (query.statement().text().startsWith("UPDATE")) {
          written.add(query.arguments().getFirst());
        }
      }
    }
    return written;
  }

  private static List<String> described(Mix mix, long seed) {
    return run(new Workload(mix, 50, 4, 100, 25_000, seed), 5003).stream()
        .map(
            it ->
                List.of(
                        it.key(),
                        it.session(),
                        it.startMicros(),
                        it.call().statement().text(),
                        it.call().arguments().stream()
                            .map(bytes -> new String(bytes, UTF_8))
                            .toList(),
                        it.touches(),
                        it.outcome().digest())
                    .toString())
        .toList();
  }

  private static List<Request> run(Workload workload, int requests) {
    var application = new Application(workload);
    var production = new VirtualProduction(application, requests);
    application.tables.forEach(production::load);
    production.store.openWindow("capture").join();
    var all = new ArrayList<Request>();
    while (all.addAll(production.advance(1000).requests())) {
      assertThat(all.size()).isLessThanOrEqualTo(requests);
    }
    return all;
  }

  private static Predicate<Request> has(String text) {
    return request -> request.call().statement().text().contains(text);
  }

  private static List<Request> only(List<Request> requests, Predicate<Request> wanted) {
    return requests.stream().filter(wanted).toList();
  }

  private static double share(List<Request> requests, Predicate<Request> wanted) {
    return (double) only(requests, wanted).size() / requests.size();
  }
}
