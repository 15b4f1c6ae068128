package reprise.postgres.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.postgres.raw.Exposure;
import reprise.postgres.text.Credentials;
import reprise.postgres.text.Spliced;
import reprise.postgres.text.Tokens;

/**
 * Tells which of a session's statements may hold a password, if only as arguments of EXECUTE, and
 * keeps those of the server out of results.
 */
final class Secrets {
  private static final Set<String> RUN_EARLIER_CODE = Tokens.words("execute fetch");
  private static final Set<String> DEFINED = Tokens.words("view function procedure");

  private final Shapes shapes;
  private final Map<String, Exposure> exposing;
  private final SessionMemory memory;

  /** A name outlasts its statement, since an EXECUTE that fails has its arguments all the same. */
  private final Set<String> names = new HashSet<>();

  /** The worst of the session so far, which a cursor or a prepared statement may still have. */
  private Exposure lingering = Exposure.NONE;

  Secrets(Shapes shapes, Map<String, Exposure> exposing, SessionMemory memory) {
    this.shapes = shapes;
    this.exposing = exposing;
    this.memory = memory;
  }

  /** Takes a PREPARE from before the capture, and returns what may be recorded of it. */
  String earlier(String prepare) {
    Shapes.Shape shape = shapes.of(prepare);
    lingering = lingering.or(exposure(shape));
    if (!shape.secret()) {
      return prepare;
    }
    names.add(shape.tokens().name(1));
    return Credentials.withoutStrings(shape.tokens());
  }

  /** Takes each statement as it ends. Returns whether it may hold a password. */
  boolean follow(Shapes.Shape shape, List<byte @Nullable []> arguments, Outcome outcome) {
    if (reach(shape).mayCompute() && Spliced.of(shape.tokens(), arguments).givesPassword()) {
      return true;
    }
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

  /** Takes each statement as it ends. Returns what may be recorded of its outcome. */
  Outcome censor(Shapes.Shape shape, List<byte @Nullable []> arguments, Outcome outcome) {
    Tokens sql = shape.tokens();
    Exposure exposure = exposure(shape);
    if (reach(shape).mayCompute()) {
      exposure = exposure.or(Exposure.of(Spliced.of(sql, arguments).text()));
    }
    lingering = lingering.or(exposure);
    if (exposure != Exposure.NONE && sql.is(0, "create") && !outcome.failed()) {
      int kind = sql.find(0, DEFINED);
      if (sql.isAny(kind, DEFINED)) {
        exposing.merge(sql.name(kind + (sql.is(kind + 2, ".") ? 3 : 1)), exposure, Exposure::or);
      }
    }
    return exposure.or(reach(shape)).censor(outcome);
  }

  private Exposure reach(Shapes.Shape shape) {
    return shape.tokens().isAny(0, RUN_EARLIER_CODE) ? lingering : exposure(shape);
  }

  private Exposure exposure(Shapes.Shape shape) {
    Exposure worst = shape.exposure();
    for (int i = 0; !exposing.isEmpty() && i < shape.tokens().size(); i++) {
      worst = worst.or(exposing.getOrDefault(shape.tokens().name(i), Exposure.NONE));
    }
    return worst;
  }
}
