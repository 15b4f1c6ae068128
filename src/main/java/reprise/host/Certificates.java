package reprise.host;

import java.nio.file.Path;

/** Where a cluster folder keeps its certificates, as PEM files with PKCS #8 keys. */
public record Certificates(Path clusterFolder) {
  /** The name of the cluster's own authority. The others are named after their hosts. */
  public static final String AUTHORITY = "cluster_ca";

  /** If a certificate has this name, gateways show it to SQL clients in place of their host's. */
  public static final String SQL = "sql_port";

  public Path certificate(String name) {
    return clusterFolder.resolve("certs", name + ".crt");
  }

  public Path key(String name) {
    return clusterFolder.resolve("certs", name + ".key");
  }
}
