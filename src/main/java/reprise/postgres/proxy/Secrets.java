package reprise.postgres.proxy;

import java.util.HashSet;
import java.util.Set;
import reprise.model.Outcome;
import reprise.postgres.text.Credentials;

/** Tells which of a session's statements may hold a password, if only as arguments of EXECUTE. */
final class Secrets {
  private final Shapes shapes;
  private final SessionMemory memory;

  /** A name outlasts its statement, since an EXECUTE that fails has its arguments all the same. */
  private final Set<String> names = new HashSet<>();

  Secrets(Shapes shapes, SessionMemory memory) {
    this.shapes = shapes;
    this.memory = memory;
  }

  /** Takes a PREPARE from before the capture, and returns what may be recorded of it. */
  String earlier(String prepare) {
    Shapes.Shape shape = shapes.of(prepare);
    if (!shape.secret()) {
      return prepare;
    }
    names.add(shape.tokens().name(1));
    return Credentials.withoutStrings(shape.tokens());
  }

  /** Takes each statement as it ends. Returns whether it may hold a password. */
  boolean follow(Shapes.Shape shape, Outcome outcome) {
    if (shape.tokens().is(0, "prepare")) {
      if (shape.secret()) {
        names.add(shape.tokens().name(1));
      } else if (!outcome.failed()) {
        names.remove(shape.tokens().name(1));
      }
    }
    if (shape.secret() || shape.executes().isEmpty()) {
      return shape.secret();
    }
    Prepared parsed = memory.statement(shape.executes());
    return parsed == null
        ? names.contains(shape.executes())
        : shapes.of(parsed.shapeText()).secret();
  }
}
