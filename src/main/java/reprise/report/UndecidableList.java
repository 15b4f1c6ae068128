package reprise.report;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.plan.read.Trace;
import reprise.report.UndecidableStatement.Example;
import reprise.run.Accepted;
import reprise.run.StatementName;
import reprise.run.Undecidable;
import reprise.run.UntestedPart;

/**
 * Lists a run's undecidable statements and untested parts, for the reports and for {@code
 * --accept}.
 */
final class UndecidableList {
  private static final Decoder WHOLE = new Decoder(true);
  private static final Decoder NO_VALUES = new Decoder(false);

  private final Map<String, List<Example>> examples = new LinkedHashMap<>();
  private final Decoder decoder;
  private final List<String> accepted;
  private final Path file;
  final List<Report.Untested> untested;

  UndecidableList(
      Decoder decoder, Set<StatementName> accepted, List<UntestedPart> untested, Path file) {
    this.decoder = decoder;
    this.untested =
        untested.stream()
            .map(it -> new Report.Untested(it.name(), it.what(), it.isIn(accepted)))
            .toList();
    this.accepted =
        Accepted.statements(accepted, untested).stream().map(StatementName::toString).toList();
    this.file = file;
  }

  /** Takes the groups in the order of their first requests. */
  void add(Undecidable.Group group, Trace first, Outcome actual) {
    Mismatch whole = WHOLE.mismatch(first, actual, null);
    // The keys of release 0.1.0 hold no name.
    String name =
        group.key() == Undecidable.Group.OTHERS ? "" : StatementName.of(whole.shape()).toString();
    examples
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(
            new Example(
                group.count(),
                whole.expected().differenceFrom(requireNonNull(whole.actual())),
                decoder.shown(whole).asExample()));
  }

  List<UndecidableStatement> statements() {
    var statements = new ArrayList<UndecidableStatement>();
    examples.forEach(
        (name, all) -> {
          Mismatch first = all.getFirst().request();
          statements.add(
              new UndecidableStatement(
                  name,
                  name.isEmpty() ? Tally.OTHER_SHAPES : first.shape(),
                  accepted.contains(name),
                  all.stream().mapToLong(Example::count).sum(),
                  first.request(),
                  all));
        });
    return statements;
  }

  /** Null if there is nothing to list. */
  @Nullable String file() {
    return examples.isEmpty() && untested.isEmpty() ? null : file.toString();
  }

  /** The file's text. It holds no values, since it is kept with the application's code. */
  static String text(Report report) {
    var out =
        new StringBuilder(
            """
            # The undecidable statements of run %s. Its report.html shows both results of each.
            # Delete each line whose differences you do not expect, and give the file to `reprise replay --accept`.
            # Only the name at the start of a line counts. It stays the same in other captures.
            """
                .formatted(report.run()));
    for (UndecidableStatement it : report.undecidableStatements()) {
      out.append('\n');
      it.examples().forEach(example -> out.append("# ").append(example.caption()).append('\n'));
      out.append(
          it.name().isEmpty()
              ? "# Those are of further statements. A run that accepts the ones above names them.\n"
              : it.name() + "  " + Words.label(NO_VALUES.label(it.statement()), 500) + "\n");
    }
    if (!report.untested().isEmpty()) {
      out.append(
          "\n# A change may reach these, and the run could not test them. Check each by hand.\n");
      report
          .untested()
          .forEach(it -> out.append(it.name() + "  " + Words.label(it.what(), 500) + "\n"));
    }
    return out.toString();
  }
}
