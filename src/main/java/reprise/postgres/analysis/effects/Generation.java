package reprise.postgres.analysis.effects;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.tables.Table;

/** The values that a statement has the database make up, and its other uses of sequences. */
public final class Generation {
  /** Stands for the sequence that was drawn from last. */
  public static final String LAST = "#last";

  public final Set<Effects.Generated> values = new LinkedHashSet<>();

  /** The columns with such values that it may fill by itself. */
  public final Set<Effects.Generated> given = new HashSet<>(0);

  /** The sequences whose current values it asks for. An empty name may be any. */
  public final Set<String> asksBeforeDrawing = new HashSet<>(0);

  public final Set<String> asksAfterDrawing = new HashSet<>(0);

  /** The names of the relations that it inserts into. */
  public final Set<String> targets = new HashSet<>(0);

  /** The tables that it inserts into from code, amid a statement's own insert there. */
  public final Set<Table> interleaved = new HashSet<>(0);

  /** It may read or set a sequence without drawing from it. */
  public boolean peeksAtSequences;

  /** It makes up values for rows in an order that its row count says nothing about. */
  public boolean unordered;

  /** It draws values in code that catches errors. A replay hands an undone one out again. */
  public boolean mayUndoDraws;

  /** It uses a value that is not recorded, and is neither a time nor a new identifier. */
  public boolean erratic;

  /** It gives an identity a value that the server ignores or refuses, and its stand-in takes. */
  public boolean defiesIdentity;

  /** The columns, and the code, that draw from the same sequence as this one. */
  public List<Effects.Generated> drawers(Effects.Generated value) {
    return values.stream().filter(it -> it.sequence().equals(value.sequence())).toList();
  }
}
