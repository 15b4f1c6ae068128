package reprise.replay.coordinator;

import java.util.List;
import reprise.run.Finding;

/** Hears how a try at a slice goes, on its coordinator's loop. */
public interface SliceListener {
  SliceListener NONE = new SliceListener() {};

  /** Every request up to this position has been judged. */
  default void reached(long position) {}

  /** They have been saved. */
  default void found(List<Finding> mismatches) {}
}
