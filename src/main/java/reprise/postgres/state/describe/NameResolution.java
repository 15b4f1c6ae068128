package reprise.postgres.state.describe;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import reprise.postgres.connection.Database;

/** What makes a definition's text mean the same functions and operators when it is run again. */
public record NameResolution(HiddenOperators operators, Overloads overloads) {
  public static NameResolution of(Database database) {
    return new NameResolution(HiddenOperators.of(database), Overloads.of(database));
  }

  /** For a command that runs code, which may need any overload under its own name. */
  public NameResolution hidingNothing() {
    return new NameResolution(operators, Overloads.NONE);
  }

  /** The OIDs of those that may need any command. */
  public Set<Long> definitions() {
    var all = new TreeSet<>(operators.schemas().keySet());
    all.addAll(overloads.rivals().keySet());
    return all;
  }

  /** The commands that must come before an object's definition, in its transaction. */
  public List<String> before(long oid) {
    var commands = new ArrayList<>(overloads.hiding(oid));
    operators.pathOf(oid).ifPresent(it -> commands.add("SET search_path = " + it));
    return commands;
  }

  /** Those that undo {@link #before}. */
  public List<String> after(long oid) {
    var commands = new ArrayList<String>();
    operators.pathOf(oid).ifPresent(_ -> commands.add("SET search_path = pg_catalog"));
    commands.addAll(overloads.showing(oid));
    return commands;
  }

  /** All that define an object again, in one of Reprise's own sessions. */
  public List<String> defining(long oid, String definition) {
    var commands = new ArrayList<>(before(oid));
    commands.add(definition);
    commands.addAll(after(oid));
    return commands;
  }
}
