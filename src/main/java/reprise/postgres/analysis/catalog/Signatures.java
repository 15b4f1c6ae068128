package reprise.postgres.analysis.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions and operators that a name may mean, as far as their types matter. */
public final class Signatures {
  /** The OIDs of real and double precision. */
  public static final Set<Long> FLOATS = Set.of(700L, 701L);

  /**
   * A function or an operator, or under {@code ::type} a cast to one of the database's own types. A
   * domain counts as its base type.
   *
   * @param optional how many of the last parameters have defaults
   * @param own false for a built-in one
   * @param deterministic as in {@link Catalog.Column}, for its result. So are the next two.
   */
  public record Signature(
      String name,
      List<Long> parameters,
      int optional,
      boolean variadic,
      long result,
      boolean own,
      boolean deterministic,
      @Nullable Integer scale,
      Boolean holdsFloats) {
    public Signature {
      holdsFloats = Objects.requireNonNullElse(holdsFloats, false);
    }

    public boolean givesFloat() {
      return FLOATS.contains(result);
    }

    private boolean takes(int arguments) {
      return arguments >= parameters.size() - optional
          && (variadic || arguments <= parameters.size());
    }
  }

  private final Map<String, List<Signature>> byName;
  private final Set<String> stableBuiltins;

  public Signatures(Catalog catalog) {
    byName = catalog.signatures().stream().collect(Collectors.groupingBy(Signature::name));
    stableBuiltins = Set.copyOf(catalog.stableBuiltins());
  }

  /**
   * All that take so many arguments, if any of that name may give floats, a value that is not
   * deterministic, or a row or a {@code numeric} of the database's own, or if the name is both a
   * built-in's and one of the database's own.
   */
  public List<Signature> of(String name, int arguments) {
    List<Signature> all = byName.get(name);
    return all == null ? List.of() : all.stream().filter(it -> it.takes(arguments)).toList();
  }

  /** Whether a built-in of that name may depend on more than its arguments, but is not volatile. */
  public boolean isStableBuiltin(String name) {
    return stableBuiltins.contains(name);
  }
}
