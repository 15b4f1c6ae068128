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

  /** Its result may have the name of its temporary schema, with the number of its slot. */
  public boolean mayNameTemporarySchema;

  /** It lists the schemas of its search path, which may have that one. */
  public boolean listsSchemas;

  /** It exports its snapshot, which the server refuses under a savepoint. */
  public boolean exportsSnapshot;

  /** It puts a setting's name together, from parts that its text does not show. */
  public boolean joinsSettingName;
}
