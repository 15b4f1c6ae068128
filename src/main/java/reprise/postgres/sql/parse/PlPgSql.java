package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.sql.parse.Code.Step;
import reprise.postgres.sql.parse.Code.Use;
import reprise.postgres.sql.parse.Locals.Binding;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Reads a PL/pgSQL block as the server does: its control statements by their keywords, and each
 * expression or query in them up to the word that ends it, for the SQL grammar.
 */
final class PlPgSql {
  private static final Set<String> END = Set.of(";");
  private static final Set<String> THEN = Set.of("then");
  private static final Set<String> LOOP = Set.of("loop");
  private static final Set<String> INTO = Set.of("into");
  private static final Set<String> AFTER_TYPE = Tokens.words(": = default not collate");
  private static final Set<String> LEVELS = Tokens.words("debug log info notice warning exception");

  final List<Step> steps = new ArrayList<>();
  final Guards guards = new Guards();
  final Locals locals = new Locals();
  final List<Map.Entry<String, Tokens>> types = new ArrayList<>();
  boolean catches;

  private final Set<String> declared = new HashSet<>(Tokens.words("found new old"));

  private boolean prefersColumns;
  private final Tokens code;
  private final Statements statements;
  private final LoopVariables loopVariables;
  private int at;
  private int depth;
  private int loops;

  /** The values of {@code TG_OP} under which the code may come to where it is being read. */
  private Set<String> events = TriggerEvents.ALL;

  PlPgSql(Tokens code, Statements statements) {
    this.code = code;
    this.statements = statements;
    loopVariables = new LoopVariables(code, steps, types);
  }

  /** Reads the outermost block, and gives what follows it. */
  Tokens read() {
    for (; code.is(at, "#"); at += 3) {
      prefersColumns |= code.is(at + 2, "use_column");
    }
    statement();
    if (!catches && locals.labels.isEmpty() && locals.aliases.isEmpty()) {
      loopVariables.addTo(locals);
    }
    return code.from(at);
  }

  /** Gives {@link Code#variables}. A routine's name is the label of its parameters. */
  Set<String> variables(String routine, List<String> parameters) {
    if (prefersColumns) {
      return Set.of();
    }
    var names = new HashSet<>(declared);
    names.addAll(parameters);
    var all = new HashSet<>(names);
    Stream.concat(Stream.of(routine), locals.labels.stream())
        .forEach(label -> names.forEach(name -> all.add(label + "." + name)));
    return all;
  }

  private void statement() {
    if (code.is(at, "<<")) {
      locals.labels.add(code.name(at + 1));
      at += 3;
    }
    int start = at;
    if (isAssignment()) {
      Tokens target = upTo(Set.of("="));
      evaluate(subscripts(target));
      steps.add(new Step(statements.expressions(upTo(END)), Use.NONE, variables(target)));
      if (!target.has("[")) {
        binds(Binding.VALUE);
      }
      noteSimple(start);
      return;
    }
    switch (code.is(at, Token.Kind.WORD) ? code.name(at) : "") {
      case "declare", "begin" -> block();
      case "if" -> branches("elsif", "elseif");
      case "case" -> branches("when");
      case "loop", "while", "for", "foreach" -> loop();
      default -> {
        int first = steps.size();
        simple(upTo(END));
        if (steps.size() > first) {
          noteSimple(start);
        }
      }
    }
  }

  private void noteSimple(int start) {
    loopVariables.simples.add(new LoopVariables.Simple(start, at, depth, steps.size() - 1));
  }

  private boolean isAssignment() {
    int next = at + 1;
    while (code.is(next, ".") || code.is(next, "[")) {
      next += code.is(next, ".") ? 2 : code.inside(next).size() + 2;
    }
    return code.is(next, "=") || code.is(next, ":", "=");
  }

  /** Reads statements until one of the words, or END, comes in the place of another. */
  private void body(String... until) {
    Set<String> words = Set.of(until);
    depth++;
    while (at < code.size() && !code.is(at, "end") && (!code.isAny(at, words) || isAssignment())) {
      statement();
    }
    depth--;
  }

  private void block() {
    while (at < code.size() && !code.is(at, "begin")) {
      if (code.is(at, "declare")) {
        at++;
      } else {
        declaration(upTo(END));
      }
    }
    at++;
    Set<String> entering = events;
    body("exception");
    while (code.is(at, "exception") || code.is(at, "when")) {
      catches = true;
      events = entering;
      upTo(THEN);
      body("when");
    }
    events = entering;
    end();
  }

