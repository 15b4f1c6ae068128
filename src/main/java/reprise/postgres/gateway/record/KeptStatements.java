package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.BitSet;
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

  /** By text, the {@link ParsedStatement#twin} of each named one. */
  private final Map<String, BitSet> twins = new HashMap<>(0);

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
    if (statement.named) {
      BitSet taken = twins.computeIfAbsent(statement.sql.text(), _ -> new BitSet(1));
      statement.twin = taken.nextClearBit(0);
      taken.set(statement.twin);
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
      twins.computeIfPresent(
          statement.sql.text(),
          (_, taken) -> {
            taken.clear(statement.twin);
            return taken.isEmpty() ? null : taken;
          });
    }
    statement.release();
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
