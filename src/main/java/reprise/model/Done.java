package reprise.model;

/** The result of work that has none. Unlike {@link Void}, it is never null. */
public enum Done {
  DONE
}
