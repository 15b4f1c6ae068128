package reprise.postgres.replay.change;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.capture.Captures;
import reprise.capture.Uncertainty;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.postgres.state.scan.ContentDigests;

/**
 * Which of a capture's requests may differ for what a restore could not copy. Those that can meet
 * it may, and so may all after the first of them whose effects can go elsewhere.
 */
public final class OmissionReach implements Captures.Reader {
  private static final int MOST_RANGES = 100_000;
  private static final int MOST_TEXTS = 100_000;

  private static final Pattern OF_A_TABLE =
      Pattern.compile(
          "(?:the table|some values in|the order of the columns of"
              + "|the (?:index \\w+\\.|constraint |rule |policy )(\\w+) of) \\w+\\.(\\w+)");
  private static final Pattern ROUTINE = Pattern.compile("the routine \\w+\\.(\\w+)\\(.*");
  private static final Pattern OF_A_SETTING =
      Pattern.compile("the (?:right of \\w+ to SET|event trigger \\w+ under) ([\\w.]+) .*");
  private static final Pattern PLAIN =
      Pattern.compile("(?i)\\s*(select|table|insert|update|delete)\\b");
  private static final Pattern EDGE =
      Pattern.compile("(?i)\\s*(begin[\\w ,]*|commit|rollback)?[\\s;]*");

  /** One that uses only what it names. */
  private static final Pattern DEFINITION =
      Pattern.compile(
          "(?is)\\s*(create|alter|drop|grant|revoke|comment)\\b(?!.*\\b(cascade|select)\\b).*");

  /** Which of them a statement's text can meet, and whether it can act on anything else. */
  private record Text(
      boolean meets,
      boolean isEdge,
      boolean namesAll,
      boolean spreadsAsRead,
      boolean spreadsAsWrite) {}

  /** The tables and settings that are not as on production. */
  private final Set<String> tables = new HashSet<>();

  private final Set<String> settings = new HashSet<>();

  /** The names that lead to an omission. */
  private final Set<String> meeting = new HashSet<>();

  /** Those by which even a read may have effects. */
  private final Set<String> lasting = new HashSet<>();

  /** Those by which a write may change another table. */
  private final Set<String> others = new HashSet<>();

  private final List<String> digests = new ArrayList<>();
  private final Map<Statement, Text> texts = new HashMap<>();
  private final Map<String, Boolean> lines = new HashMap<>();
  private final List<Uncertainty.Range> ranges = new ArrayList<>();

  /** The sessions whose open transaction has met one, and so may have failed. */
  private final Set<Long> inTransaction = new HashSet<>();

  private boolean hasSpread;

  private OmissionReach() {}

  /** Empty if any request may meet one of the omissions, which are in a restore's words. */
  public static Optional<OmissionReach> of(
      List<String> omissions, Database test, Catalog production) {
    var reach = new OmissionReach();
    for (String omission : omissions) {
      if (!reach.add(omission, test, production)) {
        return Optional.empty();
      }
    }
    reach.follow(test, production);
    return Optional.of(reach);
  }

  /** The server may call a routine that it has with no word of it. */
  private boolean add(String omission, Database test, Catalog production) {
    Matcher table = OF_A_TABLE.matcher(omission);
    Matcher routine = ROUTINE.matcher(omission);
    Matcher setting = OF_A_SETTING.matcher(omission);
    if (table.matches()) {
      tables.add(table.group(2));
      meeting.add(Objects.requireNonNullElse(table.group(1), table.group(2)));
      return true;
    }
    if (routine.matches()) {
      lasting.add(routine.group(1));
      return test.rows("SELECT FROM pg_proc WHERE proname = ?", routine.group(1)).isEmpty();
    }
    if (setting.matches()) {
      String name = setting.group(1);
      settings.add(name);
      return production.settings().stream().noneMatch(it -> it.name().equalsIgnoreCase(name));
    }
    return false;
  }

