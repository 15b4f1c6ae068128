# `status` called every node unresponsive

**Found by** CI, in `MixedBuildsIT`, on a machine with a load of over 200.

**How it showed.** All thirteen nodes had "no answer in time", although they had just answered other commands.

**Cause.** This is inferred. A node gets 2 s, and that time includes the command's own first connections, for which it loads its network code.

**Fix.** If no node answers, `status` asks once more.

**Cost.** 2 s more when every node is silent.

**Test.** `MixedBuildsIT` showed it once. Nothing makes it fail at will.

## It also blamed single nodes

**Found by** CI, at a load of 150 on 32 cores. Three cases of the store ended with "not running", and passed on an idle machine.
Asking again did not help, since other nodes had answered.

**Cause.** The 2 s were the same for a node that only lacked processor time. A node in the idle scheduling class, on one core with 16 busy loops, shows that at will.
That those three cases failed for this reason is still inferred.

| Option | Result |
|---|---|
| Wait longer for every node | Rejected. `status` is wanted most when a machine is down, and would then always be slow. |
| Wait while the node's processor time grows | Rejected. It grows in steps of 10 ms, so a starved node can show none. Nor does an idle node when the command is what is slow. |
| Call a node `running` if it has a process | Rejected. That hides a hung node. |
| **15 s for a process on this machine, unless Linux shows it as paused** | Chosen. Dead, paused and remote nodes take as long as before. |

**Cost.** A local node that hangs, or is frozen by its cgroup, holds `status` and `up` for 15 s where it was 2. So does a paused one on macOS.

**Left.** A node on another machine still gets 2 s.

**Test.** `operations/status-blames-a-starved-node`, which ended with "not running: agent-1" before.
