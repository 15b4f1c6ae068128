package reprise.store.sql;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reprise.pgtypes.PgType;
import reprise.store.sql.RandomExpressions.Named;

/** A seeded table, and statements on it whose results do not depend on how rows are stored. */
final class RandomSql {
  private final Random random;
  private final RandomValues values;
  final String table;
  private final List<Named> columns = new ArrayList<>();
  private final List<Named> key = new ArrayList<>();
  private final boolean serial;
  private final boolean keyAddedLater;
  final String create;

  RandomSql(Random random, String table) {
    this.random = random;
    this.values = new RandomValues(random);
    this.table = table;
    serial = values.oneIn(4);
    keyAddedLater = values.oneIn(5);
    var definitions = new ArrayList<String>();
    for (int i = 0, count = 2 + random.nextInt(5); i < count; i++) {
      PgType type =
          (i == 0 && serial) || values.oneIn(3)
              ? PgType.INT4
              : values.pick(RandomExpressions.TYPES);
      columns.add(new Named("c" + i, type));
      definitions.add(
          "c"
              + i
              + " "
              + (i == 0 && serial ? values.pick("serial", "bigserial") : definition(type)));
    }
    key.addAll(some(columns, values.pick(0, 1, 1, 1, 2, 2, 3)));
    if (!key.isEmpty() && !keyAddedLater) {
      definitions.add("primary key (" + names(key) + ")");
    }
    create = "create table " + table + " (" + String.join(", ", definitions) + ")";
  }

  Query next() {
    values.useParameters = values.oneIn(2);
    int choice = random.nextInt(100);
    if (choice >= 92) {
      values.useParameters = false;
      return choice < 96 ? copyIn() : choice < 98 ? copyOut() : Query.of(schemaChange());
    }
    boolean ordered = choice >= 77;
    String sql =
        choice < 25
            ? insert()
            : choice < 37
                ? update()
                : choice < 41
                    ? "delete from " + table + where() + returning()
                    : choice < 61
                        ? "select " + outputs(true) + " from " + table + where()
                        : choice < 69
                            ? aggregate()
                            : choice < 77
                                ? "select " + new RandomExpressions(values, List.of(), true).any(3)
                                : orderedSelect();
    return new Query(sql, values.takeParameters(), values.oneIn(3), ordered, "");
  }

  /** The name of its serial column's sequence, if it has one. */
  String sequence() {
    return table + "_c0_seq";
  }

  private String definition(PgType type) {
    String name =
        switch (type) {
          case NUMERIC -> values.pick("numeric", "numeric(12, 2)", "decimal(16)");
          case BPCHAR -> values.pick("char(4)", "character(3)");
          case VARCHAR -> values.pick("varchar", "varchar(4)");
          case TIMESTAMP -> values.pick("timestamp", "timestamp(3) without time zone");
          default -> type.sqlName;
        };
    return name
        + (values.oneIn(3) ? " default " + values.constant(type, false) : "")
        + (values.oneIn(8) ? " not null" : "");
  }

  private String schemaChange() {
    return key.isEmpty() || values.oneIn(5)
        ? values.pick("truncate ", "truncate table ") + table
        : "alter table " + table + " add primary key (" + names(key) + ")";
  }

  private String insert() {
    List<Named> targets = values.oneIn(3) ? some(columns, columns.size() - 1) : columns;
    var constants = new RandomExpressions(values, List.of(), true);
    Function<Named, String> value =
        column ->
            values.oneIn(serial && column.name().equals("c0") ? 2 : 25)
                ? "default"
                : values.oneIn(12)
                    ? constants.of(column.type(), 1)
                    : values.constant(column.type(), false);
    String rows = several(4, () -> targets.stream().map(value).collect(joining(", ", "(", ")")));
    String list =
        targets.size() < columns.size() || values.oneIn(2) ? " (" + names(targets) + ")" : "";
    return "insert into " + table + " as t" + list + " values " + rows + onConflict() + returning();
  }

  private String onConflict() {
    if (values.oneIn(3) || key.isEmpty()) {
      return values.pick("", " on conflict do nothing");
    }
    var both = new ArrayList<Named>();
    for (Named column : columns) {
      both.add(new Named("t." + column.name(), column.type()));
      both.add(new Named("excluded." + column.name(), column.type()));
    }
    String target = " on conflict (" + names(some(key, key.size())) + ") do ";
    return values.oneIn(4)
        ? target + "nothing"
        : target
            + "update"
            + set(some(columns, 1), both)
            + (values.oneIn(3)
                ? " where " + new RandomExpressions(values, both, false).condition(1)
                : "");
  }

  /** Whether changing several rows' keys succeeds depends on their order, so only one's changes. */
  private String update() {
    List<Named> targets = some(columns, values.pick(1, 2));
    String set = set(targets, columns);
    String where =
        Collections.disjoint(targets, key)
            ? where()
            : key.stream()
                .map(column -> column.name() + " = " + values.constant(column.type(), false))
                .collect(joining(" and ", " where ", ""));
    return "update " + table + set + where + returning();
  }