  /** A variable's type may be a domain, with checks. An alias may stand for a trigger's row. */
  private void declaration(Tokens sql) {
    int query = sql.find(1, Set.of("for", "is")) + 1;
    declared.add(sql.name(0));
    types.add(Map.entry(sql.name(0), sql.slice(1, sql.find(1, AFTER_TYPE))));
    if (sql.is(1, "alias", "for")) {
      steps.add(new Step(statements.expressions(sql.from(3)), Use.NONE, variables(sql.from(3))));
      binds(Binding.NONE);
      steps.getLast().targets().stream()
          .flatMap(it -> it.parts().stream())
          .forEach(it -> locals.aliases.add(List.of(sql.name(0), it)));
      if (sql.size() > 4) {
        locals.setUnseen.add(sql.name(0));
      }
    } else if (sql.slice(1, Math.min(query, 4)).has("cursor") && query < sql.size()) {
      Tokens parameters = sql.slice(0, query).inside(sql.find(1, Set.of("(")));
      for (Tokens parameter : parameters.split(",")) {
        declared.add(parameter.name(0));
        locals.setUnseen.add(parameter.name(0));
      }
      steps.add(new Step(statements.statement(sql.from(query)), Use.EACH_ROW));
    } else {
      Tokens type = sql.slice(1, sql.find(1, AFTER_TYPE));
      List<Expr> casts =
          IntStream.range(0, type.size())
              .mapToObj(type::name)
              .<Expr>map(name -> new Expr.Cast(new Expr.Constant("null"), name, name))
              .toList();
      steps.add(new Step(new Command.Query(Command.Select.of(casts, List.of())), Use.NONE));
      Tokens value = sql.from(sql.find(1, Set.of("=", "default")) + 1);
      if (value.size() > 0) {
        steps.add(new Step(statements.expressions(value), Use.NONE, variables(sql.slice(0, 1))));
        binds(Binding.VALUE);
      }
    }
  }

  /** IF or CASE. Each of the words starts a further branch. */
  private void branches(String... words) {
    boolean isCase = code.is(at++, "case");
    Guards.Fork fork = guards.fork();
    int first = steps.size();
    List<Expr> subject = isCase ? test(upTo(Set.of("when"))) : List.of();
    var leaving = new HashSet<String>();
    var until = new ArrayList<>(List.of(words));
    until.add("else");
    do {
      var operands = new ArrayList<>(subject);
      operands.addAll(test(upTo(THEN)));
      Expr condition =
          operands.size() == 1
              ? operands.getFirst()
              : new Expr.Operator(subject.isEmpty() ? "" : "in", operands);
      Set<String> otherwise = TriggerEvents.where(condition, false, events);
      events = TriggerEvents.where(condition, true, events);
      fork.branch(first, steps.size());
      body(until.toArray(String[]::new));
      first = steps.size();
      leaving.addAll(events);
      events = otherwise;
    } while (code.isAny(at++, Set.of(words)));
    if (code.is(--at, "else")) {
      at++;
      fork.branch(first, first);
      body();
    }
    fork.join();
    leaving.addAll(events);
    events = Set.copyOf(leaving);
    end();
  }

  /** Evaluates the expressions, and gives them if they can be read. */
  private List<Expr> test(Tokens expressions) {
    evaluate(expressions);
    return expressions.size() > 0
            && steps.getLast().command() instanceof Command.Query query
            && query.body() instanceof Command.Select select
        ? select.targets().stream().map(Command.Target::value).toList()
        : List.of();
  }

