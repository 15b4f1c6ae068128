package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcServer;
import reprise.vault.Protocol.Account;

/**
 * Keeps a recorder apart from one whose disk is of another history, or whose cluster.toml has other
 * recorders. It meets each incarnation of a peer before it follows it. Its own incarnation becomes
 * its disk's mark once both peers have noted that. A recorder that fits neither peer stops.
 */
final class Peers {
  final List<Remote> all;

  private final Env env;
  private final Marks marks;
  private final long incarnation;
  private final String members;
  private final Map<Remote, Account> met = new LinkedHashMap<>();
  private final Map<Remote, String> strangers = new LinkedHashMap<>();
  private final Map<Remote, String> mistaken = new LinkedHashMap<>();
  private boolean vouchedFor;
  private boolean marked;

  /** {@code members} is the three recorders' names and addresses. */
  Peers(Env env, List<Remote> all, long incarnation, String members) {
    this.env = env;
    this.all = all;
    this.marks = new Marks(env);
    this.incarnation = incarnation;
    this.members = members;
  }

  CompletableFuture<Done> load(boolean holdsData) {
    return marks.load(holdsData);
  }

  /** Until a peer has fitted, what its disk holds may be of another history. */
  boolean isVouchedFor() {
    return vouchedFor;
  }

  /** Whether it meets no peer because its empty disk takes no file. */
  boolean isHeldUpByDisk() {
    return marks.couldNotCreate();
  }

  boolean hasMet(Remote peer, long ofIncarnation) {
    Account account = met.get(peer);
    return account != null && account.incarnation() == ofIncarnation;
  }

  /** Answers a peer's {@link #meet}, and is vouched for by it if it fits. */
  CompletableFuture<Account> receive(Account theirs) {
    // A slow request may be from before its sender noted this disk's first mark.
    boolean fitted = all.stream().anyMatch(peer -> hasMet(peer, theirs.incarnation()));
    if (!fitted && !misfit(theirs).isEmpty()) {
      return completedFuture(account(false));
    }
    marks.create();
    vouchedFor = true;
    return marks.note(theirs.incarnation()).thenApply(this::account);
  }

  /** Fails as unreachable unless the peer fits. */
  CompletableFuture<Done> meet(Remote peer) {
    return peer.call(Protocol.MEET, account(false))
        .whenComplete(
            (theirs, error) -> {
              mistaken.remove(peer);
              if (error != null && RpcServer.isMistakenIdentity(error)) {
                mistaken.put(peer, Failure.describe(error));
              } else if (error == null && !theirs.members().equals(members)) {
                mistaken.put(peer, peer.name + " " + misfit(theirs));
              }
            })
        .thenCompose(theirs -> hear(peer, theirs));
  }

  NodeStatus.Joining joining() {
    return new NodeStatus.Joining(met.size() == all.size(), mistake());
  }

  private String mistake() {
    return mistaken.values().stream().findFirst().orElse("");
  }

  /** What an operator must mend, or nothing. A recorder that is only away is no obstacle. */
  String obstacle() {
    return strangers.values().stream().findFirst().orElseGet(this::mistake);
  }

  private CompletableFuture<Done> hear(Remote peer, Account theirs) {
    String misfit = misfit(theirs);
    if (!misfit.isEmpty()) {
      met.remove(peer);
      strangers.put(peer, peer.name + " " + misfit);
      // One that has yet to serve may only be the first to have been given a new cluster.toml.
      boolean waits = !vouchedFor && !mistaken.isEmpty();
      if (strangers.size() == all.size() && !waits) {
        Halt.node(
            env,
            String.join(", and ", strangers.values())
                + ". See \"Backups\" in docs/guides/capture.md");
      }
      throw Failure.unreachable(peer.name + " " + misfit);
    }
    strangers.remove(peer);
    marks.create();
    met.put(peer, theirs);
    vouchedFor = true;
    if (marked || met.size() < all.size()) {
      return Futures.done();
    }
    marked = true;
    // With a full disk anywhere it keeps its last mark, which all know.
    return marks
        .save(
            met.values().stream().allMatch(Account::noted) ? incarnation : 0,
            met.values().stream().flatMap(it -> it.lineage().known().stream()).toList())
        .thenApply(_ -> Done.DONE);
  }

  private String misfit(Account theirs) {
    if (!theirs.members().equals(members)) {
      return "has other recorders in its cluster.toml (" + theirs.members() + ")";
    }
    return marks.lineage().sharesHistoryWith(theirs.lineage())
        ? ""
        : "has a folder of another history than this recorder's";
  }

  private Account account(boolean noted) {
    return new Account(incarnation, members, marks.lineage(), noted);
  }
}
