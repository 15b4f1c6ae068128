package reprise.runtime;

import java.util.List;

/**
 * Which history a disk is of. A group of three nodes draws a random mark now and then, and all
 * three note it before any disk carries it. So of two disks of one history, at least one knows the
 * other's mark, however old either is. See journal/disks-of-another-history.md.
 *
 * @param mark the last that the disk carries, or 0 if it has none
 */
public record Lineage(long mark, List<Long> known) {
  public boolean knows(Lineage other) {
    return other.mark == 0 || known.contains(other.mark);
  }

  public boolean sharesHistoryWith(Lineage other) {
    return knows(other) || other.knows(this);
  }
}
