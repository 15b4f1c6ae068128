package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.SessionPool;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.Fingerprint;
import reprise.postgres.state.describe.NameResolution;
import reprise.postgres.state.describe.PublicSchema;
import reprise.postgres.state.scan.SearchPaths;

/** Makes a new database from a capture's base. */
public final class Restore {
  private static final Logger LOG = RelayedLog.logger(Restore.class);
  private static final String REFRESH = "MATERIALIZED VIEW DATA";
  private static final String DATA = "TABLE DATA|" + REFRESH;
  private static final String EVENT_TRIGGER = "(COMMENT - )?EVENT TRIGGER";
  private static final String BUILDING = "-c " + Remotes.BUILDING + "=on";
  private static final String FOREIGN_KEY = "FK CONSTRAINT";

  /** Some need a superuser. None sends anything, since a restore makes no replication slot. */
  private static final String PUBLICATION = "(COMMENT - )?PUBLICATION";

  /** Each process that shares an index's build needs 32 MB. */
  private static final String SORTING =
      """
      SELECT string_agg(format('-c %s=%s', name, greatest(setting::int, lowest)), ' ')
      FROM pg_settings JOIN (VALUES ('maintenance_work_mem', 262144),
        ('max_parallel_maintenance_workers', 7)) AS wanted (name, lowest) USING (name)
      """;

  private static final String CLOSED_SCHEMAS =
      """
      SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname <> 'reprise'
        AND pg_has_role(nspowner, 'USAGE') AND NOT has_schema_privilege('public', oid, 'CREATE')
      """;

  /** The server reads the bounds of all earlier partitions as it attaches each. */
  private static final int MOST_REHEARSED_PARTITIONS = 100;

  private static final int MOST_NAMED = 10;

  private static final Pattern ADD_KEY = Pattern.compile("(?ms)^(ALTER TABLE .*?);$");

  private final Database server;
  private final NewDatabase target;
  private final ServerUrl url;
  private final DatabaseProperties properties;
  private final Catalog production;
  private final Archive archive;
  private final Archive base;
  private final BaseParts parts;
  private final @Nullable Fingerprint fingerprint;
  private final List<String> leftOut = new CopyOnWriteArrayList<>();

  /** Whether the capture has put in doubt the requests that call such code by its name. */
  private final boolean doubtsImmutableCode;

  /** The schema's dump, as it is restored. */
  private Archive amended;

  private boolean hasRows;
  private volatile boolean lacksExtension;
  private boolean isRepeatable = true;

  public Restore(Database server, String name, Beginning beginning, Archive base) {
    this(new NewDatabase(server, name, beginning.shell()), beginning, base);
  }

  public Restore(NewDatabase target, Beginning beginning, Archive base) {
    this.target = target;
    server = target.server;
    this.base = base;
    parts =
        Objects.requireNonNullElseGet(beginning.parts(), () -> BaseParts.ofOneDump(base.count()));
    archive = base.select(parts.schema());
    amended = archive;
    url = target.url;
    properties = beginning.shell();
    production = beginning.moment().catalog();
    fingerprint = beginning.moment().fingerprint();
    doubtsImmutableCode = beginning.format().doubtsImmutableCode();
  }

  /**
   * Returns, in words, what it had to leave out. The database stays closed, or is dropped on
   * failure.
   *
   * @param trusted the functions, languages and extensions that are not to be cut off
   */
  public List<String> run(Set<String> trusted) {
    return run(trusted, true);
  }

  /** False if a part of it failed, which a fault of the server may have caused. */
  public boolean isRepeatable() {
    return isRepeatable;
  }

  /** Those that a restore would leave. It loads no row, and leaves nothing behind. */
  public RestoredCode definitions(Set<String> trusted) {
    run(trusted, false);
    try (var database = new Database(url)) {
      return RestoredCode.of(database);
    } finally {
      target.drop();
    }
  }

  /** For a database that is dropped again. */
  public static String scratchName() {
    return "reprise_rehearsal_" + UUID.randomUUID().toString().replace("-", "");
  }

