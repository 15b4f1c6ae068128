"""JVMs that run one case's command after another's, since most of a short command's time is a JVM's warm-up.

A command runs in one only if a new JVM would start in the same circumstances. See journal/warm-commands.md.
"""
import json
import os
import re
import select
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import tempfile
import threading
from collections import Counter
from pathlib import Path

from . import build, machine, suite

# These start no nodes, which would take their JVM's class path and stay.
COMMANDS = set("adopt capture check clean compare down drain explain mismatches plan replay report restore roles runs status".split())
# Standard input, the caller's own descriptors, and what the launcher takes for a password.
FOR_THE_LAUNCHER = re.compile(r"^-$|/dev/|/proc/|://.*:.*@|password=", re.S)
# What the launcher, the C library or a JVM reads as it starts.
READ_AT_THE_START = re.compile(r"LD_|MALLOC_|FAKETIME|_?JAVA_|JDK_|CLASSPATH$|LC_|LANG|TZ$|HOME$|TMPDIR$|REPRISE_(JAVA_OPTIONS|LOG)$")
JOB = re.compile(r"^.*? &(?= |$)", re.M)
PLAIN_CLIENT = re.compile(r"""[ ({]*(\w+=\S+ |timeout \d+ )*(q|psql|sessions|"\$PY"|\S*pgbench"?) (?!.*\b(r|start|stop|expect) )""")
OPENINGS = ["--add-opens=java.base/java.util=ALL-UNNAMED", "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED"]
# Commands leave idle threads and their hooks for Ctrl-C behind.
MOST_RESIDENT_KB = 2 << 20
MOST_THREADS = 300


def may_serve(test):
    """A case that measures time, or that may run a command in the background, needs a user's timing."""
    if test.exclusive or "\n# Commands: cold" in suite.text_of(test.path):
        return False
    code = suite.code_of(test.path).replace("\\\n", " ")
    return all(map(PLAIN_CLIENT.match, JOB.findall(code)))


def environment_of(process):
    return dict(os.fsdecode(it).partition("=")[::2] for it in (process / "environ").read_bytes().split(b"\0") if it)


def status_of(process):
    return dict(re.findall(r"(\w+):\s*(.*)", (process / "status").read_text()))


def circumstances(process, environment):
    status = status_of(process)
    return (
        {name: value for name, value in environment.items() if READ_AT_THE_START.match(name)},
        [os.readlink(process / link) for link in ("cwd", "root", "ns/net", "ns/mnt")],
        [status[name] for name in ("Uid", "Gid", "Umask")],
        (process / "limits").read_text(),
    )


class Jvm:
    """A CommandServer with the launcher's flags. Its kind is the PATH and the number of cores that it started with."""

    def __init__(self, kind, cores, environment, log):
        self.kind, self.cores = kind, cores
        class_path = os.pathsep.join(str(it.resolve()) for it in (build.LAUNCHER / "reprise.jar", build.COMMAND_SERVER))
        options = [environment.get("REPRISE_JAVA_OPTIONS", ""), *OPENINGS, "-cp", class_path, "reprise.cli.CommandServer"]
        with log.open("a") as errors:
            self.keeper = machine.Supervised(
                ["sh", "-c", "echo $$; exec ./reprise"], cores, 0, env={**environment, "PATH": kind[0], "REPRISE_JAVA_OPTIONS": " ".join(options)},
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, bufsize=1,
            )
        self.pid = int(self.keeper.stdout.readline())
        self.handle = os.pidfd_open(self.pid)
        self.counted = 0

    def run(self, request, caller, cores):
        """Returns the exit code, and why the JVM must end, if it must."""
        if cores != self.cores:
            self.cores = cores
            machine.move(self.pid, cores)
        print(json.dumps(request), file=self.keeper.stdin)
        ends = select.poll()
        for end in (self.keeper.stdout, caller):
            ends.register(end, select.POLLIN)
        if self.keeper.stdout.fileno() not in dict(ends.poll()):
            return None, "its caller has been killed"
        code, _, leftovers = self.keeper.stdout.readline().strip().partition(" ")
        if not code:
            return None, "it has exited"
        status = status_of(Path(f"/proc/{self.pid}"))
        grown = int(status["VmRSS"].split()[0]) > MOST_RESIDENT_KB or int(status["Threads"]) > MOST_THREADS
        return int(code), leftovers or grown * f"it has {status['VmRSS']} and {status['Threads']} threads"

    def new_cpu_seconds(self):
        before, self.counted = self.counted, machine.cpu_seconds(self.pid)
        return self.counted - before

    def close(self):
        """Returns the processor time that has not been counted."""
        try:
            signal.pidfd_send_signal(self.handle, signal.SIGKILL)
        except ProcessLookupError:
            pass
        os.close(self.handle)
        seconds = self.keeper.finish() - self.counted
        self.keeper.stdout.close()
        return seconds


