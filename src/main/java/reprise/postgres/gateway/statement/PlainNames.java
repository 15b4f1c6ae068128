package reprise.postgres.gateway.statement;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import reprise.postgres.sql.text.Tokens;

/**
 * The tables and functions that ran no user's code at a capture's start, and are not known to have
 * changed since. A gateway's workers share it.
 */
public final class PlainNames {
  private static final Set<String> ROUTINES = Tokens.words("function aggregate routine");

  /** A look at the catalog takes the server about a hundredth of this. */
  private static final long CHECK_NANOS = Duration.ofMillis(10).toNanos();

  private final Set<String> trusted = ConcurrentHashMap.newKeySet();
  private final AtomicLong checked = new AtomicLong();

  public PlainNames(Set<String> tables) {
    trusted.addAll(tables);
    trusted.addAll(PlainQuery.FUNCTIONS);
  }

  public boolean cover(PlainQuery query) {
    return trusted.containsAll(query.names());
  }

  /**
   * Whether the caller should ask the server for {@link
   * reprise.postgres.gateway.probe.ProbeQuery#OVERLOADED}.
   */
  public boolean claimsCheck(long nanos) {
    long last = checked.get();
    return Math.abs(nanos - last) >= CHECK_NANOS && checked.compareAndSet(last, nanos);
  }

  /** Words such as IN and BETWEEN stand for operators too, so any query may use one. */
  public void distrustOverloaded(List<String> names) {
    names.forEach(trusted::remove);
    if (names.stream().anyMatch(it -> PlainQuery.OPERATORS.contains(it) || it.contains("~"))) {
      distrustAll();
    }
  }

  public void distrustAll() {
    trusted.clear();
  }

  /** Gives up every table that the statement names, and every function that it may define. */
  public void distrust(Tokens sql) {
    boolean defines = sql.hasAny(ROUTINES);
    for (int i = 0; i < sql.size(); i++) {
      if (defines || !PlainQuery.FUNCTIONS.contains(sql.name(i))) {
        trusted.remove(sql.name(i));
      }
    }
  }
}
