package reprise.host;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import reprise.runtime.Metrics;

/** A process's metrics. Those that several loops register under one name are added up. */
final class Figures implements Metrics {
  private record Figure(String name, String help, boolean counter, List<LongSupplier> parts) {
    MetricSnapshot snapshot() {
      double value = (double) parts.stream().mapToLong(LongSupplier::getAsLong).sum();
      return counter
          ? CounterSnapshot.builder()
              .name(name)
              .help(help)
              .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder().value(value).build())
              .build()
          : GaugeSnapshot.builder()
              .name(name)
              .help(help)
              .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value).build())
              .build();
    }
  }

  private final Map<String, Figure> figures = new ConcurrentSkipListMap<>();
  private final Map<String, LongAdder> events = new ConcurrentHashMap<>();

  @Override
  public void counter(String name, String help, LongSupplier value) {
    add(name, help, true, value);
  }

  @Override
  public LongAdder events(String name, String help) {
    return events.computeIfAbsent(
        name,
        _ -> {
          var count = new LongAdder();
          counter(name, help, count::sum);
          return count;
        });
  }

  @Override
  public void gauge(String name, String help, LongSupplier value) {
    add(name, help, false, value);
  }

  MetricSnapshots snapshots() {
    return new MetricSnapshots(figures.values().stream().map(Figure::snapshot).toList());
  }

  private void add(String name, String help, boolean counter, LongSupplier value) {
    figures
        .computeIfAbsent(
            name, _ -> new Figure("reprise_" + name, help, counter, new CopyOnWriteArrayList<>()))
        .parts
        .add(value);
  }
}
