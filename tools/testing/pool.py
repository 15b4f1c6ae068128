"""Running clusters that cases lease, one case at a time. Each case still has new PostgreSQL servers."""
import os
import re
import subprocess
import threading
from pathlib import Path

from . import machine, suite

# Whatever reaches the nodes themselves, their files or ports, or how they are started. Gateways also remember a pooler,
# and a production that has gone down, and recorders remember what a killed command had reserved.
NEEDS_ITS_OWN = re.compile(
    r"""\b(up|down|drain|node|heap|all_running|store|old_release|trap|ulimit|faketime|unshare|nft|GATEWAYS|REPRISE_\w+)\b
      | (\br|REPRISE"?)\ status\b | \bexport\ (?!DIRECT\b|PATH=)[A-Z] | \bPORT\b(?!\ \+\ 9\d)
      | \b(SERVER|OLD|PP|TP|W|REPRISE)= | \bDIRECT=(?!\$DIRECT\ ) | \bPATH=(?!\$P18:) | \bcluster\ +["'$\w]
      | \b(pg_ctl|start_server)\b.*\b(production|standby)\b | \bkill\ -[1-9A-Z] | \$REPRISE(?s:.*)\bkill\b | \bkill\b(?s:.*)\$REPRISE
      | /cluster\b | /proc/ | \bgrep\ -\w*r | \b(find|du)\ ["$-]""",
    re.X,
)
# Common set-ups other than the usual one. A cluster serves only cases with the same ones, and _pooled-cluster.sh has them by name.
VARIANTS = {
    "ADMIN_ON_PRODUCTION": 'cluster "${DIRECT/postgres@/admin@}"',
    "ADMIN_ON_TEST": "SERVER=${SERVER/postgres@/admin@}",
    "NEWER_PRODUCTION": "OLD=$P18",
}
STARTS_A_CLUSTER = re.compile(r"\b(cluster|capture)\b")


def can_lease(test):
    if test.kind is not suite.Kind.CASE or test.exclusive or "\n# Cluster: cold" in suite.text_of(test.path):
        return False
    code = suite.code_of(test.path)
    for harmless in ("set-up", *VARIANTS.values()):
        code = code.replace(harmless, "cluster;" * harmless.startswith("cluster"))
    return bool(STARTS_A_CLUSTER.search(code)) and not NEEDS_ITS_OWN.search(code)


def variants_of(test):
    code = suite.code_of(test.path)
    return [name for name, words in VARIANTS.items() if words in code]


class Cluster:
    def __init__(self, pool, variants, cores, log):
        self.variants = variants
        self.claim = machine.claim_ports()
        self.environment = pool.case_environment(self.claim)
        self.users = []
        self.keeper = machine.Supervised(
            ["env", *(f"{it}=1" for it in variants), *pool.commands.variables("the pool"), "bash", suite.CASES / "_pooled-cluster.sh"], cores, 0,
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
        self.most_idle = 3 + len(os.sched_getaffinity(0)) // 2
        self.cpu_seconds = []

    def case_environment(self, claim):
        return {**self.environment, "CASES_LIB": str(suite.CASES.resolve() / "lib.sh"), "PORT": str(claim.getsockname()[1] + 1)}

    def lease(self, test, cores):
        variants = variants_of(test)
        with self.lock:
            cluster = next((it for it in reversed(self.idle) if it.variants == variants), None)
            self.idle = [it for it in self.idle if it is not cluster]
        if cluster is None:
            with self.log.open("a") as log:
                cluster = Cluster(self, variants, cores, log)
        if not cluster.ask("move_to", machine.core_list(cores)):
            self.discard(cluster)
            raise OSError(f"the pool's cluster does not run: see {self.log}")
        return cluster

    def give_back(self, cluster):
        """Keeps it only if it is as empty as a new one."""
        if cluster.ask("empty"):
            with self.lock:
                self.idle.append(cluster)
                if len(self.idle) <= self.most_idle:
                    return
                cluster = self.idle.pop(0)
        self.discard(cluster)

    def discard(self, cluster):
        self.cpu_seconds.append(cluster.close())

    def close(self):
        while self.idle:
            self.discard(self.idle.pop())