  private String set(List<Named> targets, List<Named> inView) {
    var expressions = new RandomExpressions(values, inView, true);
    return targets.stream()
        .map(
            column ->
                column.name()
                    + " = "
                    + (values.oneIn(10) && !serial
                        ? "default"
                        : values.oneIn(3)
                            ? values.constant(column.type(), false)
                            : expressions.of(column.type(), 1)))
        .collect(joining(", ", " set ", ""));
  }

  private String where() {
    var safe = new RandomExpressions(values, columns, false);
    if (key.isEmpty() || values.oneIn(3)) {
      return values.oneIn(6) ? "" : " where " + safe.condition(2);
    }
    var tests = new ArrayList<String>();
    for (Named column : key.subList(0, 1 + random.nextInt(key.size()))) {
      String test = safe.test(column.name(), column.type(), 0);
      tests.add(
          values.oneIn(4)
              ? "("
                  + test
                  + values.pick(" or ", " and ")
                  + safe.test(column.name(), column.type(), 0)
                  + ")"
              : test);
    }
    return " where "
        + String.join(" and ", tests)
        + (values.oneIn(5) ? " and " + safe.condition(0) : "");
  }

  private String outputs(boolean risky) {
    var expressions = new RandomExpressions(values, columns, risky);
    return several(
        3,
        () ->
            values.oneIn(3) ? "*" : expressions.any(2) + values.pick("", "", " as x", " \"Y z\""));
  }

  private String returning() {
    return values.oneIn(2) ? "" : " returning " + outputs(false);
  }

  private String aggregate() {
    var expressions = new RandomExpressions(values, columns, false);
    Supplier<String> one =
        () -> {
          PgType type = values.pick(RandomExpressions.TYPES);
          if (type.family == PgType.Family.NUMBER && values.oneIn(2)) {
            return "sum(" + expressions.of(type, 1) + ")" + values.pick("", " / 3", " - count(*)");
          }
          if (!RandomExpressions.hasExtremes(type)) {
            return "count(" + (values.oneIn(2) ? "*" : expressions.any(1)) + ")";
          }
          // Of equal values that look different, such as 1.0 and 1.00, either may be returned.
          String alike =
              type.family == PgType.Family.NUMBER
                  ? "::numeric(60, 9)"
                  : type.family == PgType.Family.STRING ? "::varchar" : "";
          return values.pick("min((", "max((") + expressions.of(type, 1) + ")" + alike + ")";
        };
    return "select " + several(3, one) + " from " + table + where();
  }

  private String orderedSelect() {
    var safe = new RandomExpressions(values, columns, false);
    String head =
        "select "
            + values.pick(columns).name()
            + " as first, "
            + outputs(false)
            + " from "
            + table
            + where();
    String leading =
        values.oneIn(3)
            ? ""
            : several(
                    2,
                    () ->
                        (values.oneIn(3)
                                ? "coalesce(" + safe.any(1) + ")"
                                : values.pick("1", "first", values.pick(columns).name()))
                            + values.pick("", " asc", " desc")
                            + values.pick("", "", " nulls first", " nulls last"))
                + ", ";
    String total =
        key.isEmpty() || keyAddedLater
            ? columns.stream().map(column -> column.name() + "::text").collect(joining(", "))
            : key.stream().map(column -> table + "." + column.name()).collect(joining(", "));
    return head
        + " order by "
        + leading
        + total
        + values.pick("", " limit 1", " limit 3", " limit 0", " limit all", " limit 2.5")
        + values.pick("", "", " offset 1", " offset '2'");
  }

  private Query copyOut() {
    String list = values.oneIn(2) ? "" : " (" + names(some(columns, 1)) + ")";
    String options = values.pick("", " csv", " (format csv, header)", " (delimiter ',', null 'a')");
    return new Query("copy " + table + list + " to stdout" + options, List.of(), false, false, "");
  }

  private Query copyIn() {
    boolean csv = values.oneIn(2);
    List<Named> targets = columns.subList(serial ? 1 : 0, columns.size());
    Function<String, String> escape =
        text ->
            csv
                ? "\"" + text.replace("\"", "\"\"") + "\""
                : text.replace("\\", "\\\\")
                    .replace("\n", "\\n")
                    .replace("\t", "\\x09")
                    .replace("a", "\\141");
    String lineEnd = values.pick("\n", "\r\n");
    var data = new StringBuilder();
    for (int left = random.nextInt(4); left > 0; left--) {
      data.append(
          targets.stream()
              .map(
                  column ->
                      values.oneIn(15)
                          ? csv ? "" : "\\N"
                          : escape.apply(values.text(column.type())))
              .collect(joining(csv ? "," : "\t", "", lineEnd)));
    }
    return Query.copy(
        "copy "
            + table
            + " ("
            + names(targets)
            + ") from stdin"
            + (csv ? " with (format csv)" : ""),
        data + values.pick("", "\\." + lineEnd));
  }

  private String several(int most, Supplier<String> item) {
    return Stream.generate(item).limit(1 + random.nextInt(most)).collect(joining(", "));
  }

  private List<Named> some(List<Named> from, int count) {
    var shuffled = new ArrayList<>(from);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, from.size()));
  }

  private static String names(List<Named> list) {
    return list.stream().map(Named::name).collect(joining(", "));
  }
}
