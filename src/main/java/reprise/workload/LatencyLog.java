package reprise.workload;

import java.io.PrintWriter;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import reprise.model.Json;

/** Takes latencies from many threads, and writes those of each interval as a line of JSON. */
final class LatencyLog {
  private static final int DIGITS = 3;

  /** {@code micros} gives the number of requests for each latency. Times count from 1970. */
  private record Interval(long fromMillis, long toMillis, TreeMap<Long, Long> micros) {}

  final Histogram total = new Histogram(DIGITS);

  private final Recorder recorder = new Recorder(DIGITS);
  private final PrintWriter out;

  LatencyLog(PrintWriter out) {
    this.out = out;
  }

  void record(long micros) {
    recorder.recordValue(micros);
  }

  /** For one thread only, as is {@link #total}. */
  void endInterval() {
    Histogram interval = recorder.getIntervalHistogram();
    total.add(interval);
    var micros = new TreeMap<Long, Long>();
    for (var bucket : interval.recordedValues()) {
      micros.put(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo());
    }
    out.println(
        Json.MAPPER.writeValueAsString(
            new Interval(interval.getStartTimeStamp(), interval.getEndTimeStamp(), micros)));
    out.flush();
  }
}
