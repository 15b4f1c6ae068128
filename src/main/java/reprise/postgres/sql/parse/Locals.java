package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How the steps of a PL/pgSQL block set its variables, beyond which ones they set. */
public final class Locals {
  /** What a step's targets get from its rows. */
  public enum Binding {
    /** The one value, as by {@code :=}. */
    VALUE,
    /** A row's columns, as by INTO. */
    COLUMNS,
    /** The elements of an array, as by FOREACH. */
    ELEMENTS,
    /** Nothing, since it only declares an alias. */
    NONE
  }

  /** A loop over integers, and the indexes of the steps that give its two ends. */
  public record Counter(String name, int first, int last) {}

  /**
   * A loop over a query's rows, whose rounds share no variables but sums.
   *
   * @param end the index of the first step behind it
   * @param sums the steps that add to one, each with the digits that it keeps behind its point
   * @param mustFind the steps that are followed by an error if they come to no row
   * @param countsRows whether it asks if a step has come to a row
   */
  public record Loop(
      int end, Map<Integer, Integer> sums, Set<Integer> mustFind, boolean countsRows) {}

  /** By the index of the query's step. */
  public final Map<Integer, Loop> independentLoops = new HashMap<>(0);

  /** By the index of a step. The targets of any other step may get any value. */
  public final Map<Integer, Binding> bindings = new HashMap<>(0);

  /** By the index of a CALL, all its names. It may return a value even in one that is cast. */
  public final Map<Integer, Set<String>> passed = new HashMap<>(0);

  public final List<Counter> counters = new ArrayList<>(0);

  /** Pairs of names that may mean one variable. */
  public final List<List<String>> aliases = new ArrayList<>(0);

  public final List<String> labels = new ArrayList<>(0);

  /** The variables that get values with no step, as a cursor's parameters do. */
  public final Set<String> setUnseen = new HashSet<>(0);

  Locals() {}
}
