package reprise.postgres.directions;

import java.util.List;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.ResultColumns;

/** A statement's columns and parameters, as production had them. */
public final class DescribedTypes {
  /** Production's {@link ResultColumns#hashOfNames}. */
  public int columnNames = ResultColumns.UNKNOWN;

  /** Production's {@link ResultColumns#modifiers}. */
  public List<Integer> modifiers = List.of();

  /** The types of its parameters, if production described them to its client. */
  public List<Integer> parameters = List.of();

  /** As {@link Exchange#keptParameters}. */
  public List<Integer> keptParameters = List.of();

  /** As {@link Exchange#versionColumns}. */
  public List<Integer> versionColumns = List.of();

  /** As {@link Exchange#twin}. */
  public int twin;
}
