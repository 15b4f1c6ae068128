package reprise.postgres.analysis.footprint;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Generation;
import reprise.postgres.analysis.walk.Builtins;
import reprise.postgres.analysis.window.TemporaryObjects;
import reprise.postgres.analysis.window.TemporaryVersions;
import reprise.postgres.sql.text.TemporaryRoutine;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** What a statement may leave in its session, or expect to find there. */
public record SessionResidue(Footprint footprint) {
  private static final Set<String> OF_POSITIONS =
      Tokens.words("setval last_value pg_sequence_last_value pg_sequences");
  private static final Set<String> OF_BOUNDS = Tokens.words("minvalue maxvalue as type increment");
  private static final Set<String> AFTER_A_NAME = Set.of("(", "as", "of", "on", "partition");

  /** Whether it may take an advisory lock that outlasts its transaction. */
  public boolean keepsLock() {
    return footprint.effects.advisory.keeps;
  }

  /** Whether it may take or free such a lock, and then be interrupted. One bare call cannot. */
  public boolean mayChangeLocksHalfway() {
    Tokens sql = footprint.effects.command;
    boolean bare =
        Builtins.isAdvisory(sql.name(1)) && sql.find(3, Set.of()) >= sql.find(0, Set.of(";")) - 1;
    return (keepsLock() || asksForLocks()) && !bare;
  }

  /** Whether its result may tell which such locks its session holds. */
  public boolean asksForLocks() {
    return footprint.effects.advisory.releases && footprint.effects.verb != Verb.SESSION;
  }

  /** Whether it calls {@code set_config}, and does the same whenever it is run. */
  public boolean onlySets() {
    Effects effects = footprint.effects;
    return !effects.session.settingChanges.isEmpty()
        && effects.setCommand().isEmpty()
        && footprint.doubts.isEmpty()
        && effects.accesses.isEmpty()
        && effects.generation.values.isEmpty()
        && !(effects.readsSession()
            || effects.times.readsClock
            || effects.generation.peeksAtSequences)
        && !(effects.notifies || effects.usesAdvisoryLocks() || effects.code.manySnapshots);
  }

  /** Whether it may call a routine whose SET clause leaves a custom setting defined. */
  public boolean definesSetting() {
    return !footprint.effects.code.routines.isEmpty()
        && footprint.effects.code.routines.stream()
            .anyMatch(it -> it.customSettings().findAny().isPresent());
  }

  /** Whether it may lock rows as FOR UPDATE does, which assigning a unique column may do too. */
  public boolean locksKeys() {
    return locksRows()
        || footprint.effects.accesses.stream()
            .anyMatch(
                it ->
                    it.mode() == Effects.Mode.UPDATE
                        && (it.changes() & (it.table().keyMask() | it.table().uniqueMask())) != 0);
  }

  private boolean locksRows() {
    return footprint.effects.accesses.stream().anyMatch(it -> it.mode() == Effects.Mode.LOCK);
  }

  /** Whether it may share rows, as the check of a foreign key or FOR KEY SHARE does. */
  public boolean sharesRows() {
    return locksRows()
        || footprint.effects.setsConstraints()
        || footprint.effects.accesses.stream().anyMatch(it -> it.mode() == Effects.Mode.SHARE);
  }

  /** The table that it makes, if it is a CREATE TEMPORARY TABLE with an unqualified name. */
  public Optional<String> temporaryTable() {
    Tokens sql = footprint.effects.command;
    int table = sql.find(0, Set.of("table"));
    int name = table + (sql.is(table + 1, "if", "not", "exists") ? 4 : 1);
    return sql.is(0, "create")
            && TemporaryObjects.areMadeBy(sql.slice(0, Math.min(table, 3)))
            && table <= 3
            && !sql.is(name + 1, ".")
        ? Optional.of(sql.name(name))
        : Optional.empty();
  }

  /** Whether it may make a temporary object that {@link #temporaryTable} does not name. */
  public boolean makesUnnamedTemporary() {
    Tokens sql = footprint.effects.command;
    if (footprint.effects.code.leavesTemporary) {
      return true;
    } else if (sql.is(0, "create")) {
      Tokens head = sql.slice(0, sql.find(0, AFTER_A_NAME));
      return temporaryTable().isEmpty() && isTemporary(head);
    }
    return sql.has("into")
        && IntStream.range(1, sql.size())
            .filter(i -> sql.is(i, "into") && !sql.is(i - 1, "insert") && !sql.is(i - 1, "merge"))
            .filter(i -> !sql.is(i + 2, "from"))
            .anyMatch(i -> isTemporary(sql.slice(i, Math.min(sql.size(), i + 3))));
  }

  private static boolean isTemporary(Tokens target) {
    return TemporaryObjects.areMadeBy(target) || target.has("pg_temp", ".");
  }

  /** Whether it is a definition whose outcome may depend on where a sequence stands. */
  public boolean definesSequence() {
    Tokens sql = footprint.effects.command;
    return footprint.effects.verb == Verb.SCHEMA
        && footprint.effects.generation.peeksAtSequences
        && (sql.hasAny(OF_POSITIONS) || (sql.is(0, "alter") && sql.hasAny(OF_BOUNDS)));
  }

  /** Whether it calls a routine in another language that may do more than make a value. */
  public boolean runsForeignCode() {
    return footprint.effects.code.routines.stream()
        .anyMatch(
            it ->
                it.volatility().equals("v")
                    && !it.isReadable()
                    && !Builtins.makesValues(it.name()));
  }

  public boolean onlyUsesLargeObjects() {
    Effects effects = footprint.effects;
    return effects.largeObjects.reads && effects.accesses.isEmpty() && !effects.code.opaque;
  }

  public boolean writesLargeObjects() {
    return footprint.effects.largeObjects.writes;
  }

  /** Whether it defines or drops a routine that only its session sees. */
  public boolean changesTemporaryRoutine() {
    Tokens sql = footprint.effects.command;
    return TemporaryVersions.isOne(sql) || TemporaryRoutine.areDroppedBy(sql);
  }

  /** The sequences whose {@code currval} it may set. An empty name may be any. */
  public Set<String> drawsFrom() {
    if (footprint.values.drewKnown.isEmpty()) {
      return Set.of();
    }
    var sequences = new HashSet<>(footprint.values.drewKnown.keySet());
    sequences.add(Generation.LAST);
    return sequences;
  }

  /** Those whose {@code currval} it asks for. */
  public Set<String> asksFor() {
    Effects effects = footprint.effects;
    if (effects.generation.asksAfterDrawing.isEmpty()) {
      return effects.generation.asksBeforeDrawing;
    }
    var sequences = new HashSet<>(effects.generation.asksBeforeDrawing);
    sequences.addAll(effects.generation.asksAfterDrawing);
    return sequences;
  }
}
