package reprise.runtime;

/** Where a service listens. */
public record Address(String host, int port) {
  public static final int LAST_PORT = 65_535;

  /** True for the usual names of loopback, which every machine takes the same way. */
  public boolean isLoopback() {
    return host.equals("127.0.0.1") || host.equals("::1") || host.equals("localhost");
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
