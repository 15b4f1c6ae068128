"""The job `sql`: captures and replays a shop with joins, triggers and locks on PostgreSQL. It judges nothing."""
import itertools
import threading

import clock
from jobs import server_log, shop_clients
from jobs.lists import Lists
from jobs.shop_statements import RISKS
from record import keep

CAPTURE_SECONDS = 8


class Sql(Lists):
    name = "sql"
    clients = shop_clients
    read_log = staticmethod(server_log.seen_rows)
    undecidable_percent = 100

    def run(self):
        self.step("tables", None, self.create_tables)
        risks = itertools.islice(itertools.cycle(RISKS), self.seed % len(RISKS), None)
        for number in itertools.count(1):
            # One risk at a time, since a taint would hide the false mismatches of the others.
            risk = None if number % 6 == 1 else next(risks)
            name = f"risky-{number}-{risk}" if risk else f"orderly-{number}"
            if clock.now() > self.end - 45 and not self.events("step", capture=name):
                break
            self.shop_cycle(name, number, risk)
        clock.sleep_until(self.end)
        self.finish()

    def shop_cycle(self, name, number, risk):
        self.step("capture", name, lambda: self.capture_shop(name, risk, quiet_stop=number % 3 != 0))
        if self.events("stopped", capture=name, state="gap"):
            self.step("refusals", name, lambda: self.try_to_use(name))
            return
        self.step("export", name, lambda: self.export(name))
        self.step("plan", name, lambda: self.plan(name, 4, 7))
        self.step("clean", name, lambda: self.replay(name, "clean", "1" if number % 4 == 2 else "max"))
        # A replay that matches settles a capture's races, so the next one is judged more strictly.
        kind = "again" if risk else "planted"
        self.step(kind, name, lambda: self.replay(name, kind, "max"))

    def capture_shop(self, name, risk, quiet_stop):
        """Once the clients have left, production's rows are the capture's end."""
        recording = threading.Event()
        with shop_clients.load(32, self.folder, urls=self.urls["production"], risk=risk, recording=recording,
                               rest=0.05) as clients:
            self.record(name, CAPTURE_SECONDS, recording.set)
            if not quiet_stop:
                return self.stop(name)
        if not any(it.is_alive() for it in clients):
            self.view("production", what="quiet", capture=name)
        self.stop(name)

    def is_finished(self, run):
        """A run that reached its end is also inconclusive if tainted tables differ."""
        if run["verdict"] == "inconclusive":
            return self.ask("report", run["run"])["final_state"] != "unknown"
        return super().is_finished(run)

    def finish_replay(self, restored, about):
        report = self.insist("report", self.run_since(restored)["run"])
        self.log.add("report", restored=restored["at"], file=keep(self.folder, report))
        super().finish_replay(restored, about)

    def observe(self, done, **about):
        """No list shows the order of this workload's commits."""
