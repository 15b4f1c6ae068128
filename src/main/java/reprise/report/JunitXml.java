package reprise.report;

import static java.util.stream.Collectors.joining;

import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import reprise.run.RunResult.Verdict;

/**
 * A report for CI servers: one case for the verdict, one for the final state, one a bad shape, one
 * an undecidable statement. It never holds captured values, since those servers show it to many
 * people.
 */
final class JunitXml {
  private static final int MAX_SHAPES = 200;
  private static final Decoder NO_VALUES = new Decoder(false);

  private JunitXml() {}

  /** {@code outcome} is the element that says what went wrong, or empty for a pass. */
  private record Case(String group, String name, String outcome, String message, String detail) {}

  static String of(Report report) throws XMLStreamException {
    List<Case> cases = cases(report);
    var text = new StringWriter();
    XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", "reprise " + report.run());
    xml.writeAttribute("tests", Integer.toString(cases.size()));
    xml.writeAttribute("failures", count(cases, "failure"));
    xml.writeAttribute("errors", count(cases, "error"));
    xml.writeAttribute("skipped", count(cases, "skipped"));
    xml.writeAttribute("time", String.format(Locale.ROOT, "%.3f", report.seconds()));
    for (Case each : cases) {
      xml.writeCharacters("\n  ");
      xml.writeStartElement("testcase");
      xml.writeAttribute("classname", "reprise." + each.group);
      xml.writeAttribute("name", each.name);
      if (!each.outcome.isEmpty()) {
        xml.writeStartElement(each.outcome);
        xml.writeAttribute("message", each.message);
        xml.writeCharacters(each.detail);
        xml.writeEndElement();
      }
      xml.writeEndElement();
    }
    xml.writeCharacters("\n");
    xml.writeEndDocument();
    xml.close();
    return text + "\n";
  }

  private static List<Case> cases(Report report) {
    // Mismatches of an inconclusive run, such as an unordered one, prove nothing.
    String wrong = report.verdict() == Verdict.REGRESSIONS ? "failure" : "error";
    var cases = new ArrayList<Case>();
    String verdict = report.verdict() == Verdict.CONSISTENT ? "" : wrong;
    cases.add(
        new Case(
            "run",
            "verdict",
            verdict,
            (report.headline() + " " + Words.visible(report.reasonWithoutValues())).strip(),
            TerminalText.of(report, false)));
    String finalState =
        switch (report.finalState()) {
          case EQUAL -> "";
          case DIFFERENT -> wrong;
          case UNKNOWN -> "skipped";
        };
    cases.add(
        new Case(
            "run",
            "final state",
            finalState,
            "The final state is " + Words.lower(report.finalState()) + ".",
            TerminalText.names(report.differingTables())));
    report.firstCauses().stream()
        .limit(MAX_SHAPES)
        .map(
            group ->
                new Case(
                    "statements",
                    Words.label(NO_VALUES.label(group.statement()), 200),
                    wrong,
                    Words.count(group.count(), "first cause", "first causes")
                        + ", from request "
                        + group.firstRequest(),
                    group.examples().stream()
                        .map(NO_VALUES::shown)
                        .map(TerminalText::brief)
                        .collect(joining("\n"))))
        .forEach(cases::add);
    for (UndecidableStatement it : report.undecidableStatements()) {
      cases.add(
          new Case(
              "undecidable",
              it.name() + " " + Words.label(NO_VALUES.label(it.statement()), 200),
              "skipped",
              Words.count(it.count(), "undecidable request", "undecidable requests")
                  + " of "
                  + it.title(),
              TerminalText.brief(it, NO_VALUES)));
    }
    return cases;
  }

  private static String count(List<Case> cases, String outcome) {
    return Long.toString(cases.stream().filter(each -> each.outcome.equals(outcome)).count());
  }
}