  private List<String> run(Set<String> trusted, boolean withRows) {
    target.create();
    try (var database = target.open()) {
      target.requireDecidingSettings();
      Archive.Listing listing = listAndAmend();
      Objects.requireNonNullElse(
              properties.publicSchema(), PublicSchema.assumedBy(listing.dumper()))
          .applyTo(database);
      List<TocEntry> entries =
          listing.entries().stream().filter(it -> withRows || !it.is(DATA)).toList();
      var remotes = new Remotes(database, trusted);
      remotes.noteProduction(listing.database());
      var paths = new SearchPaths(database, properties.server(), production);
      var owners = new OwnersRights(database);
      var repairs = new Repairs(database, parts.supplement());
      define(database, entries, repairs, () -> prepareCode(remotes, paths, owners));
      if (withRows && !remotes.neededByRows().isEmpty()) {
        throw Failure.refused(remotes.needsTrust());
      }
      var checks = LiftedChecks.changeable(database);
      if (withRows) {
        GeneratedValues.takenDuring(database, parts.loads(), () -> load(database));
      }
      buildRest(database, entries);
      repairs.nameKeys();
      repairs.leaveInvalidIndexes();
      leftOut.addAll(remotes.dropIndexes());
      leftOut.addAll(remotes.unforeseen(doubtsImmutableCode));
      owners.takeBack();
      paths.lendToAll();
      checks.putBack(definition -> definition);
      checks.validate();
      refresh(entries);
      Statistics.gather(database);
      paths.takeBack();
      leftOut.addAll(repairs.repeatSettings());
      entries.stream()
          .filter(it -> parts.supplement().operators().areLostIn(it.oid()) && !it.is(DATA))
          .forEach(it -> leftOut.add("the operators in " + it.description()));
      restore(only(entries, EVENT_TRIGGER), List.of(), _ -> false);
      leftOut.addAll(differences(database, repairs));
      leftOut.addAll(repairs.wrongOwners());
      leftOut.addAll(EventTriggers.mute(database));
      isRepeatable &= !repairs.metFault();
      return leftOut;
    } catch (RuntimeException failure) {
      target.drop();
      throw failure;
    }
  }

  private Archive.Listing listAndAmend() {
    Archive.Listing listing = archive.list(url);
    amended =
        AmendedArchive.of(
            archive,
            listing.entries().stream().filter(it -> !it.is(DATA)).toList(),
            new NameResolution(parts.supplement().operators(), parts.supplement().overloads()),
            server);
    return listing;
  }

  /** In words, the first few objects that are not as on production. */
  private List<String> differences(Database database, Repairs repairs) {
    if (fingerprint == null) {
      return List.of();
    }
    var all =
        new ArrayList<>(
            fingerprint.differencesIn(
                database, "SELECT to_regprocedure(routine) FROM reprise.cut_off"));
    if (fingerprint.version() != database.number("SHOW server_version_num") / 10_000) {
      all.addAll(repairs.otherBodies());
    }
    all.addAll(repairs.lostFromOtherVersions());
    all.addAll(parts.supplement().overloads().differencesIn(database));
    var named = new ArrayList<>(all.stream().limit(MOST_NAMED).toList());
    if (all.size() > MOST_NAMED) {
      named.add(all.size() - MOST_NAMED + " more objects");
    }
    named.forEach(it -> LOG.warn("the restore differs from production in {}", it));
    return named;
  }

  /** Fails if the base's definitions do not load. It loads no row, and leaves nothing behind. */
  public void rehearse() {
    List<TocEntry> all = listAndAmend().entries();
    if (all.size() >= RehearsedEntries.FEWEST) {
      try {
        rehearse(RehearsedEntries.among(all, archive.annotatedScript(url), production));
        return;
      } catch (Failure failure) {
        // It may only have lacked an entry that was left out.
        LOG.info("rehearsing all entries, as some failed: {}", Failure.describe(failure));
      }
    }
    rehearse(all);
  }

  private void rehearse(List<TocEntry> chosen) {
    target.create();
    try (var database = target.open()) {
      var entries = new ArrayList<>(chosen);
      boolean detached =
          only(entries, "TABLE ATTACH").size() > MOST_REHEARSED_PARTITIONS
              && entries.removeIf(it -> it.is("(TABLE|INDEX) ATTACH"));
      var remotes = new Remotes(database, Set.of());
      var paths = new SearchPaths(database, properties.server(), production);
      var owners = new OwnersRights(database);
      var repairs = new Repairs(database, parts.supplement());
      define(database, entries, repairs, () -> prepareCode(remotes, paths, owners));
      build(
          buildIndexes(database, entries),
          List.of("--section=post-data"),
          it -> detached && it.is("TRIGGER|COMMENT"));
      if (!remotes.neededByRows().isEmpty()) {
        LOG.warn("{}", remotes.needsTrust());
      }
    } finally {
      target.drop();
    }
  }

  private static void prepareCode(Remotes remotes, SearchPaths paths, OwnersRights owners) {
    remotes.cut();
    paths.lendForIndexes();
    owners.lend();
  }

