"""Two temporary PostgreSQL servers with a cluster in front, and pgbench scripts, for the benchmarks in this folder."""
import contextlib
import glob
import json
import os
import pathlib
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.parse

LAUNCHER = os.environ.get("REPRISE") or pathlib.Path(__file__).resolve().parent.parent / "reprise"
POSTGRES = os.environ.get("POSTGRES", "/usr/lib/postgresql/*/bin")
# PostgreSQL and PgBouncer refuse to run as root.
UNPRIVILEGED = "setpriv --reuid=nobody --regid=65534 --clear-groups".split() if os.geteuid() == 0 else []
SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE t AS SELECT i AS id, 0 AS v FROM generate_series(1, 100000) i;
    CREATE TABLE tellers AS SELECT * FROM t WHERE id <= 200;
    CREATE TABLE branches AS SELECT * FROM t WHERE id <= 20;
    CREATE TABLE history (id int, delta int, at timestamp);
    ALTER TABLE t ADD PRIMARY KEY (id);
    ALTER TABLE tellers ADD PRIMARY KEY (id);
    ALTER TABLE branches ADD PRIMARY KEY (id);
    CREATE FUNCTION noted(client int, n int, v int) RETURNS int LANGUAGE plpgsql IMMUTABLE
      AS $$ BEGIN RAISE LOG 'read %/% gave %', client, n, v; RETURN v; END $$;
