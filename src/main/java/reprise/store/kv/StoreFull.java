package reprise.store.kv;

import reprise.model.Failure;

/** The errors of work for whose rows a store node has no room. */
public final class StoreFull {
  private static final String MESSAGE = "the store is full: a node's rows take half its heap";

  private StoreFull() {}

  /** The commit has had no effect, and never will. */
  public static Failure ofCommit() {
    return new Failure(
        Failure.Kind.BAD_INPUT,
        Failure.Code.STORE_FULL,
        MESSAGE + ". Delete rows, or raise the store nodes' heap_mib");
  }

  public static Failure ofReplay() {
    return new Failure(
        Failure.Kind.REFUSED,
        Failure.Code.STORE_FULL,
        MESSAGE + ". Raise the test store nodes' heap_mib");
  }

  public static boolean is(Throwable error) {
    return Failure.codeOf(error) == Failure.Code.STORE_FULL;
  }
}
