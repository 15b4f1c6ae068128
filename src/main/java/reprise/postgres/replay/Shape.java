package reprise.postgres.replay;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.postgres.text.PreparedTexts;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Template;

/** A captured statement as replay sends it. */
final class Shape {
  final boolean inline;

  /** Gives the text to send for an execution's arguments. */
  final Function<List<byte @Nullable []>, String> text;

  final boolean copiesIn;
  final boolean resetsUser;

  /** Whether it is a command such as VACUUM, which changes no row. */
  final boolean maintains;

  /** Whether it may change a setting otherwise than by a SET that the capture leaves out. */
  final boolean setsByName;

  /** Whether what the session sends next depends on its answer. */
  final boolean needsAnswer;

  final Sampling sampling = new Sampling();

  private final boolean prepares;
  private final boolean executes;

  Shape(Statement captured) {
    Tokens sql = Tokens.of(captured.text());
    String rewritten = Repeatable.rewrite(captured.text());
    inline = captured.inline();
    text = inline ? Template.splicer(rewritten) : _ -> rewritten;
    copiesIn = sql.is(0, "copy") && sql.has("from", "stdin");
    resetsUser = SessionSetup.resetsUser(sql);
    setsByName = sql.has("set_config") || sql.is(0, "do") || sql.has("statement_timeout");
    maintains = Verb.of(sql) == Verb.MAINTENANCE;
    needsAnswer =
        maintains || copiesIn || resetsUser || sql.isAny(0, Set.of("deallocate", "discard"));
    prepares = sql.is(0, "prepare");
    executes = sql.is(0, "execute");
  }

  /** Takes each of a session's statements in turn, and gives an EXECUTE with what it runs. */
  String meaning(Statement captured, PreparedTexts session) {
    if (prepares) {
      session.note(captured.text());
    }
    return executes ? session.expand(captured.text()) : captured.text();
  }
}