"""
READ = "\\set a random(1, {rows})\nSELECT v FROM t WHERE id = :a;\n"
NOTED_READ = "\\set n :n + 1\n\\set c :first + :client_id\nSELECT noted(:c, :n, v) FROM t WHERE id = :a;\n"
WRITE = "\\set b random(1, {rows})\nUPDATE t SET v = v + 1 WHERE id = :b;\n"
WORKLOADS = {
    "read-only": (READ * 2).format(rows=100000),
    "light": (READ + WRITE).format(rows=100000),
    "contended": "\\set a random(1, 20)\n" + NOTED_READ + WRITE.format(rows=20),
    "tpcb": "\\set a random(1, 100000)\n\\set t random(1, 200)\n\\set b random(1, 20)\n\\set d random(-5000, 5000)\n"
            "BEGIN;\nUPDATE t SET v = v + :d WHERE id = :a;\n" + NOTED_READ
            + "UPDATE tellers SET v = v + :d WHERE id = :t;\nUPDATE branches SET v = v + :d WHERE id = :b;\n"
            "INSERT INTO history VALUES (:a, :d, CURRENT_TIMESTAMP);\nEND;\n",
}


def run(*command, exits=(0,), **options):
    done = subprocess.run([str(part) for part in command], capture_output=True, text=True, **options)
    if done.returncode not in exits:
        raise SystemExit(f"{command} exited {done.returncode}: {done.stdout}{done.stderr}")
    return done.stdout


def spread(values, style):
    middle = f"{statistics.median(values):{style}}"
    return middle if len(values) == 1 else f"{middle} ({min(values):{style}} to {max(values):{style}})"


def cpu_seconds(processes):
    """Those of the processes, and of their children that have ended."""
    ticks = 0
    for process in processes:
        with contextlib.suppress(OSError):
            ticks += sum(map(int, pathlib.Path(f"/proc/{process}/stat").read_text().rsplit(")")[-1].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def pgbouncer(stack, folder, port, url, **settings):
    """Starts one in front of that URL, and returns its own, which needs no password."""
    config, behind = folder / f"pgbouncer-{port}.ini", urllib.parse.urlsplit(url)
    login = f" user={behind.username} password={behind.password}" if behind.password else ""
    (folder / "users").write_text('"postgres" ""\n')
    config.write_text(
        f"[databases]\npostgres = host={behind.hostname} port={behind.port}{login}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n"
        f"listen_port = {port}\nunix_socket_dir =\nauth_type = trust\nauth_file = {folder}/users\n"
        + "".join(f"{name} = {value}\n" for name, value in settings.items()))
    return proxy(stack, port, *UNPRIVILEGED, shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "-q", config)[0]


def relay(stack, folder, port, server, clients):
    """Starts an HAProxy that only copies bytes, with as many threads as a gateway has workers. Returns its URL and process ID."""
    config = folder / f"haproxy-{port}.cfg"
    config.write_text(f"global\n nbthread {min(8, max(1, len(os.sched_getaffinity(0)) // 2))}\n maxconn {clients + 10}\n"
                      f"listen relay\n mode tcp\n bind 127.0.0.1:{port}\n server behind 127.0.0.1:{server.port}\n")
    return proxy(stack, port, shutil.which("haproxy") or "/usr/sbin/haproxy", "-q", "-db", "-f", config)


def proxy(stack, port, *command):
    process = stack.enter_context(subprocess.Popen(command))
    stack.callback(process.kill)
    own = f"postgresql://postgres@127.0.0.1:{port}/postgres"
    patient = time.monotonic() + 30
    while not run("psql", "-XAtc", "SELECT 1", own, exits=(0, 2) if time.monotonic() < patient else (0,)):
        if process.poll() is not None:
            raise SystemExit(f"{command} does not start")
        time.sleep(0.1)
    return own, process.pid


class Server:
    def __init__(self, stack, folder, port, connections, cores=()):
        self.port, self.data = port, folder / str(port)
        initdb = (sorted(glob.glob(f"{POSTGRES}/initdb")) or [shutil.which("initdb")])[-1]
        control = [*UNPRIVILEGED, pathlib.Path(initdb).with_name("pg_ctl"), "-D", self.data]
        if not self.data.exists():
            run(*UNPRIVILEGED, initdb, "-D", self.data, "-U", "postgres", "--auth=trust", "--locale=C", "-E", "UTF8")
            with open(self.data / "postgresql.conf", "a") as conf:
                conf.write(f"port = {port}\nunix_socket_directories = ''\nmax_connections = {connections}\n")
                conf.write("shared_buffers = 512MB\nlogging_collector = on\nlog_destination = csvlog\n")
                conf.write("log_filename = 'log'\nlog_rotation_size = 0\nlog_error_verbosity = terse\n")
        pin = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        self.control = [*pin, *control, "-l", self.data / "start.log", "-m", "fast"]
        run(*self.control, "start")
        stack.callback(run, *self.control, "stop")

    def restart(self, **settings):
        self.sql(*(f"ALTER SYSTEM SET {name} = '{value}'" for name, value in settings.items()))
        run(*self.control, "restart")

    def processes(self):
        first = (self.data / "postmaster.pid").read_text().split()[0]
        return [first, *run("ps", "-o", "pid=", "--ppid", first).split()]

    def url(self):
        return f"postgresql://postgres@127.0.0.1:{self.port}/postgres"

    def sql(self, *commands):
        run("psql", "-X", "-vON_ERROR_STOP=1", *(f"-c{text}" for text in commands), self.url())

    def logged(self, work):
        """Runs the work, and returns its result and what the server logged meanwhile."""
        with open(self.data / "log" / "log.csv") as log:
            log.seek(0, os.SEEK_END)
            result = work()
            time.sleep(0.3)
            return result, log.read()


class Rig:
    def __init__(self, stack, options, entrance=lambda rig: rig.production.url()):
        """`entrance` gives the URL by which Reprise reaches production."""
        self.folder = pathlib.Path(
            options.folder or stack.enter_context(tempfile.TemporaryDirectory(prefix="reprise-bench-")))
        self.folder.mkdir(exist_ok=True)
        if UNPRIVILEGED:
            shutil.chown(self.folder, "nobody")
        cores = sorted(os.sched_getaffinity(0))
        own = cores[:getattr(options, "server_cores", 0)]
        os.sched_setaffinity(0, cores[len(own):])
        self.production = Server(stack, self.folder, options.base_port, max(300, options.clients + 100), own)
        self.test = Server(stack, self.folder, options.base_port + 1, max(300, options.clients + 100))
        stack.callback(self.reprise, "down", "--allow-gap", "--disconnect")
        self.reprise("up", "--production", entrance(self), "--test", self.test.url(), "--base-port",
                     options.base_port + 10, *(["--gateways", options.gateways] if options.gateways else []))

    def reprise(self, *arguments, exits=(0,)):
        return json.loads(run(LAUNCHER, "--cluster", self.folder / "cluster", "--json", *arguments, exits=exits))

    def gateways(self):
        """The URLs of production's gateways."""
        return [node["url"] for node in self.reprise("status")["nodes"]
                if node["role"] == "gateway" and node["side"] == "production"]
