"""The job `scenes`: troubles that a draw would not hit, one at a time, on one machine. It judges nothing."""
import os
import signal
import time

from faults import disks, hardware, schedule
from jobs.lists import Lists, beside
from jobs.user import connect
from judges.captures import RUINED
from record import Log, keep

# A gateway buffers 64 MiB.
BACKLOG_MIB = 48
OVERFLOW_MIB = 160
HOLD_SECONDS = 12
NUDGES = 40
READS = 200


class Scenes(Lists):
    name = "scenes"

    def run(self):
        self.faults = Log(self.folder / "faults-scenes.jsonl")
        self.recorders = schedule.named(self.nodes, "recorder")
        self.create_tables()
        self.on_database("production", lambda it: it.execute("CREATE TABLE cargo (id int PRIMARY KEY, data bytea)"))
        with self.load(8, rest=0.08):
            for how in signal.SIGSTOP, signal.SIGKILL:
                self.capture_without_recorders(f"overflow-{how.name}", how, OVERFLOW_MIB)
                self.try_to_use(f"overflow-{how.name}")
            self.capture_without_recorders("held", signal.SIGSTOP, BACKLOG_MIB)
            self.capture_without_recorders("stopped", signal.SIGKILL, BACKLOG_MIB)
            self.capture(RUINED, 2, lambda: None)
            if self.disposable:
                self.capture("nudged", 2, self.nudge)
                self.capture("ahead", 4, lambda: self.jump(60))
                self.capture("back", 4, lambda: self.jump(-60))
        if self.disposable:
            self.capture_reads_and_set_back("late")
        for name in (it["capture"] for it in self.events("stopped", state="complete")):
            self.step("export" if name != RUINED else "last export", name, lambda: self.export(name))
            self.plan(name, 4, 7)
        self.damage_one_copy("held")
        with beside(lambda done: self.hold("held", done)):
            self.replay("held", "clean", 1)
        for paused in False, True:
            self.cancel("stopped", paused)
        self.stop_early("stopped")
        self.replay("stopped", "clean", 1)
        if not self.postgres:
            self.find_first_causes("held", [])
            replayers = [name for name, it in self.nodes.items() if it.get("side") == "test" or it["role"] == "agent"]
            self.find_first_causes("held", self.random.sample(replayers, 4))
        self.damage_all_copies(RUINED)
        for name in "ahead", "back":
            if self.events("stopped", capture=name, state="complete"):
                self.replay_across_jumps(name)
        if self.disposable:
            self.jump(-3600)
            self.restore("held", "after a jump")
        self.finish()

    def pids(self):
        return {it["name"]: it["pid"] for it in self.ask("status")["nodes"]}

    def strike(self, name, how, pids):
        self.faults.add(how.name, node=name, role=self.nodes[name]["role"], side=None, host=self.host)
        os.kill(pids[name], how)

    def capture_without_recorders(self, name, how, mebibytes):
        """One recorder is paused. A second is too, or it restarts and so does not count."""
        def trouble():
            first, second = self.random.sample(self.recorders, 2)
            pids = self.pids()
            self.strike(first, signal.SIGSTOP, pids)
            self.strike(second, how, pids)
            with connect(self.urls["production"][0]) as connection:
                for _ in range(mebibytes * 4):
                    connection.execute("INSERT INTO cargo VALUES (1, %b) ON CONFLICT (id)"
                                       " DO UPDATE SET data = excluded.data", [os.urandom(1 << 18)])
                    time.sleep(0.02)
            time.sleep(3)
            for paused in [first, second] if how == signal.SIGSTOP else [first]:
                self.strike(paused, signal.SIGCONT, pids)

        self.capture(name, 8, trouble)

    def jump(self, seconds):
        time.sleep(3)
        hardware.set_clock(self.faults, self.host, seconds, self.postgres)

    def nudge(self):
        """Often enough that one jump falls between two statements that are under way."""
        for _ in range(NUDGES):
            time.sleep(0.1)
            hardware.set_clock(self.faults, self.host, 0.3, self.postgres)

    def capture_reads_and_set_back(self, name):
        """No request follows the jump, and no write shows what is missing."""
        self.insist("capture", "start", name, capture=name)
        with connect(self.urls["production"][0]) as connection:
            for _ in range(READS):
                connection.execute("SELECT items FROM lists WHERE id = 0")
                time.sleep(0.02)
        self.log.add("read", capture=name, requests=READS)
        hardware.set_clock(self.faults, self.host, -2, self.postgres)
        self.stop(name)

    def replay_across_jumps(self, name):
        def jump_twice(done):
            self.await_progress(done, 3, capture=name)
            for seconds in 86_400, -86_400:
                self.jump(seconds)

        with beside(jump_twice):
            self.replay(name, "clean", 1)

    def await_progress(self, done, steps, **about):
        while len({it["receipts"] for it in self.events("pulse", **about)}) < steps and not done.wait(0.3):
            pass

    def hold(self, name, done):
        self.await_progress(done, 20, capture=name)
        self.command("pause", capture=name)
        time.sleep(HOLD_SECONDS / 2)
        self.strike(schedule.named(self.nodes, "agent")[0], signal.SIGKILL, self.pids())
        time.sleep(HOLD_SECONDS / 2)
        self.command("resume", capture=name)

    def cancel(self, name, paused):
        def steer(done):
            self.await_progress(done, 20, **about)
            for word in ["pause"] * paused + ["cancel"]:
                self.command(word, capture=name)

        self.restore(name, "cancelled")
        about = {"capture": name, "kind": "cancelled", "restored": self.events("restored")[-1]["at"]}
        with beside(lambda done: self.observe(done, **about)):
            with beside(steer):
                self.command("replay", name, "--no-restore", **about)
            time.sleep(3)
        time.sleep(1)
        self.log.add("cancelled", running=self.ask("status")["replay"], sessions=self.test_sessions(), **about)
        self.command("replay", name, "--resume", capture=name, kind="after cancel")

    def test_sessions(self):
        """The store has no view of its sessions."""
        others = ("SELECT query FROM pg_stat_activity WHERE datname = current_database()"
                  " AND backend_type = 'client backend' AND pid <> pg_backend_pid()")
        return self.on_database("test", lambda it: it.execute(others).fetchall()) if self.postgres else []

    def stop_early(self, name):
        """By --until, and then by Ctrl-C. The run is left to be resumed."""
        self.restore(name, "clean")
        until = self.events("stopped", capture=name)[0]["verdict"]["requests"] // 3
        self.command("replay", name, "--no-restore", "--until", until, capture=name, kind="stopped early")
        self.view("test", what="until", until=until, capture=name)
        self.command("replay", name, "--resume", interrupted_after=5, capture=name, kind="stopped early")

    def find_first_causes(self, name, victims):
        def kill(done):
            pids = self.pids()
            for victim in victims:
                if not done.wait(2.5):
                    self.strike(victim, signal.SIGKILL, pids)

        with beside(kill):
            run = self.ask("replay", name, "--speed", 2 if victims else "max", "--inject", "lost-write",
                           capture=name, kind="planted", final=(1,))["run"]
        self.log.add("causes", mismatches=keep(self.folder, self.insist("mismatches", run)))

    def blobs(self, name):
        return [disks.blobs(disks.folder_of(self.cluster, self.nodes[it]), name) for it in self.recorders]

    def damage_one_copy(self, name):
        """Each recorder in turn, in every block and part of the base. `verify` is to mend it before the next."""
        self.insist("capture", "verify", name, capture=name)
        for turn, recorder in enumerate(self.recorders):
            places = [place for key, place in self.blobs(name)[turn].items() if key.startswith(("block/", "base/"))]
            for place in places:
                disks.flip_byte(*place)
            self.faults.add("flip bytes", node=recorder, role="recorder", side=None, host=self.host)
            self.export(name)
            self.insist("capture", "verify", name, capture=name, flipped=len(places))

    def damage_all_copies(self, name):
        """A plan holds the requests too, so a replay that has one needs the base and no block."""
        block = self.lose_part(name, "block/")
        for words in ("capture", "export"), ("capture", "verify"), ("plan",):
            self.command(*words, name, capture=name, lost=block)
        self.command("replay", name, "--speed", "max", capture=name, kind="from its plan")
        base = self.lose_part(name, "base/")
        for word in "restore", "replay":
            self.command(word, name, capture=name, lost=base)

    def lose_part(self, name, prefix):
        copies = self.blobs(name)
        key = max(it for it in copies[0] if it.startswith(prefix))
        for blobs in copies:
            disks.flip_byte(*blobs[key])
        return key
