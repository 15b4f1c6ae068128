package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.sqltext.Token;

/**
 * The code that has one of the {@link UnseenEffects}, itself or through other code. Which rows it
 * locks, or how often it draws, is decided by its <em>lead</em>: its statements up to the last that
 * has the effect, or all of them if a loop may come back to that one.
 */
final class CodeWithUnseenEffects {
  /** The words by which code may do something more or less often. */
  private static final Set<String> VARY = Tokens.words("loop from if case exception");

  final Set<String> names;
  private final RestoredCode code;
  private final Predicate<Tokens> acts;

  /** {@code acts} tells whether some SQL has the effect itself. */
  CodeWithUnseenEffects(RestoredCode code, Predicate<Tokens> acts) {
    this.code = code;
    this.acts = acts;
    names = withUsers(code.all().stream().filter(it -> acts.test(Tokens.of(it.text()))));
  }

  /** Those whose text alone does not tell how often they have the effect. */
  Set<String> varying() {
    return withUsers(own().filter(it -> lead(it).stream().anyMatch(sql -> sql.hasAny(VARY))));
  }

  /**
   * Of code as it was restored, the names of that whose lead has changed or uses changed code.
   *
   * @param computing as {@link UnseenEffects#computing} gives them
   */
  Set<String> steeredOtherwise(AsRestored restored, Set<String> computing) {
    var steered = new TreeSet<String>();
    Set<String> changedCode = restored.changedCode();
    for (Definition before : own().filter(it -> changedCode.contains(it.name())).toList()) {
      List<Tokens> lead = lead(before);
      boolean rewritten =
          restored.changed().only(before.kind()).all().stream()
              .filter(now -> now.id().equals(before.id()))
              .anyMatch(now -> !text(statements(now)).startsWith(text(lead)));
      // A trigger's routine has a lead of its own.
      boolean fed =
          !before.kind().equals("trigger")
              && lead.stream()
                  .flatMap(sql -> sql.list().stream().map(Token::name))
                  .anyMatch(it -> computing.contains(it) && !it.equals(before.name()));
      if (rewritten || fed) {
        steered.add(before.name());
      }
    }
    return steered;
  }

  private Stream<Definition> own() {
    return code.all().stream().filter(it -> names.contains(it.name()));
  }

  private Set<String> withUsers(Stream<Definition> definitions) {
    return code.withUsers(definitions.map(Definition::name).toList());
  }

  private List<Tokens> lead(Definition definition) {
    var others = new TreeSet<>(names);
    others.remove(definition.name());
    List<Tokens> all = statements(definition);
    List<Tokens> lead = all;
    while (!lead.isEmpty()
        && !acts.test(lead.getLast())
        && !new Definition("", "", "", lead.getLast().canonical()).mayUse(others)) {
      lead = lead.subList(0, lead.size() - 1);
    }
    return lead.stream().anyMatch(it -> it.has("loop")) ? all : lead;
  }

  /** A routine's heading counts as the first. */
  private static List<Tokens> statements(Definition definition) {
    Tokens sql = Tokens.of(definition.text());
    int body = sql.size() - 1;
    if (!sql.is(body - 1, "as") || !sql.is(body, Token.Kind.STRING)) {
      return List.of(sql);
    }
    var statements = new ArrayList<>(List.of(sql.slice(0, body)));
    Tokens block = Tokens.of(sql.string(body));
    int from = 0;
    for (int end = 0; end <= block.size(); end++) {
      if (end == block.size() || block.is(end, ";")) {
        statements.add(block.slice(from, end));
        from = end + 1;
      }
    }
    return statements;
  }

  /** An earlier run may have put stand-ins into one version and not the other. */
  private static String text(List<Tokens> statements) {
    var text = new StringBuilder();
    statements.forEach(it -> text.append(it.canonical().replace("reprise . ", "")).append(" ;"));
    return text.toString();
  }
}