  private void loop() {
    int start = at;
    Tokens head = upTo(LOOP);
    int body = at;
    int first = steps.size();
    int in = head.find(0, Set.of("in"));
    Tokens over = head.from(head.is(in + 1, "reverse") ? in + 2 : in + 1);
    List<Expr.Name> targets = variables(head.slice(1, in));
    int dots = dotsIn(over);
    if (head.is(0, "for")) {
      declared.add(head.name(1));
    }
    if (head.is(0, "while")) {
      evaluate(head.from(1));
    } else if (head.is(0, "foreach")) {
      steps.add(new Step(statements.expressions(over.from(1)), Use.NONE, targets));
      binds(Binding.ELEMENTS);
    } else if (dots > 0 && dots < over.size()) {
      evaluate(over.slice(0, dots));
      afterDots(over.from(dots + 1)).split("by").forEach(this::evaluate);
      locals.counters.add(
          new Locals.Counter(head.name(1), first, Math.min(first + 1, steps.size() - 1)));
    } else if (Statements.startsStatement(over) || over.is(0, "(")) {
      steps.add(new Step(query(over), Use.EACH_ROW, targets));
      binds(Binding.COLUMNS);
    } else if (over.size() > 0) {
      cursorArguments(over);
      locals.setUnseen.add(head.name(1));
    }
    boolean takesRows = steps.size() > first && steps.getLast().use() == Use.EACH_ROW;
    Set<String> entering = events;
    Guards.Fork fork = guards.fork();
    fork.branch(first, steps.size());
    loops++;
    body();
    loops--;
    if (takesRows) {
      loopVariables.loops.add(
          new LoopVariables.Span(start, body, at, depth + 1, first, steps.size()));
    }
    fork.join();
    events = entering;
    end();
  }

  /** The lexer leaves the second dot of {@code 1..10} with the number. */
  private static int dotsIn(Tokens range) {
    int dot = range.find(0, Set.of("."));
    while (dot + 1 < range.size() && !range.get(dot + 1).text().startsWith(".")) {
      dot = range.find(dot + 1, Set.of("."));
    }
    return dot + 1 < range.size() ? dot : range.size();
  }

  /** Takes the rest of a range from its second dot on. */
  private static Tokens afterDots(Tokens rest) {
    Token first = rest.get(0);
    var tokens = new ArrayList<>(rest.from(1).list());
    if (!rest.is(0, ".")) {
      tokens.addFirst(new Token(first.kind(), first.sql(), first.start() + 1, first.end()));
    }
    return new Tokens(tokens);
  }

  /** Says what the last step's targets get. */
  private void binds(Binding binding) {
    locals.bindings.put(steps.size() - 1, binding);
  }

  private void end() {
    if (!code.is(at, "end")) {
      steps.add(new Step(new Command.Unknown(code), Use.NONE));
    }
    while (at < code.size() && !code.is(at++, ";")) {
      // Its kind and its label.
    }
  }

  private void simple(Tokens sql) {
    int first = steps.size();
    readSimple(sql);
    if (sql.is(0, "raise") && (!sql.isAny(1, LEVELS) || sql.is(1, "exception"))) {
      guards.raise(first, first);
    } else if (sql.is(0, "assert") || sql.has("into", "strict")) {
      guards.raise(first, steps.size());
    } else if (sql.is(0, "exit") || sql.is(0, "continue")) {
      guards.leave(first, steps.size());
    } else if (sql.is(0, "return") && !sql.is(1, "next") && !sql.is(1, "query")) {
      guards.leave(first, first);
    }
  }

  private void readSimple(Tokens sql) {
    switch (sql.name(0)) {
      case "null", "close" -> {}
      case "exit", "continue" -> evaluate(sql.from(sql.find(0, Set.of("when")) + 1));
      case "perform", "assert" -> evaluate(sql.from(1));
      case "raise" -> {
        raise(sql.from(sql.isAny(1, LEVELS) ? 2 : 1));
        events = sql.isAny(1, LEVELS) && !sql.is(1, "exception") ? events : Set.of();
      }
      case "return" -> returns(sql.from(1));
      case "open" -> open(sql.from(1));
      case "get" -> sets(sql.from(sql.find(0, Set.of("diagnostics")) + 1));
      case "fetch", "move" -> sets(sql.from(sql.find(0, INTO) + 1));
      case "call" -> {
        List<Expr.Name> targets =
            sql.inside(sql.find(0, Set.of("("))).split(",").stream()
                .map(it -> it.from(it.is(1, "=>") ? 2 : it.is(1, ":", "=") ? 3 : 0))
                .flatMap(it -> variables(it).stream())
                .toList();
        steps.add(new Step(statements.statement(sql), Use.NONE, targets));
        locals.passed.put(
            steps.size() - 1,
            IntStream.range(2, sql.size())
                .mapToObj(i -> variable(sql.slice(i, i + 1)))
                .collect(Collectors.toSet()));
      }
      default -> withInto(sql);
    }
  }

