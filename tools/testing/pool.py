"""Running clusters that cases lease, one case at a time. Each case still has new PostgreSQL servers."""
import re
import subprocess
import threading
from pathlib import Path

from . import machine, suite

# Whatever reaches the nodes themselves, their files or ports, or how they are started.
NEEDS_ITS_OWN = re.compile(
    r"""\b(up|down|drain|status|node|heap|all_running|store|old_release|kill|trap|ulimit|faketime)\b | \bexport\ [A-Z]
      | \b(pg_ctl|start_server|before_start|before_finish|after_finish|PORT|GATEWAYS|REPRISE_\w+)\b
      | \b(DIRECT|SERVER|OLD|PP|TP|W|PATH|REPRISE)= | \bcluster\ +["'$\w]
      | /cluster\b | /proc/ | \bgrep\ -\w*r | \b(find|du)\ ["$-]""",
    re.X,
)
STARTS_A_CLUSTER = re.compile(r"\b(cluster|capture)\b")
MOST_IDLE = 4


def can_lease(test):
    if test.kind is not suite.Kind.CASE or test.exclusive or "\n# Cluster: cold" in test.path.read_text():
        return False
    code = suite.code_of(test.path).replace("set-up", "")
    return bool(STARTS_A_CLUSTER.search(code)) and not NEEDS_ITS_OWN.search(code)


class Cluster:
    def __init__(self, pool, cores, log):
        self.claim = machine.claim_ports()
        self.environment = pool.case_environment(self.claim)
        self.users = []
        self.keeper = machine.Supervised(
            ["env", *pool.commands.variables("the pool"), "bash", suite.CASES / "_pooled-cluster.sh"], cores, 0,
            env=self.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, bufsize=1,
        )
        self.environment["CASES_LEASE"] = self.keeper.stdout.readline().strip()

    def ask(self, *request):
        """Whether the keeper did it. Otherwise it has ended."""
        try:
            print(*request, file=self.keeper.stdin)
        except BrokenPipeError:
            return False
        return self.keeper.stdout.readline() == "done\n"

    def close(self):
        self.ask("exit")
        with self.claim:
            return self.keeper.finish()


class Pool:
    def __init__(self, environment, commands, log: Path):
        self.environment, self.commands, self.log = environment, commands, log
        self.lock = threading.Lock()
        self.idle = []
        self.cpu_seconds = []

    def case_environment(self, claim):
        return {**self.environment, "CASES_LIB": str(suite.CASES.resolve() / "lib.sh"), "PORT": str(claim.getsockname()[1] + 1)}

    def lease(self, cores):
        with self.lock:
            cluster = self.idle.pop() if self.idle else None
        if cluster is None:
            with self.log.open("a") as log:
                cluster = Cluster(self, cores, log)
        if not cluster.ask("move_to", machine.core_list(cores)):
            self.discard(cluster)
            raise OSError(f"the pool's cluster does not run: see {self.log}")
        return cluster

    def give_back(self, cluster):
        """Keeps it only if it is as empty as a new one."""
        if cluster.ask("empty"):
            with self.lock:
                if len(self.idle) < MOST_IDLE:
                    self.idle.append(cluster)
                    return
        self.discard(cluster)

    def discard(self, cluster):
        self.cpu_seconds.append(cluster.close())

    def close(self):
        while self.idle:
            self.discard(self.idle.pop())
