package reprise.postgres.order.model;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.directions.ReportedParameters;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.NamedRoles;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.describe.Usage;

/** Measures one session's {@link Usage} from its records. */
public final class UsageMeter {
  private static final String COMMIT_MODE = "synchronous_commit";

  private long lastEnd;

  /** When its open transaction began, or 0. */
  private long began;

  private long idle;
  private long idleInTransaction;
  private long transaction;
  private boolean serializable;
  private boolean setsCommitMode;

  private final Set<String> roles = new HashSet<>(0);

  public void noteSettings(Effects effects, Exchange call) {
    for (SettingChange change : effects.settingChanges()) {
      setsCommitMode |= change.name(CallArguments.of(call)).filter(COMMIT_MODE::equals).isPresent();
    }
    if (effects.changesSession()
        || effects.readsSession()
        || (effects.verb() != Verb.QUERY && effects.verb() != Verb.DATA)
        || effects.command().is(0, "do")) {
      NamedRoles.in(effects.command(), it -> CallArguments.valueOf(it, call).orElse(""))
          .forEach(roles::add);
    }
  }

  public void follow(Exchange record) {
    if (record.start == Long.MAX_VALUE) {
      return;
    }
    long pause = lastEnd == 0 ? 0 : record.start - lastEnd;
    if (began == 0) {
      idle = Math.max(idle, pause);
      began = record.start;
    } else {
      idleInTransaction = Math.max(idleInTransaction, pause);
    }
    lastEnd = Math.max(record.start, record.end);
    transaction = Math.max(transaction, lastEnd - began);
    began = record.isAmidTransaction() ? began : 0;
    serializable |= record.is(Exchange.Flag.SERIALIZABLE);
  }

  public Usage usage(SessionState state) {
    for (String name : List.of("role", "session_authorization")) {
      Stream.of(state.askedFor(), state.settings())
          .map(it -> it.get(name))
          .filter(Objects::nonNull)
          .forEach(roles::add);
    }
    return new Usage(
        idle / 1000,
        idleInTransaction / 1000,
        transaction / 1000,
        serializable ? 1 : 0,
        ReportedParameters.leftToDefaults(state),
        roles,
        setsCommitMode
            || state.askedFor().containsKey(COMMIT_MODE)
            || state.settings().containsKey(COMMIT_MODE));
  }
}
