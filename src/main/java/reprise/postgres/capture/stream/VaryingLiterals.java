package reprise.postgres.capture.stream;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Statement;
import reprise.postgres.raw.Exchange;
import reprise.sqltext.SqlShape;
import reprise.sqltext.Template;

/**
 * Gives one shape to a block's statements that differ only in their literals. A gateway does so for
 * simple queries, and this for drivers that put values into the text of the extended protocol. A
 * shape with few texts keeps them, since a constant tells more than a parameter.
 */
final class VaryingLiterals {
  private static final int FEW = 8;

  private final Map<String, Template> byText = new HashMap<>();

  VaryingLiterals(List<Statement> ofBlock) {
    for (Statement statement : ofBlock) {
      if (mayVary(statement)) {
        byText.computeIfAbsent(statement.text(), Template::of);
      }
    }
    byText.values().removeIf(it -> !it.statement().inline());
    var shapes = new HashMap<String, String>();
    byText.forEach((text, template) -> shapes.put(SqlShape.key(text), shapeOf(template)));
    Map<String, Long> texts = shapes.values().stream().collect(groupingBy(it -> it, counting()));
    byText.values().removeIf(it -> texts.getOrDefault(shapeOf(it), 0L) <= FEW);
  }

  /** Without comments, and without its literals if they vary. */
  String shapeOf(Statement statement) {
    Template template = mayVary(statement) ? byText.get(statement.text()) : null;
    return template == null ? SqlShape.key(statement.text()) : shapeOf(template);
  }

  /** Makes such literals the record's arguments. A replay splices the client's text together. */
  void takeOut(Exchange record) {
    Statement sent = record.statement;
    if (!record.is(Exchange.Flag.EXTENDED)
        || record.type != Exchange.Type.STATEMENT
        || record.is(Exchange.Flag.FOREIGN_TEXT)
        || record.is(Exchange.Flag.BLANKED)
        || !mayVary(sent)) {
      return;
    }
    Template template = byText.get(sent.text());
    if (template != null) {
      record.statement =
          new Statement(
              template.statement().text(),
              true,
              List.of(),
              sent.parameterFormats(),
              sent.resultFormats(),
              sent.columnTypes());
      record.arguments = template.arguments();
    }
  }

  private static boolean mayVary(Statement statement) {
    return !statement.inline() && statement.parameterTypes().isEmpty();
  }

  private static String shapeOf(Template template) {
    return SqlShape.key(template.statement().text());
  }
}
