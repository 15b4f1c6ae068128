package reprise.postgres;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import reprise.postgres.Script.Option;
import reprise.postgres.Script.Section;

/**
 * Multiplies a script by modes. In each variant an unchanged server must have no mismatch, a change
 * that the script allows must have none, and one that it catches must never be {@code consistent},
 * even with all accepted that was undecidable without the change.
 */
final class Variants {
  private enum Mode {
    /** Row changes are on if the script has them off, and off if it has them on. */
    ROWS,
    /** Each plain write also sets a column to the clock. */
    CLOCK,
    /** Each transaction that writes bypasses the gateways. It needs row changes. */
    DIRECT,
    NO_SUPERUSER,
    /** As {@link #CLOCK}, by a call whose value a replay hands out. It needs row changes. */
    BARE_CLOCK,
    /** Each replay loses its connections halfway, and is resumed. It turns row changes on. */
    LOSS,
    /** The test server is a physical clone. It turns row changes on. */
    CLONE
  }

  /** These change no client's SQL, so they are not combined with any other. */
  private static final Set<Mode> ALONE = EnumSet.of(Mode.LOSS, Mode.CLONE);

  private static final Pattern WRITE =
      Pattern.compile("(^|; |\\()(INSERT INTO|UPDATE|DELETE FROM|MERGE INTO) ");
  private static final Pattern BLOCK_EDGE =
      Pattern.compile("(?:^|; )(?:(BEGIN|START TRANSACTION)|COMMIT|ROLLBACK(?! TO))");

  private static final String IDENTIFY_ROWS =
      """
      ;RESET ROLE; DO $$ DECLARE t regclass; BEGIN FOR t IN SELECT oid FROM pg_class c
        WHERE relkind = 'r' AND oid >= 16384
          AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
        LOOP EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', t); END LOOP; END $$
      """;

  private static final String SHARE_ROLES =
      """
      ;DO $$ DECLARE r name; BEGIN FOR r IN SELECT rolname FROM pg_roles
        WHERE oid >= 16384 AND NOT rolsuper AND rolname NOT IN ('shop', 'admin')
        LOOP EXECUTE format('GRANT %I TO shop', r); END LOOP; END $$
      """;

  private final Script script;
  private final Set<Mode> modes;
  private final Set<Option> options;
  private final List<Section> sections = new ArrayList<>();

  private Variants(Script script, Set<Mode> modes) {
    this.script = script;
    this.modes = modes;
    options = script.options();
  }

  /** One for each set of modes that alters the script, named as in {@code rules.sql+rows+clock}. */
  static List<Script> of(Script script) {
    var variants = new ArrayList<Script>();
    for (int bits = 0; bits < 1 << Mode.values().length; bits++) {
      Set<Mode> modes = EnumSet.noneOf(Mode.class);
      for (Mode mode : Mode.values()) {
        if ((bits >> mode.ordinal() & 1) == 1) {
          modes.add(mode);
        }
      }
      var variant = new Variants(script, modes);
      if ((modes.size() == 1 || Collections.disjoint(modes, ALONE))
          && variant.addCapture()
          && (bits > 0 || script.replays().stream().anyMatch(Variants::changes))) {
        variant.addReplays();
        String suffix = modes.stream().map(mode -> "+" + word(mode)).collect(joining());
        variants.add(new Script(script.name() + suffix + "+accept", variant.sections));
      }
    }
    return variants;
  }

  /** Returns false if a mode does not apply. */
  private boolean addCapture() {
    if (options.contains(Option.SEGMENTS)) {
      return false;
    }
    sections.addAll(script.all("servers"));
    if (modes.contains(Mode.ROWS) && !options.add(Option.ROW_CHANGES)) {
      options.remove(Option.ROW_CHANGES);
    }
    if (!Collections.disjoint(modes, ALONE)) {
      options.add(Option.ROW_CHANGES);
    }
    if (modes.contains(Mode.CLONE)) {
      options.add(Option.CLONE);
      if (options.contains(Option.NO_SUPERUSER)
          || options.contains(Option.CONTROL)
          || serversDiffer()) {
        return false;
      }
    }
    if (modes.contains(Mode.NO_SUPERUSER)) {
      if (!options.add(Option.NO_SUPERUSER)) {
        return false;
      }
      add("servers", "", SHARE_ROLES);
      add("schema", "", "RESET ROLE; ALTER ROLE shop SUPERUSER; SET ROLE shop;");
    }
    sections.addAll(script.all("schema"));
    sections.addAll(script.all("clients"));
    boolean bare = modes.contains(Mode.BARE_CLOCK);
    if (bare
        && (modes.contains(Mode.CLOCK)
            || modes.contains(Mode.DIRECT)
            || !options.contains(Option.ROW_CHANGES))) {
      return false;
    }
    if (bare || modes.contains(Mode.CLOCK)) {
      var clock = new ClockColumns(script.text("schema"), bare);
      if (!rewriteClients(lines -> lines.stream().map(clock::rewrite).toList())) {
        return false;
      }
      add("schema", "", clock.additions());
    }
    if (modes.contains(Mode.DIRECT)) {
      if (!rewriteClients(Variants::pastTheGateways)) {
        return false;
      }
      add("schema", "", IDENTIFY_ROWS);
    }
    if (modes.contains(Mode.NO_SUPERUSER)) {
      add("schema", "", ";RESET ROLE; ALTER ROLE shop NOSUPERUSER");
    }
    return options.contains(Option.ROW_CHANGES)
        || !new Script("", sections).text("clients").contains("@direct");
  }

