"""supervise.py SECONDS COMMAND...: runs the command, and then ends every process that it left.

It adopts the command's orphans, such as nodes and servers, so their processor time counts as its own.
"""
import contextlib
import ctypes
import os
import signal
import subprocess
import sys

TIMED_OUT = 124
CLEAN_UP_SECONDS = 30
PR_SET_CHILD_SUBREAPER = 36


def end_children():
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                listed = subprocess.run(["pgrep", "-P", str(os.getpid())], stdout=subprocess.PIPE)
                for child in map(int, listed.stdout.split()):
                    os.kill(child, signal.SIGKILL)


def main():
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    command = subprocess.Popen(sys.argv[2:], start_new_session=True)
    stopped = False

    def stop(number, _):
        nonlocal stopped
        with contextlib.suppress(ProcessLookupError):
            if not stopped:
                stopped = True
                signal.alarm(CLEAN_UP_SECONDS)
                os.killpg(command.pid, signal.SIGTERM)
                os.killpg(command.pid, signal.SIGCONT)
            elif number == signal.SIGALRM:
                os.killpg(command.pid, signal.SIGKILL)

    for number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, stop)
    signal.alarm(int(sys.argv[1]))
    while (ended := os.wait())[0] != command.pid:
        pass
    signal.alarm(0)
    end_children()
    return TIMED_OUT if stopped else os.waitstatus_to_exitcode(ended[1]) % 256


if __name__ == "__main__":
    sys.exit(main())
