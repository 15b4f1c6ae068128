package reprise.host;

/** Work that is done once: when this is closed, or else when the process exits. */
public final class Cleanup implements AutoCloseable {
  private final Runnable work;
  private boolean done;

  public Cleanup(Runnable work) {
    this.work = work;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  @Override
  public synchronized void close() {
    if (!done) {
      done = true;
      work.run();
    }
  }
}
