package reprise.trial;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Json;
import reprise.report.RunPair;
import reprise.run.RunResult.Verdict;
import tools.jackson.databind.JsonNode;

/**
 * Counts the verdicts of trials whose pairs of runs are drawn from real trials'. It takes the most
 * pairs, {@code like} or {@code as-is}, and the files that {@code bench/trial} has kept. With
 * {@code like}, the servers change places at random, which takes out the sample's own mean.
 */
public final class TrialRates {
  private static final int TRIALS = 1000;

  private TrialRates() {}

  public static void main(String[] arguments) {
    int mostPairs = Integer.parseInt(arguments[0]);
    var pairs = new ArrayList<RunPair>();
    for (String file : Stream.of(arguments).skip(2).toList()) {
      JsonNode speed = Json.MAPPER.readTree(Path.of(file)).get("speed");
      for (int sign : arguments[1].equals("like") ? List.of(1, -1) : List.of(1)) {
        IntStream.range(0, speed.get("pairs").asInt())
            .forEach(i -> pairs.add(pair(speed, i, sign)));
      }
    }
    List<SpeedJudge.Result> results =
        IntStream.range(0, TRIALS)
            .parallel()
            .mapToObj(Random::new)
            .map(it -> Pairs.trial(mostPairs, () -> pairs.get(it.nextInt(pairs.size()))))
            .toList();
    var verdicts = new TreeMap<Verdict, Integer>();
    results.forEach(it -> verdicts.merge(it.verdict(), 1, Integer::sum));
    int[] lengths = results.stream().mapToInt(SpeedJudge.Result::pairs).sorted().toArray();
    System.out.printf(
        "%s, in a median of %d pairs, and 9 in 10 within %d%n",
        verdicts, lengths[TRIALS / 2], lengths[TRIALS * 9 / 10]);
  }

  private static RunPair pair(JsonNode speed, int i, int sign) {
    return Pairs.of(
        sign * shift(speed, "/typical/ratios", i),
        sign * shift(speed, "/total/ratios", i),
        sign * shift(speed, "/duration/ratios", i),
        speed
            .get("statements")
            .valueStream()
            .filter(it -> it.at("/typical/ratios").size() == speed.get("pairs").asInt())
            .map(
                it ->
                    Pairs.statement(
                        it.get("name").asString(),
                        it.at("/baseline/count").asLong(),
                        it.at("/baseline/p50_micros").asLong(),
                        sign * shift(it, "/typical/ratios", i),
                        sign * shift(it, "/total/ratios", i)))
            .toList());
  }

  private static double shift(JsonNode of, String path, int pair) {
    return Math.log(of.at(path).get(pair).asDouble());
  }
}
