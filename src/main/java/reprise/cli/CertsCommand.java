package reprise.cli;

import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import reprise.host.Authority;
import reprise.host.Certificates;
import reprise.host.deploy.ClusterFolder;
import reprise.runtime.Node;

@Command(
    name = "certs",
    description = {
      "Make or renew a TLS certificate for each host.",
      "Also makes secrets.toml if there is none."
    })
final class CertsCommand extends BaseCommand {
  record Issued(String authority, List<String> hosts) {}

  @Override
  Reply reply() {
    ClusterFolder folder = clusterFolder().forWriting();
    List<String> hosts = folder.settings().nodes().stream().map(Node::host).distinct().toList();
    folder.keepSecrets(Map.of());
    var files = new Certificates(folder.path());
    Authority.issue(files, hosts);
    folder.load().writePasswordFile();
    return new Reply(
        0,
        new Issued(files.certificate(Certificates.AUTHORITY).toString(), hosts),
        """
        Made certificates for %s in %s.
        Each host needs cluster.toml, secrets.toml, certs/%s.crt and its own two files from certs/.
        Nodes read them when they start. %s is needed only to run this command.
        """
            .formatted(
                String.join(", ", hosts),
                files.certificate(Certificates.AUTHORITY).getParent(),
                Certificates.AUTHORITY,
                files.key(Certificates.AUTHORITY).getFileName()));
  }
}
