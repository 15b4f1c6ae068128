package reprise.store.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.pgtypes.PgType;
import reprise.store.sql.Parsed.Kind;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Program;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.syntax.StoreParser;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.StoreTable;

/** A statement's text, parsed, with its plans for the latest catalogs and parameter types. */
final class StatementShape {
  private static final int MAX_PLANS = 8;
  private static final int OVERHEAD_BYTES = 500;
  private static final int BYTES_PER_CHAR = 8;
  private static final int BYTES_PER_NODE = 100;

  /** A plan is many times the size of its text, so a longer text keeps only one. */
  static final int LONG_TEXT = 2000;

  /**
   * A plan and what it was made for.
   *
   * @param given the parameters' declared types, or the literals' own
   * @param definitions a read of each relation that it uses, with its own table last
   */
  record Compiled(
      Object catalogVersion,
      boolean inline,
      List<PgType> given,
      StatementPlan plan,
      Program program,
      List<PgType> parameterTypes,
      List<Touch> definitions) {}

  final Parsed parsed;
  private final String sql;
  private final SharedPlans shared;
  private final StoreCommand command;
  private final List<Compiled> plans = new ArrayList<>(1);

  private final int maxPlans;
  private final LongConsumer weigh;

  /** {@code weigh} is told about how many bytes it takes, and later each of its plans. */
  StatementShape(String sql, SharedPlans shared, LongConsumer weigh) {
    this.weigh = weigh;
    this.sql = sql;
    this.shared = shared;
    maxPlans = sql.length() > LONG_TEXT ? 1 : MAX_PLANS;
    command = StoreParser.statement(sql);
    weigh.accept(OVERHEAD_BYTES + (long) BYTES_PER_CHAR * sql.length());
    parsed =
        switch (command) {
          case StoreCommand.Session(Parsed session) -> session;
          case StoreCommand.Select _, StoreCommand.RelationKind _ -> Parsed.of(Kind.READ, "SELECT");
          case StoreCommand.Insert _ -> Parsed.of(Kind.WRITE, "INSERT");
          case StoreCommand.Update _ -> Parsed.of(Kind.WRITE, "UPDATE");
          case StoreCommand.Delete _ -> Parsed.of(Kind.WRITE, "DELETE");
          case StoreCommand.CopyFrom _ -> Parsed.of(Kind.COPY_IN, "COPY");
          case StoreCommand.CopyTo _ -> Parsed.of(Kind.COPY_OUT, "COPY");
          case StoreCommand.Ddl ddl -> Parsed.of(Kind.WRITE, SchemaChange.tag(ddl));
        };
  }

  /** Adds the definitions that it depends on to {@code reads}, also if it fails. */
  Compiled compile(
      StoreCatalog catalog, boolean inline, List<PgType> given, @Nullable List<Touch> reads) {
    for (Compiled known : plans) {
      if (known.catalogVersion.equals(catalog.version)
          && known.inline == inline
          && known.given.equals(given)) {
        addTo(reads, known.definitions);
        return known;
      }
    }
    var used = new ArrayList<Touch>();
    Compiled compiled;
    try {
      StoreCommand.Source source = source();
      compiled =
          source != null && catalog.find(source.table()) instanceof StoreTable table
              ? shared.compile(
                  sql, table, catalog, inline, given, () -> bind(catalog, inline, given, used))
              : bind(catalog, inline, given, used);
    } catch (RuntimeException | Error failure) {
      addTo(reads, used);
      throw failure;
    }
    addTo(reads, compiled.definitions);
    plans.addFirst(compiled);
    if (plans.size() > maxPlans) {
      plans.removeLast();
    }
    return compiled;
  }

  static void addTo(@Nullable List<Touch> reads, List<Touch> definitions) {
    if (reads != null) {
      reads.addAll(definitions);
    }
  }

  private Compiled bind(
      StoreCatalog catalog, boolean inline, List<PgType> given, List<Touch> used) {
    var binder = new Binder(catalog, given, inline);
    StatementPlan plan;
    try {
      plan = plan(binder);
    } finally {
      binder.namesUsed().reversed().forEach(name -> used.add(StoreCatalog.definition(name)));
    }
    weigh.accept(OVERHEAD_BYTES + (long) BYTES_PER_NODE * binder.nodes());
    return new Compiled(
        catalog.version, inline, given, plan, binder.program, binder.parameterTypes(), used);
  }

  private StoreCommand.@Nullable Source source() {
    return switch (command) {
      case StoreCommand.Select select -> select.from();
      case StoreCommand.Insert insert -> insert.into();
      case StoreCommand.Update update -> update.table();
      case StoreCommand.Delete delete -> delete.from();
      default -> null;
    };
  }

  private StatementPlan plan(Binder binder) {
    return switch (command) {
      case StoreCommand.Select select -> new SelectPlan(binder, select, null);
      case StoreCommand.Insert insert -> new InsertPlan(binder, insert);
      case StoreCommand.Update update -> new UpdatePlan(binder, update);
      case StoreCommand.Delete delete -> new DeletePlan(binder, delete);
      case StoreCommand.CopyFrom copy -> new CopyFromPlan(binder, copy);
      case StoreCommand.CopyTo copy -> new SelectPlan(binder, copy.query(), copy.format());
      case StoreCommand.RelationKind _ -> new RelationKindPlan(binder);
      case StoreCommand.Ddl ddl -> SchemaChange.plan(ddl);
      case StoreCommand.Session _ ->
          throw new IllegalArgumentException(parsed.tag() + " needs no plan");
    };
  }
}
