"""The record's time: Unix time that goes on steadily while the wall clock is made to jump."""
import time
from pathlib import Path

boot = time.time() - time.monotonic()


def anchor(folder):
    """A process that starts while the wall clock is wrong takes the time from the first one in this folder."""
    global boot
    folder.mkdir(parents=True, exist_ok=True)
    note = folder / f"boot-{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}"
    try:
        note.symlink_to(str(boot))
    except FileExistsError:
        boot = float(note.readlink().name)


def now():
    return boot + time.monotonic()


def sleep_until(moment):
    time.sleep(max(0, moment - now()))