  /**
   * Only a superuser can give an object to an owner who may not create any in its schema. Nobody
   * else can connect while the schemas are open.
   */
  private void define(
      Database database, List<TocEntry> dumped, Repairs repairs, Runnable prepareCode) {
    List<TocEntry> entries = CronTables.replace(database, production, dumped);
    if (entries.size() < dumped.size()) {
      lacksExtension = true;
      leftOut.add("the extension " + CronTables.EXTENSION + ", apart from its rows");
    }
    if (database.isSuperuser() && !repairs.comeEarly()) {
      defineInStretches(entries, prepareCode);
      repairs.allowNulls();
      return;
    }
    restore(only(entries, "SCHEMA"), List.of(), _ -> false);
    List<String> closed = database.isSuperuser() ? List.of() : database.column(CLOSED_SCHEMAS);
    closed.forEach(schema -> database.execute("GRANT CREATE ON SCHEMA " + schema + " TO PUBLIC"));
    repairs.makeExtensions();
    List<TocEntry> waiting = defineInBuiltInSchema(siteEntries(), repairs);
    defineInStretches(
        entries.stream().filter(it -> !it.is("(ACL - )?SCHEMA")).toList(), prepareCode);
    if (repairs.comeEarly()) {
      defineInBuiltInSchema(waiting, repairs);
      prepareCode.run();
    }
    repairs.allowNulls();
    closed.forEach(
        schema -> database.execute("REVOKE CREATE ON SCHEMA " + schema + " FROM PUBLIC"));
    restore(only(entries, "ACL - SCHEMA"), List.of(), _ -> false);
  }

  private List<TocEntry> siteEntries() {
    if (parts.site().isEmpty()) {
      return List.of();
    }
    Set<Long> made = Set.copyOf(parts.supplement().siteObjects());
    return base.select(parts.site()).list(url).entries().stream()
        .filter(it -> made.contains(it.oid()))
        .toList();
  }

  /** Returns those that failed, as one does that needs an object of the main dump. */
  private List<TocEntry> defineInBuiltInSchema(List<TocEntry> entries, Repairs repairs) {
    repairs.repeatEdits();
    Set<TocEntry> failed =
        restore(base.select(parts.site()), entries, List.of(), _ -> true).keySet();
    repairs.repeatEdits();
    return List.copyOf(failed);
  }

  /**
   * Loading rows runs the database's code, so that is made safe and runnable first. So it is before
   * a table whose definition the server plans, as it does a generated column's or a partition
   * key's.
   */
  private void defineInStretches(List<TocEntry> entries, Runnable prepareCode) {
    Set<Long> planned =
        production.relations().stream()
            .filter(
                it ->
                    it.kind().equals("p")
                        || it.columns().stream().anyMatch(Catalog.Column::derived))
            .map(Catalog.Relation::oid)
            .collect(Collectors.toSet());
    boolean hasNewCode = !parts.supplement().edits().isEmpty();
    for (int from = 0, to = 0; to <= entries.size(); to++) {
      if (to == entries.size()
          || (hasNewCode
              && entries.get(to).is("TABLE(?! DATA)")
              && planned.contains(entries.get(to).oid()))) {
        restore(entries.subList(from, to), List.of("--section=pre-data"), _ -> false);
        prepareCode.run();
        from = to;
        hasNewCode = false;
      } else {
        hasNewCode |= entries.get(to).is("FUNCTION|EXTENSION");
      }
    }
  }

  private void load(Database database) {
    hasRows = true;
    String encoding = RowCopy.encodingOf(database);
    // The caller's own session would keep the settings of a load.
    try (var loader = new Database(url)) {
      SessionPool<Database> crew = SessionPool.of(loader);
      crew.forEach(parts.loads(), (session, load) -> RowCopy.load(session, load, base, encoding));
      crew.forEach(parts.sequences(), RowCopy::setSequence);
      ShippedRows.loadAdded(loader, parts, base, encoding);
    }
    if (!parts.others().isEmpty()) {
      Archive others = base.select(parts.others());
      restore(
          others,
          others.list(url).entries(),
          List.of(),
          it -> ShippedRows.cover(parts.shipped(), it),
          BUILDING);
    }
    List<String> extensions = Objects.requireNonNullElse(properties.extensions(), List.of());
    for (BaseParts.Load load : parts.shipped()) {
      try (var loader = new Database(url)) {
        Optional<String> lacking = ShippedRows.restore(loader, load, base, encoding, extensions);
        lacking.ifPresent(leftOut::add);
        isRepeatable &= lacking.isEmpty();
      }
    }
  }

  private void buildRest(Database database, List<TocEntry> entries) {
    build(
            buildIndexes(database, entries),
            List.of("--section=data", "--section=post-data"),
            it -> it.is(FOREIGN_KEY + "|COMMENT"))
        .forEach(
            (entry, problem) -> {
              isRepeatable &= problem.reason().startsWith("violates ");
              if (!(entry.is(FOREIGN_KEY) && addUnchecked(database, entry))) {
                leaveOut(entry, problem);
              }
            });
  }