  private void raise(Tokens sql) {
    int using = sql.find(0, Set.of("using"));
    evaluate(sql.slice(sql.is(0, "sqlstate") ? 1 : 0, using));
    for (Tokens option : sql.from(using + 1).split(",")) {
      evaluate(option.from(option.find(0, Set.of("=")) + 1));
    }
  }

  private void returns(Tokens sql) {
    if (sql.is(0, "query") && sql.size() > 1 && !sql.is(1, ".")) {
      steps.add(new Step(query(sql.from(1)), loops == 0 ? Use.RESULT : Use.RETURN_NEXT));
    } else if (sql.is(0, "next")) {
      steps.add(new Step(statements.expressions(sql.from(1)), Use.RETURN_NEXT));
    } else {
      steps.add(new Step(statements.expressions(sql), Use.RETURN, List.of(), events));
      events = Set.of();
    }
  }

  private void open(Tokens sql) {
    int query = sql.find(0, Set.of("for")) + 1;
    if (query < sql.size()) {
      steps.add(new Step(query(sql.from(query)), Use.EACH_ROW));
    } else {
      cursorArguments(sql);
    }
  }

  /** They are written as those of a call are. */
  private void cursorArguments(Tokens cursor) {
    if (cursor.size() > 1) {
      evaluate(cursor);
    }
  }

  private void sets(Tokens targets) {
    steps.add(
        new Step(
            statements.expressions(targets.from(targets.size())), Use.NONE, variables(targets)));
  }

  /** An INTO may stand anywhere in a statement, and is no part of it. */
  private void withInto(Tokens sql) {
    int into = sql.find(0, INTO);
    while (sql.is(into - 1, "insert", "into") || sql.is(into - 1, "merge", "into")) {
      into = sql.find(into + 1, INTO);
    }
    boolean strict = sql.is(into + 1, "strict");
    int first = into + (strict ? 2 : 1);
    int end = first + 1;
    while (sql.is(end, ".") || sql.is(end, ",")) {
      end += 2;
    }
    var rest = new ArrayList<>(sql.slice(0, into).list());
    rest.addAll(sql.from(end).list());
    Command command = query(new Tokens(rest));
    boolean takesFirst =
        into < sql.size()
            && !strict
            && (command instanceof Command.Query || command instanceof Command.Dynamic);
    steps.add(
        new Step(command, takesFirst ? Use.FIRST_ROW : Use.NONE, variables(sql.slice(first, end))));
    binds(Binding.COLUMNS);
  }

  private Command query(Tokens sql) {
    if (!sql.is(0, "execute")) {
      return statements.statement(sql);
    }
    int using = sql.find(0, Set.of("using"));
    return statements
        .list(sql.slice(1, using))
        .filter(text -> text.size() == 1)
        .<Command>flatMap(
            text ->
                statements
                    .list(sql.from(using + 1))
                    .map(arguments -> new Command.Dynamic(text.getFirst(), arguments)))
        .orElseGet(() -> new Command.Unknown(sql));
  }

  private void evaluate(Tokens expressions) {
    if (expressions.size() > 0) {
      steps.add(new Step(statements.expressions(expressions), Use.NONE));
    }
  }

  /** A target that has subscripts is read as well. */
  private static Tokens subscripts(Tokens target) {
    int end = target.is(target.size() - 1, ":") ? target.size() - 1 : target.size();
    return target.slice(0, target.has("[") ? end : 0);
  }

  /** The variable that each item of a list starts with, and its field. */
  private static List<Expr.Name> variables(Tokens list) {
    return list.split(",").stream()
        .map(it -> it.is(1, ".") ? List.of(variable(it), it.name(2)) : List.of(variable(it)))
        .map(parts -> new Expr.Name(parts, false))
        .toList();
  }

  private static String variable(Tokens item) {
    return item.is(0, Token.Kind.PARAMETER) ? "$" + item.get(0).parameterNumber() : item.name(0);
  }

  /** Moves past the next of the words that is outside brackets, and gives what came before it. */
  private Tokens upTo(Set<String> words) {
    int start = at;
    for (int open = 0; at < code.size(); at++) {
      if (open == 0 && code.isAny(at, words) && !code.is(at - 1, ".")) {
        break;
      }
      open += code.is(at, "(") || code.is(at, "[") ? 1 : 0;
      open -= code.is(at, ")") || code.is(at, "]") ? 1 : 0;
    }
    return code.slice(start, at++);
  }
}
