package reprise.postgres.gateway.statement;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.PlainReads;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.sql.text.Tokens;
import reprise.runtime.Env;

/**
 * Analyses a capture's frequent queries as ordering will, one at a time and off the loops. No
 * client waits for it: a query goes by a guess until its {@link Finding} is in. A gateway's workers
 * share it.
 */
public final class ReadAnalyst {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAnalyst.class);
  private static final int MAX_FINDINGS = 4000;
  private static final int MAX_NAMES = 10_000;
  private static final int MAX_CHARS = 4000;
  private static final long RETRY_NANOS = 1_000_000_000;

  private static final KeywordPattern DEFINES =
      new KeywordPattern("\\b", "create|alter|drop", "\\s");
  private static final KeywordPattern OF_CODE =
      new KeywordPattern("\\b", "view|function|routine|policy|rule|rename|security", "\\b");

  /** Each allows what those before it do. */
  public enum Kind {
    UNKNOWN,
    /** It has no effect, and reads few rows under one snapshot. */
    NARROW,
    /** Nor does a replay need anything that only a probe shows, such as {@code now()}. */
    PASSIVE
  }

  /** What is known of one query so far. */
  public static final class Finding {
    private volatile Kind kind = Kind.UNKNOWN;
    private Set<String> tables = Set.of();
    private boolean usesCode;

    public Kind kind() {
      return kind;
    }
  }

  private final Env env;
  private final Supplier<Optional<Catalog>> catalog;
  private final Map<String, Finding> findings = new HashMap<>();

  /** The names in the commands that have defined code since the capture's start. */
  private final Set<String> redefined = new HashSet<>();

  private @Nullable Schema schema;
  private CompletableFuture<Done> work = CompletableFuture.completedFuture(Done.DONE);
  private long restsUntil;

  /** {@code catalog} is called off the loops, and gives nothing until the start has stored it. */
  public ReadAnalyst(Env env, Supplier<Optional<Catalog>> catalog) {
    this.env = env;
    this.catalog = catalog;
    restsUntil = env.nanoTime();
  }

  /** The names in a client's text, if that may change what a query's names stand for. */
  public static Set<String> redefinedBy(String text) {
    if (!DEFINES.isIn(text) || !OF_CODE.isIn(text)) {
      return Set.of();
    }
    Tokens sql = Tokens.of(text);
    return Stream.concat(
            Stream.of(sql), IntStream.range(0, sql.size()).mapToObj(i -> Tokens.of(sql.string(i))))
        .flatMap(code -> IntStream.range(0, code.size()).mapToObj(code::name))
        .collect(Collectors.toSet());
  }

  /** Null if it cannot take the query now. */
  public synchronized @Nullable Finding ask(String query) {
    Finding known = findings.get(query);
    if (known != null || !work.isDone() || env.nanoTime() - restsUntil < 0) {
      return known;
    }
    var finding = new Finding();
    if (findings.size() == MAX_FINDINGS || query.length() > MAX_CHARS) {
      return finding;
    }
    boolean ready = schema != null;
    work = CompletableFuture.supplyAsync(() -> analyse(query, finding), env).thenCompose(it -> it);
    return ready ? finding : null;
  }

  /** Takes back the findings that a command with these names may have outdated. */
  public synchronized Done redefine(Set<String> names) {
    if (redefined.size() < MAX_NAMES) {
      redefined.addAll(names);
    }
    for (Finding finding : findings.values()) {
      finding.kind = isOutdated(finding) ? Kind.UNKNOWN : finding.kind;
    }
    return Done.DONE;
  }

  public synchronized Set<String> redefined() {
    return Set.copyOf(redefined);
  }

  private CompletableFuture<Done> analyse(String query, Finding finding) {
    return env.offload(
            () -> {
              Schema known = schema();
              return known == null
                  ? rest()
                  : note(query, finding, known.effects(query), viewsOf(known.catalog()));
            })
        .exceptionally(
            error -> {
              LOG.warn("a query could not be analysed, and keeps its probes", error);
              return rest();
            });
  }

  private @Nullable Schema schema() {
    synchronized (this) {
      if (schema != null) {
        return schema;
      }
    }
    Schema read = catalog.get().map(Schema::new).orElse(null);
    synchronized (this) {
      schema = read;
    }
    return read;
  }

  private static List<String> viewsOf(Catalog catalog) {
    return catalog.relations().stream()
        .filter(it -> it.kind().equals("v"))
        .map(Catalog.Relation::name)
        .toList();
  }

  private synchronized Done rest() {
    restsUntil = env.nanoTime() + RETRY_NANOS;
    return Done.DONE;
  }

  private synchronized Done note(String query, Finding finding, Effects found, List<String> views) {
    finding.tables =
        Stream.concat(found.named.stream(), found.accesses.stream().map(Effects.Access::table))
            .map(it -> it.name)
            .collect(Collectors.toSet());
    finding.usesCode = !found.routines().isEmpty() || !Collections.disjoint(finding.tables, views);
    if (PlainReads.include(found) && PlainReads.isNarrow(found) && !isOutdated(finding)) {
      finding.kind = found.readsClock() || !found.doubts.isEmpty() ? Kind.NARROW : Kind.PASSIVE;
    }
    findings.put(query, finding);
    return Done.DONE;
  }

  private boolean isOutdated(Finding finding) {
    return !redefined.isEmpty()
        && (finding.usesCode
            || redefined.size() >= MAX_NAMES
            || !Collections.disjoint(redefined, finding.tables));
  }
}