  /** Code counts as the test database has it, and as production had it at the start. */
  private void follow(Database test, Catalog production) {
    var code = new ArrayList<Definition>();
    RestoredCode.of(test).all().stream().flatMap(ChangeReach::leads).forEach(code::add);
    production.routines().forEach(it -> code.add(new Definition("", "", it.name(), it.body())));
    test.rows(
            "SELECT proname, prosrc FROM pg_proc WHERE oid >= 16384 AND pronamespace ="
                + " 'pg_catalog'::regnamespace")
        .forEach(it -> code.add(new Definition("", "", it.getFirst(), it.getLast())));
    var leads = new RestoredCode(code);
    lasting.addAll(settings);
    Stream.of(tables, lasting, Set.of(ChangeReach.EXECUTE)).forEach(meeting::addAll);
    meeting.addAll(leads.withUsers(meeting));
    lasting.addAll(List.of("set_config", ChangeReach.EXECUTE));
    lasting.addAll(leads.withUsers(lasting));
    production.routines().stream()
        .filter(it -> it.volatility().equals("v"))
        .forEach(it -> others.add(it.name()));
    for (Catalog.Relation relation : production.relations()) {
      if (meeting.contains(relation.name())) {
        digests.addAll(List.of(relation.qualified(), ContentDigests.VIEW + relation.qualified()));
      }
      if (!tables.contains(relation.name())) {
        others.add(relation.name());
      }
    }
    others.addAll(leads.withUsers(others));
  }

  @Override
  public CompletableFuture<?> accept(long firstId, List<Request> batch) {
    for (int i = 0; i < batch.size() && !hasSpread; i++) {
      Request request = batch.get(i);
      if (texts.size() == MOST_TEXTS) {
        texts.clear();
      }
      Text text = texts.computeIfAbsent(request.call().statement(), this::read);
      boolean sets = namesSetting(request);
      if (text.meets
          || sets
          || readsTable(request, text)
          || inTransaction.contains(request.session())) {
        hasSpread = sets || spreads(request, text) || ranges.size() == MOST_RANGES;
        if (request.closes()) {
          inTransaction.remove(request.session());
        } else {
          inTransaction.add(request.session());
        }
        ranges.add(new Uncertainty.Range(firstId + i, hasSpread ? Uncertainty.END : firstId + i));
      }
    }
    return completedFuture(null);
  }

  /** Once it has read all requests. */
  public Uncertainty doubt(String detail) {
    return new Uncertainty(
        Uncertainty.Cause.INEXACT_RESTORE,
        detail,
        ranges,
        hasSpread ? Uncertainty.EVERY_TABLE : digests);
  }

  private Text read(Statement shape) {
    String sql = shape.text() + " " + shape.origin();
    var statement = new Definition("routine", "", "", sql);
    Matcher plain = PLAIN.matcher(sql);
    boolean spreads =
        !plain.lookingAt()
            || statement.mayUse(lasting)
            || (!plain.group(1).equalsIgnoreCase("insert") && statement.mayUse(Set.of("into")));
    return new Text(
        statement.mayUse(meeting),
        EDGE.matcher(sql).matches(),
        EDGE.matcher(sql).matches() || DEFINITION.matcher(sql).matches(),
        spreads,
        spreads || statement.mayUse(others));
  }

  /** A commit takes with it all that its transaction wrote before. */
  private boolean spreads(Request request, Text text) {
    if (request.touches().stream()
        .filter(it -> it.mode() != Touch.Mode.READ)
        .anyMatch(it -> it.table().equals(Touch.EVERY_TABLE) || !isOfTable(it))) {
      return true;
    }
    return !text.isEdge
        && (request.kind() == Request.Kind.READ ? text.spreadsAsRead : text.spreadsAsWrite);
  }

  /** A foreign key's check reads a table that no text names. A schema change claims them all. */
  private boolean readsTable(Request request, Text text) {
    return !tables.isEmpty()
        && (Stream.concat(request.reads().stream(), request.touches().stream())
                .anyMatch(this::isOfTable)
            || (!text.namesAll
                && request.reads().stream().anyMatch(it -> it.table().equals(Touch.EVERY_TABLE))));
  }

  private boolean isOfTable(Touch touch) {
    return lines.computeIfAbsent(
        touch.table(), it -> new Definition("", "", "", it).mayUse(tables));
  }

  private boolean namesSetting(Request request) {
    return !settings.isEmpty()
        && Stream.concat(request.call().arguments().stream(), Stream.of(request.call().context()))
            .anyMatch(
                it ->
                    it != null
                        && new Definition("", "", "", new String(it, ISO_8859_1)).mayUse(settings));
  }
}