class Commands(socketserver.ThreadingUnixStreamServer):
    """Answers warm-reprise with the command's exit code, or with `cold`."""

    request_queue_size = 128
    daemon_threads = True

    def __init__(self, environment, log):
        self.folder = tempfile.mkdtemp(prefix="reprise-warm")
        super().__init__(f"{self.folder}/socket", None)
        os.symlink(Path(__file__).resolve().with_name("warm-reprise"), f"{self.folder}/reprise")
        self.environment, self.log = environment, log
        self.usual = circumstances(Path("/proc/self"), environment)
        self.most_idle = len(os.sched_getaffinity(0)) + 2
        self.lock = threading.Lock()
        self.idle = []
        self.cpu_seconds = Counter()
        self.counts = Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def variables(self, name):
        """With these, lib.sh sends its commands here, and their processor time counts under that name."""
        return [f"CASES_WARM={self.folder}", f"CASES_NAME={name}"]

    def finish_request(self, caller, _):
        pid = struct.unpack("3i", caller.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        with caller.makefile() as lines:
            launcher, *arguments = map(os.fsdecode, bytes.fromhex(lines.readline()).split(b"\0"))
        environment = environment_of(Path(f"/proc/{pid}"))
        fits = self.fits(Path(f"/proc/{pid}"), launcher, arguments, environment)
        self.counts["warm" if fits else "cold"] += 1
        answer = self.run({"pid": pid, "arguments": arguments, "environment": environment}, caller) if fits else "cold"
        try:
            caller.sendall(str(answer).encode())
        except BrokenPipeError:
            pass

    def fits(self, process, launcher, arguments, environment):
        outputs = [process / "fd/1", process / "fd/2"]
        return (
            Path(launcher).resolve() == Path("reprise").resolve()
            and COMMANDS.intersection(arguments[:1])
            and not any(map(FOR_THE_LAUNCHER.search, arguments))
            # A JVM decodes anything else by its locale.
            and all(it.isascii() for it in [*arguments, *environment.values()])
            and all(it.exists() and not re.match(r"/dev/(pts|tty)", os.readlink(it)) for it in outputs)
            and circumstances(process, environment) == self.usual
        )

    def run(self, request, caller):
        name, cores = request["environment"]["CASES_NAME"], os.sched_getaffinity(request["pid"])
        kind = request["environment"]["PATH"], len(cores)
        with self.lock:
            jvm = next((it for it in reversed(self.idle) if it.kind == kind), None)
            self.idle = [it for it in self.idle if it is not jvm]
            self.counts["JVMs"] += jvm is None
        jvm = jvm or Jvm(kind, cores, self.environment, self.log)
        code, reason = jvm.run(request, caller, cores)
        if reason:
            with self.log.open("a") as log:
                print(f"A JVM ends after `{' '.join(request['arguments'])}` of {name}: {reason}", file=log)
            self.cpu_seconds[name] += jvm.close()
            return jvm.keeper.returncode if code is None else code
        self.cpu_seconds[name] += jvm.new_cpu_seconds()
        with self.lock:
            self.idle.append(jvm)
            surplus = self.idle.pop(0) if len(self.idle) > self.most_idle else None
        if surplus:
            self.cpu_seconds[None] += surplus.close()
        return code

    def close(self):
        self.shutdown()
        shutil.rmtree(self.folder)
        while self.idle:
            self.cpu_seconds[None] += self.idle.pop().close()