  private boolean rewriteClients(UnaryOperator<List<String>> rewrite) {
    var before = List.copyOf(sections);
    sections.replaceAll(
        section ->
            section.kind().equals("clients")
                ? new Section(section.kind(), section.words(), rewrite.apply(section.lines()))
                : section);
    return !before.equals(sections);
  }

  /** Lines that name a session stay. A setting is made in both sessions. */
  private static List<String> pastTheGateways(List<String> lines) {
    var result = new ArrayList<String>();
    var transaction = new ArrayList<String>();
    boolean open = false;
    boolean moved = false;
    for (String line : lines) {
      transaction.add(line);
      for (var edge : BLOCK_EDGE.matcher(line.startsWith("@") ? "" : line).results().toList()) {
        open = edge.group(1) != null;
      }
      if (!open) {
        boolean writes =
            transaction.stream().anyMatch(it -> !it.startsWith("@") && WRITE.matcher(it).find());
        for (String each : transaction) {
          result.add(writes && !each.startsWith("@") ? "@direct0 " + each : each);
        }
        if (!writes && line.matches("(RE)?SET [^;]*")) {
          result.add("@direct0 " + line);
        }
        moved |= writes;
        transaction.clear();
      }
    }
    result.addAll(transaction);
    return moved ? result : lines;
  }

  private void addReplays() {
    List<Script> replays = script.replays();
    boolean serversDiffer = serversDiffer();
    // An upgrade alone can keep a run from being consistent, which would hide a missed change.
    if (modes.contains(Mode.CLONE)
        || (!serversDiffer && replays.stream().anyMatch(Variants::changes))) {
      options.add(Option.SAME_VERSION);
    }
    add("with", options.stream().map(Variants::word).collect(joining(" ")));
    if (serversDiffer) {
      expect("regressions|inconclusive|refused");
    } else {
      expectNoMismatch(replays.stream().filter(it -> !changes(it)).toList());
    }
    for (Script replay : replays) {
      if (changes(replay) || serversDiffer) {
        add("again", "");
        sections.addAll(replay.all("test"));
        sections.addAll(replay.all("test-server"));
        if (isCaught(replay)) {
          add("accept", "");
          expect("regressions|inconclusive|refused");
        } else {
          expectNoMismatch(List.of(replay));
        }
      }
    }
  }

  private boolean serversDiffer() {
    return script.replays().stream().anyMatch(it -> !changes(it) && isCaught(it));
  }

  /** Mismatches are allowed only where the script itself counts some, in an inconclusive run. */
  private void expectNoMismatch(List<Script> originals) {
    boolean mayRefuse =
        options.contains(Option.NO_SUPERUSER)
            || originals.stream().anyMatch(it -> "refused".matches(it.verdicts()));
    expect("consistent|inconclusive" + (mayRefuse ? "|refused" : ""));
    if (originals.stream().noneMatch(Variants::countsMismatches)) {
      add("counts", "mismatches=0");
    }
  }

  private static boolean changes(Script replay) {
    return replay.has("test") || replay.has("test-server");
  }

  /** Only a regression shows a difference if nothing was changed, or just the order of rows. */
  private static boolean isCaught(Script replay) {
    String verdicts = replay.verdicts();
    return (changes(replay) && !replay.text("test").contains("CLUSTER"))
        ? !verdicts.equals("quiet") && !"consistent".matches(verdicts)
        : "regressions".matches(verdicts);
  }

  private static boolean countsMismatches(Script replay) {
    return replay.words("counts").stream().anyMatch(count -> count.matches("mismatches=[1-9].*"));
  }

  private void expect(String verdicts) {
    if (modes.contains(Mode.LOSS)) {
      add("lose", "");
    }
    add("expect", verdicts + " " + String.join(" ", script.allowedErrors()));
  }

  private void add(String kind, String words, String... lines) {
    sections.add(
        new Section(
            kind,
            words.isEmpty() ? List.of() : List.of(words.strip().split(" ", -1)),
            List.of(lines)));
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
