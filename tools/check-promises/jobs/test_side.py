"""PostgreSQL's test side: its faults, a clone in its place, and the values that a replay's reads gave there.

A read that calls `noted` logs its value. So the server's log shows a lost or doubled write, whatever Reprise says.
"""
import concurrent.futures
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from faults.schedule import named
from jobs.staged import Staged
from jobs.user import PATIENCE

NOTED = """CREATE FUNCTION noted(op int, v numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE
           AS $$BEGIN RAISE LOG 'op % gave %;', op, v; RETURN v; END$$"""
AS_SERVER = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []


class TestSide(Staged):
    def test_faults(self):
        return [self.lose_connections, self.crash_server, self.kill_gateways, self.kill_command]

    def change_server(self, changed):
        """With `changed`, each `= NULL` gives another answer."""
        for url in self.test_servers():
            self.sql(f"ALTER SYSTEM SET transform_null_equals = {changed}", "SELECT pg_reload_conf()", url=url)

    def test_servers(self):
        return [self.test_server()]

    def disturbed(self, words, fault, reads):
        """A replay that meets `fault` part of the way through its `reads`, and what it logged."""
        offset, commands = self.test_log.stat().st_size, []
        with concurrent.futures.ThreadPoolExecutor() as pool:
            replay = pool.submit(self.do, *words, patience=PATIENCE, watch=commands.append)
            share = self.random.uniform(0.2, 0.6)
            while len(self.logged(offset)) <= share * reads and not replay.done():
                time.sleep(0.02)
            self.faults.add(fault.__name__, host=self.host)
            fault(commands[0])
        run = replay.result()
        if fault == self.kill_command and run["code"] == -9:
            run = self.do(*words[:2], "--resume", patience=PATIENCE)
        return run, self.logged(offset)

    def clone(self):
        """A base backup takes the test server's place, and starts with its options."""
        data = Path(self.sql("SHOW data_directory", url=self.test_server())[0][0])
        backup = data.with_name("backup")

        def run(*command):
            subprocess.run([*AS_SERVER, *command], check=True, stdout=subprocess.DEVNULL)

        run("pg_basebackup", "-c", "fast", "-d", self.server_url, "-D", backup)
        run("pg_ctl", "-D", data, "-m", "immediate", "stop")
        run("cp", data / "postmaster.opts", backup)
        shutil.rmtree(data)
        backup.rename(data)
        with open(data / "postgresql.auto.conf", "a") as settings:
            settings.write("restore_command = 'false'\nhot_standby = off\n")
        run("touch", data / "recovery.signal")
        run("pg_ctl", "-D", data, "-l", self.test_log, "restart")
        for _ in self.attempts("reach the clone"):
            if not subprocess.run(["pg_isready", "-qd", self.test_server()]).returncode:
                return self.sql("CREATE DATABASE other", url=self.test_server())

    def adopt(self, name):
        self.insist("up", "--test", self.test_server().rpartition("/")[0] + "/other")
        self.urls["test"] = [it.rpartition("/")[0] + "/other" for it in self.urls["test"]]
        self.insist("adopt", name)

    def logged(self, offset):
        with open(self.test_log, "rb") as log:
            log.seek(offset)
            return [(int(op), int(value)) for op, value in re.findall(rb"op (\d+) gave (\d+);", log.read())]

    def replaying(self, count):
        """Server processes of the replay, first those that have written."""
        return [pid for pid, in self.sql(
            "SELECT pid FROM pg_stat_activity WHERE datname LIKE 'reprise%' AND query ~ 'counters|COMMIT|BEGIN'"
            f" ORDER BY backend_xid IS NULL, pid DESC LIMIT {count}", url=self.test_server())]

    def lose_connections(self, _):
        self.sql(f"SELECT pg_terminate_backend(unnest(ARRAY{self.replaying(2)}::int[]))", url=self.test_server())

    def crash_server(self, _):
        self.crash(self.test_server())

    def crash(self, url, process="walwriter"):
        (pid,), = self.sql(f"SELECT pid FROM pg_stat_activity WHERE backend_type = '{process}'", url=url)
        os.kill(pid, signal.SIGKILL)

    def kill_gateways(self, _):
        for name in named(self.nodes, "gateway", "test"):
            os.kill(self.pid(name), signal.SIGKILL)
        time.sleep(1)
        self.insist("up")

    def kill_command(self, command):
        command.kill()
