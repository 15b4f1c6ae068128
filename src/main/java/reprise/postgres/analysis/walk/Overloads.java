package reprise.postgres.analysis.walk;

import java.util.List;
import reprise.postgres.analysis.catalog.Signatures.Signature;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;

/** What follows from the signatures that a call or an operator may have. */
record Overloads(List<Signature> candidates, List<Term> arguments) {
  private static final long INTEGER = 23;
  private static final long TEXT = 25;

  static Overloads of(Schema schema, String name, List<Term> arguments) {
    return new Overloads(schema.signatures.of(name, arguments.size()), arguments);
  }

  /** The type that a cast gives. One to a domain has its base type's traits. */
  static ValueType ofCast(Schema schema, Expr.Cast cast, ValueType from) {
    var target = of(schema, "::" + cast.type(), List.of());
    ValueType type = target.held(target.result(from.as(cast)));
    if (!target.candidates.isEmpty()) {
      type = type.with(target.scale(Scale.ofCast(ValueType.NUMERIC, "", from)));
    }
    return target.mayGiveLooseValues() && !from.isInteger() ? type.with(Trait.LOOSE) : type;
  }

  boolean giveOnlyFloats() {
    return !candidates.isEmpty() && candidates.stream().allMatch(Signature::givesFloat);
  }

  /** Adds to what is known of its result's type whether that may be a float. */
  ValueType result(ValueType type) {
    if (type.is(Trait.FLOAT) || candidates.stream().noneMatch(Signature::givesFloat)) {
      return type;
    }
    List<Signature> others = candidates.stream().filter(it -> !it.givesFloat()).toList();
    if (others.stream().noneMatch(Overloads::isEveryday)) {
      // Only a numeric argument keeps the server from a float, which it prefers.
      return others.stream().anyMatch(it -> !it.own() && fits(it)) ? type : type.with(Trait.FLOAT);
    }
    if (candidates.stream().noneMatch(it -> it.givesFloat() && fits(it))) {
      return type;
    }
    return type.with(others.stream().anyMatch(this::fits) ? Trait.UNTYPED : Trait.FLOAT);
  }

  /** Adds to that whether its result may have floats in it. */
  ValueType held(ValueType type) {
    List<Signature> holding =
        candidates.stream().filter(it -> it.holdsFloats() && !it.givesFloat()).toList();
    if (holding.stream().noneMatch(Signature::own) && holding.size() < candidates.size()) {
      return type;
    }
    return holding.stream()
        .map(it -> ValueType.of(it.result()).is(Trait.FLOAT) ? Trait.FLOAT : Trait.FLOAT_FIELDS)
        .reduce(type, ValueType::with, ValueType::or);
  }

  /** That of the result of the database's own, which is {@code computed} if no type fixes it. */
  Scale scale(Scale computed) {
    return Scale.either(
        candidates.stream().filter(Signature::own).map(it -> scale(it, computed)).toList());
  }

  private static Scale scale(Signature it, Scale computed) {
    Integer fixed = it.scale();
    ValueType result = ValueType.of(it.result());
    if (it.result() == ValueType.NUMERIC) {
      return fixed == null ? computed.asDecimal() : Scale.of(fixed);
    }
    return result.isInteger() || result.isText()
        ? Scale.WHOLE
        : Scale.from(List.of(computed, Scale.UNKNOWN));
  }

  /** Whether one of the database's own may give values that are equal and look different. */
  boolean mayGiveLooseValues() {
    return candidates.stream()
        .anyMatch(
            it -> it.own() && (!it.deterministic() || ValueType.of(it.result()).is(Trait.LOOSE)));
  }

  /** Whether one of the database's own takes these arguments, where a built-in has its name too. */
  boolean mayMeanOwn() {
    return candidates.stream().anyMatch(it -> it.own() && fits(it));
  }

  /**
   * As the built-in {@code +} and {@code length} are, which arguments of unknown types will mean.
   */
  private static boolean isEveryday(Signature it) {
    return (!it.own() || it.name().matches("\\W+"))
        && (it.parameters().contains(INTEGER) || it.parameters().contains(TEXT));
  }

  /** Whether all known types are its parameters', and not only an integer is known. */
  private boolean fits(Signature it) {
    boolean shown = false;
    for (int i = 0; i < Math.min(arguments.size(), it.parameters().size()); i++) {
      ValueType type = arguments.get(i).type();
      long parameter = it.parameters().get(i);
      if (type.oid() == parameter || (type.isText() && parameter == TEXT)) {
        shown |= !type.isInteger();
      } else if (type.oid() != 0 && !(type.isInteger() && parameter == ValueType.NUMERIC)) {
        return false;
      }
    }
    return shown;
  }
}
