package reprise.model;

/** An object with {@code transient} fields, which a checkpoint leaves out. */
public interface Reloadable {
  /** Sets those fields. All objects of the checkpoint have their other fields by then. */
  void reloaded();
}
