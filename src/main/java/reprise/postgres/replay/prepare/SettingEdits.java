package reprise.postgres.replay.prepare;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/** The traces that a change of a setting or a membership leaves, even if it was undone. */
final class SettingEdits {
  static final String KIND = "edit";

  private static final String CONFIGURATION = "the server's configuration";
  private static final String FILES = "files";

  /** The version of each catalog row that holds defaults for this database, or a membership. */
  private static final String ROWS =
      """
      SELECT format('the defaults of %s %s', coalesce(nullif(setrole, 0)::regrole::text, 'all roles'),
        CASE setdatabase WHEN 0 THEN 'on the server' ELSE 'in the database' END), s.xmin::text
      FROM pg_db_role_setting s LEFT JOIN pg_database d ON d.oid = setdatabase
      WHERE setdatabase = 0 OR datname = current_database()
      UNION ALL
      SELECT format('the membership of %s in %s', member::regrole, roleid::regrole), min(xmin::text)
      FROM pg_auth_members GROUP BY 1
      """;

  /** A start reads the configuration too, but no session outlasts that. */
  private static final String RELOADED =
      """
      SELECT extract(epoch FROM pg_conf_load_time()) WHERE pg_conf_load_time() > pg_postmaster_start_time()
      """;

  private static final String WRITTEN =
      """
      SELECT string_agg(file || extract(epoch FROM (pg_stat_file(file, true)).change)::text, ' ' ORDER BY file)
      FROM (SELECT sourcefile FROM pg_file_settings UNION SELECT current_setting('config_file')
        UNION SELECT current_setting('data_directory') || '/postgresql.auto.conf') AS files (file)
      """;

  private SettingEdits() {}

  /** To be kept as a run begins. */
  static RestoredCode marks(Database database) {
    var marks = new ArrayList<Definition>();
    database.pairs(ROWS).forEach((id, xmin) -> marks.add(new Definition(KIND, id, "", xmin)));
    String reloaded = String.join("", database.column(RELOADED));
    marks.add(new Definition(KIND, CONFIGURATION, "", reloaded));
    if (database.isSuperuser()) {
      marks.add(new Definition(KIND, FILES, "", database.text(WRITTEN)));
    }
    return new RestoredCode(marks);
  }

  /** The first that has been edited since those marks, in words. */
  static Optional<String> since(RestoredCode kept, Database database) {
    RestoredCode before = kept.only(KIND);
    List<String> edited = before.without(marks(database)).stream().map(Definition::id).toList();
    // A reload changes nothing if the files are as they were, which only a superuser can tell.
    boolean written =
        edited.contains(FILES) || before.all().stream().noneMatch(it -> it.id().equals(FILES));
    boolean reloaded = !database.rows(RELOADED).isEmpty();
    return edited.stream()
        .filter(it -> !it.equals(FILES) && (!it.equals(CONFIGURATION) || (reloaded && written)))
        .findFirst();
  }
}
