package reprise.postgres.analysis.effects;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.text.NewLargeObject;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** What a statement may do to large objects. */
public final class LargeObjectUse {
  public static final Set<String> BY_OID = Tokens.words("lo_open lo_get lo_put lo_unlink");

  public static final Set<String> BY_DESCRIPTOR =
      Tokens.words(
          "lo_close loread lowrite lo_lseek lo_lseek64 lo_tell lo_tell64 lo_truncate"
              + " lo_truncate64");

  private static final Set<String> WRITING =
      Tokens.words("lo_put lo_unlink lowrite lo_truncate lo_truncate64");

  public boolean reads;
  public boolean writes;
  public boolean showsContents;
  public boolean hasDescriptors;
  public int makingCalls;
  private int calls;

  public MadeObjects made = MadeObjects.UNSEEN;

  /** Takes the client's own statement, once all of it has been followed. */
  public void place(@Nullable Command own, Verb verb) {
    if (makingCalls > 0 && own != null && verb != Verb.COPY) {
      made = MadeObjects.of(own);
    }
  }

  /** Takes a call of a built-in function, and tells whether that is one on large objects. */
  public boolean call(String name) {
    boolean makes = NewLargeObject.FUNCTIONS.contains(name);
    if (!makes && !BY_OID.contains(name) && !BY_DESCRIPTOR.contains(name)) {
      return false;
    }
    reads = true;
    calls++;
    makingCalls += makes ? 1 : 0;
    writes |= makes || WRITING.contains(name);
    showsContents |= !makes && !WRITING.contains(name);
    hasDescriptors |= name.equals("lo_open") || BY_DESCRIPTOR.contains(name);
    return true;
  }

  public void include(LargeObjectUse other) {
    reads |= other.reads;
    writes |= other.writes;
    showsContents |= other.showsContents;
    hasDescriptors |= other.hasDescriptors;
    makingCalls += other.makingCalls;
    calls += other.calls;
  }

  public boolean onlyMakesOne() {
    return calls == 1 && makingCalls == 1;
  }

  public boolean hasEffect() {
    return writes || hasDescriptors;
  }
}
