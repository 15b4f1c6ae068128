package reprise.run;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;

/**
 * Something in a capture that a change may reach, and that a run could not test. The run is
 * inconclusive until the user accepts it by its name.
 *
 * @param what names the part and the change, and holds no value. Users keep its hash in files, so
 *     its wording must never change.
 * @param statement the undecidable one that counts as accepted only together with this, or null
 */
public record UntestedPart(String what, @Nullable StatementName statement) {
  static final String PREFIX = "untested-";
  static final Codec<UntestedPart> CODEC = Codec.json(UntestedPart.class);

  public static UntestedPart of(String part, String change) {
    return new UntestedPart(part + ", where " + change, null);
  }

  /** {@code how} follows the statement's name. */
  public static UntestedPart of(StatementName statement, String how, String change) {
    return new UntestedPart(of("the statement " + statement + " " + how, change).what, statement);
  }

  public String name() {
    return PREFIX + StatementName.ofText(what).digits();
  }

  public boolean isIn(Set<StatementName> accepted) {
    return accepted.contains(StatementName.ofText(what));
  }
}
