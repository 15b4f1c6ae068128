package reprise.postgres.capture.chain;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reprise.model.Codec;
import reprise.postgres.changes.wal.WalFollower;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/** A gateway's {@link Sealer}s: one for each capture whose WAL it stands ready to follow. */
public final class Sealers {
  /** Answers with what this gateway's sealer has long been waiting for, or with nothing. */
  static final Method<String, String> DELAY =
      Method.of("postgres.sealing.delay", Codec.STRING, Codec.STRING);

  final OffLoop loop;
  final ServerUrl url;
  final Vault vault;
  final Cluster cluster;
  final Orderers orderers;
  private final RpcClient self;
  private final Supplier<List<RpcClient>> peers;
  private final Map<String, Sealer> byFolder = new ConcurrentHashMap<>();

  public Sealers(
      Env env,
      Cluster cluster,
      Node node,
      Vault vault,
      RpcServer control,
      Supplier<List<RpcClient>> peers) {
    loop = new OffLoop(env);
    url = ServerUrl.of(cluster, Node.Side.PRODUCTION);
    this.vault = vault;
    this.cluster = cluster;
    this.peers = peers;
    self = new RpcClient(env, node.control());
    orderers = new Orderers(env, cluster);
    control.answer(
        DELAY, folder -> Optional.ofNullable(byFolder.get(folder)).map(Sealer::delay).orElse(""));
    env.metrics()
        .gauge(
            "capture_sealing_lag_seconds",
            "The age of a recording's newest seam, on the gateway that seals it",
            () -> byFolder.values().stream().mapToLong(it -> it.lag().toSeconds()).max().orElse(0));
  }

  /** Seals the capture whenever this follower leads. */
  public void standBy(String folder, WalFollower wal) {
    var sealer = new Sealer(this, folder, wal);
    byFolder.put(folder, sealer);
    Thread.ofPlatform()
        .daemon()
        .name("sealer")
        .start(
            () -> {
              try {
                sealer.run();
              } finally {
                byFolder.remove(folder, sealer);
              }
            });
  }

  /** All of production's. Call it on the loop. */
  List<RpcClient> gateways() {
    return Stream.concat(Stream.of(self), peers.get().stream()).toList();
  }
}
