package reprise.postgres.analysis.effects;

import java.util.List;
import reprise.postgres.sql.text.SettingChange;

/** What a statement reads or changes of its session's state. */
public final class SessionUse {
  public boolean changes;

  /** Those in its own text. */
  public List<SettingChange> settingChanges = List.of();

  public boolean readsSettings;

  public boolean readsUser;

  /** It exports its snapshot, which the server refuses under a savepoint. */
  public boolean exportsSnapshot;

  /** It puts a setting's name together, from parts that its text does not show. */
  public boolean joinsSettingName;
}
