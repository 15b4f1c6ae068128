package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StatementPool;
import reprise.postgres.sql.text.Tokens;

/** A session's statements that the server has parsed, as far as the gateway has room for them. */
final class KeptStatements {
  /** Most unnamed statements run once, and a session has only one. */
  private static final int UNPOOLED_CHARS = 16 << 10;

  private final StatementPool pool;
  private final Map<String, ParsedStatement> byName = new HashMap<>();

  /** Those that came while the pool was full. */
  private final List<String> excess = new ArrayList<>(0);

  /** By its text, the named one that a replay has prepared last. */
  private final Map<String, ParsedStatement> lastRun = new HashMap<>(0);

  private boolean incomplete;

  KeptStatements(StatementPool pool) {
    this.pool = pool;
  }

  @Nullable ParsedStatement get(String name) {
    return byName.get(name);
  }

  void put(String name, ParsedStatement statement) {
    ParsedStatement replaced = byName.put(name, statement);
    if (replaced != null) {
      release(replaced);
    }
    if (statement.named || statement.sql.text().length() > UNPOOLED_CHARS) {
      statement.keepIn(pool);
      if (pool.isOverfull()) {
        excess.add(name);
      }
    }
  }

  void remove(String name) {
    ParsedStatement removed = byName.remove(name);
    if (removed != null) {
      release(removed);
    }
  }

  /** SQL cuts a long name, as the server does, and a client may have given the whole one. */
  void removeAsSqlNames(String name) {
    if (name.length() < Tokens.MAX_NAME) {
      remove(name);
    } else {
      List.copyOf(byName.keySet()).stream().filter(it -> it.startsWith(name)).forEach(this::remove);
    }
  }

  private void release(ParsedStatement statement) {
    if (statement.named) {
      lastRun.remove(statement.sql.text(), statement);
    }
    statement.release();
  }

  /** Notes a run of a named one. Returns whether it was also the last of its text to run. */
  boolean runsAgain(ParsedStatement statement, boolean succeeded) {
    String text = statement.sql.text();
    ParsedStatement last = lastRun.get(text);
    // A replay may leave a failed one out, and so keep the other's.
    if (last != statement && statement.isKept() && (succeeded || last == null)) {
      lastRun.put(text, statement);
    } else if (last != statement) {
      lastRun.remove(text);
    }
    return last == statement;
  }

  void removeNamed() {
    List.copyOf(byName.keySet()).stream().filter(name -> !name.isEmpty()).forEach(this::remove);
  }

  void forEach(BiConsumer<String, ParsedStatement> action) {
    byName.forEach(action);
  }

  List<ParsedStatement> named() {
    return byName.values().stream().filter(it -> it.named).toList();
  }

  /** The server may still have a statement of this name. */
  void forget(String name) {
    remove(name);
    incomplete = true;
  }

  /** Forgets those for which there is no room. */
  void trim() {
    while (!excess.isEmpty()) {
      String name = excess.removeLast();
      if (pool.isOverfull() && byName.containsKey(name)) {
        forget(name);
      }
    }
  }

  boolean isIncomplete() {
    return incomplete;
  }
}
