package reprise.host.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import reprise.host.Secrets;
import reprise.model.Failure;
import reprise.runtime.Node;

/**
 * What secrets.toml says.
 *
 * @param clusterId stamped on data folders, so it stays when the secret is changed
 * @param secret what nodes and commands prove to each other that they know
 * @param password the stores' password
 * @param serverPasswords those of the PostgreSQL servers that have one
 * @param otherTestPasswords those of further test servers, by their test databases' numbers
 * @param controlPassword the control server's, or empty
 */
public record ClusterSecrets(
    String clusterId,
    String secret,
    String password,
    Map<Node.Side, String> serverPasswords,
    Map<Integer, String> otherTestPasswords,
    String controlPassword) {
  private static final String CONTROL_KEY = "control_password";
  private static final int LEAST_SECRET_LENGTH = 32;

  static ClusterSecrets generate(String clusterId) {
    return new ClusterSecrets(clusterId, Secrets.token(), Secrets.token(), Map.of(), Map.of(), "");
  }

  static ClusterSecrets read(Path file) {
    requirePrivate(file);
    TomlTable table =
        TomlTable.read(file)
            .allowOnly(
                "cluster_id",
                "secret",
                "password",
                "production_password",
                "test_password",
                "testN_password",
                CONTROL_KEY);
    var serverPasswords = new EnumMap<Node.Side, String>(Node.Side.class);
    for (Node.Side side : Node.Side.values()) {
      table.text(key(side)).ifPresent(password -> serverPasswords.put(side, password));
    }
    String secret = required(table, "secret");
    if (secret.length() < LEAST_SECRET_LENGTH) {
      throw table.problem("\"secret\" must be at least " + LEAST_SECRET_LENGTH + " characters");
    }
    return new ClusterSecrets(
        required(table, "cluster_id"),
        secret,
        required(table, "password"),
        serverPasswords,
        table.numbered("testN_password"),
        table.text(CONTROL_KEY).orElse(""));
  }

  /** Takes the passwords of those URLs that have one. */
  ClusterSecrets withPasswordsOf(Map<Node.Side, PostgresUrl> servers) {
    var passwords = new EnumMap<Node.Side, String>(Node.Side.class);
    passwords.putAll(serverPasswords);
    servers.forEach(
        (side, url) -> {
          if (!url.password().isEmpty()) {
            passwords.put(side, url.password());
          }
        });
    return new ClusterSecrets(
        clusterId, secret, password, passwords, otherTestPasswords, controlPassword);
  }

  ClusterSecrets withoutPasswordOf(Node.Side side) {
    var passwords = new EnumMap<Node.Side, String>(Node.Side.class);
    passwords.putAll(serverPasswords);
    passwords.remove(side);
    return new ClusterSecrets(
        clusterId, secret, password, passwords, otherTestPasswords, controlPassword);
  }

  ClusterSecrets withControlPassword(String value) {
    return new ClusterSecrets(
        clusterId, secret, password, serverPasswords, otherTestPasswords, value);
  }

  ClusterSecrets withOtherTestPassword(int number, String value) {
    var passwords = new TreeMap<>(otherTestPasswords);
    passwords.put(number, value);
    return new ClusterSecrets(
        clusterId, secret, password, serverPasswords, passwords, controlPassword);
  }

  String toToml() {
    var text =
        new StringBuilder("# Every machine of the cluster needs this file. Keep it private.\n");
    text.append(TomlTable.line("cluster_id", clusterId));
    text.append(TomlTable.line("secret", secret));
    text.append(TomlTable.line("password", password));
    serverPasswords.forEach((side, value) -> text.append(TomlTable.line(key(side), value)));
    otherTestPasswords.forEach(
        (number, value) -> text.append(TomlTable.line("test" + number + "_password", value)));
    if (!controlPassword.isEmpty()) {
      text.append(TomlTable.line(CONTROL_KEY, controlPassword));
    }
    return text.toString();
  }

  @Override
  public String toString() {
    return "the secrets of cluster " + clusterId;
  }

  private static String key(Node.Side side) {
    return TomlTable.spelling(side) + "_password";
  }

  private static String required(TomlTable table, String key) {
    return table.text(key).filter(value -> !value.isEmpty()).orElseThrow(() -> table.missing(key));
  }

  private static void requirePrivate(Path file) {
    try {
      var permissions = Files.getPosixFilePermissions(file);
      if (permissions.contains(PosixFilePermission.GROUP_READ)
          || permissions.contains(PosixFilePermission.OTHERS_READ)) {
        throw Failure.badInput("others can read " + file + ": run chmod 600 on it");
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