  /**
   * Each table's are built in their order, by one of several programs. Returns the other entries.
   */
  private List<TocEntry> buildIndexes(Database database, List<TocEntry> entries) {
    SessionPool<Database> crew = SessionPool.of(database);
    var shareOf = new HashMap<Long, Integer>();
    for (int table = 0; table < parts.indexes().size(); table++) {
      for (long oid : parts.indexes().get(table)) {
        shareOf.put(oid, table % crew.size());
      }
    }
    Map<Integer, List<TocEntry>> shares =
        entries.stream()
            .collect(
                Collectors.groupingBy(
                    it -> it.is(Archive.INDEX) ? shareOf.getOrDefault(it.oid(), -1) : -1));
    List<TocEntry> others = Objects.requireNonNullElse(shares.remove(-1), List.of());
    String sorting = database.text(SORTING);
    crew.forEach(
        List.copyOf(shares.values()),
        (_, share) -> restore(share, List.of(), _ -> false, BUILDING, sorting));
    return others;
  }

  /** Event triggers come last, so that they see nothing of the restore. */
  private Map<TocEntry, RestoreErrors.Problem> build(
      List<TocEntry> entries, List<String> sections, Predicate<TocEntry> mayFail) {
    return restore(
        entries.stream().filter(it -> !it.is(REFRESH + "|" + EVENT_TRIGGER)).toList(),
        sections,
        mayFail.or(it -> it.is(PUBLICATION)),
        BUILDING);
  }

  /** Rows that were written while a foreign key's triggers were off may break it. */
  private boolean addUnchecked(Database database, TocEntry key) {
    Matcher command = ADD_KEY.matcher(archive.script(url, key));
    try {
      database.execute(command.results().findFirst().orElseThrow().group(1) + " NOT VALID");
      LOG.warn("{} applies to new rows only", key.description());
      return true;
    } catch (Failure notOnThisTable) {
      return false;
    }
  }

  private void refresh(List<TocEntry> entries) {
    restore(only(entries, REFRESH), List.of(), _ -> true)
        .forEach(
            (entry, problem) -> {
              if (hasRows && problem.needsAnotherServer()) {
                LOG.warn("{} stays unfilled: {}", entry.description(), Remotes.CUT_OFF);
              } else {
                leaveOut(entry, problem);
              }
            });
  }

  private void noteDenied(TocEntry entry, String reason) {
    if (entry.is("EXTENSION")) {
      lacksExtension = true;
    }
    // That grant only lets a capture read the WAL.
    if (!entry.is("COMMENT|ACL pg_catalog FUNCTION .?pg_read_binary_file.*")) {
      LOG.warn(
          "the test URL's user may not restore all of {}, or give it to its owner: {}",
          entry.description(),
          reason);
      leftOut.add("all of " + entry.description() + " without more rights");
    }
  }

  /** An earlier run that was clean would vouch for what only this restore lacks. */
  private void leaveOut(TocEntry entry, RestoreErrors.Problem problem) {
    if (problem.isFault()) {
      throw Failure.failed(entry.description() + " could not be restored: " + problem.reason());
    }
    LOG.warn("{} is left out: {}", entry.description(), problem.reason());
    leftOut.add(entry.description());
    isRepeatable = false;
  }

  private static List<TocEntry> only(List<TocEntry> entries, String kinds) {
    return entries.stream().filter(entry -> entry.is(kinds)).toList();
  }

  private Map<TocEntry, RestoreErrors.Problem> restore(
      List<TocEntry> entries,
      List<String> sections,
      Predicate<TocEntry> mayFail,
      String... settings) {
    return restore(amended, entries, sections, mayFail, settings);
  }

  private Map<TocEntry, RestoreErrors.Problem> restore(
      Archive dump,
      List<TocEntry> entries,
      List<String> sections,
      Predicate<TocEntry> mayFail,
      String... settings) {
    if (entries.isEmpty()) {
      return Map.of();
    }
    var options = new ArrayList<>(sections);
    options.add("--no-tablespaces");
    if (!server.hasRole(properties.user())) {
      options.addAll(List.of("--no-owner", "--no-privileges"));
    }
    var session = new ArrayList<>(List.of(settings));
    session.add("-c default_transaction_read_only=off -c synchronous_commit=off");
    server.timeouts().forEach(timeout -> session.add("-c " + timeout + "=0"));
    var errors = new RestoreErrors(entries, mayFail, hasRows, lacksExtension);
    try {
      return dump.restore(url, entries, options, String.join(" ", session), errors);
    } finally {
      errors.denied.forEach(this::noteDenied);
    }
  }
}
