"""Makes a whole machine's wall clock jump, and fills its cluster folder's file system. Both need root."""
import collections
import contextlib
import os
import random
import time
import urllib.parse

import clock
from faults.schedule import STORM_FROM

JUMPS = [0.3, 2, 45, 3600, 86_400]


def set_clock(log, host, jump, has_server):
    log.add("set clock", role="machine", side=None, host=host, by=jump, server_set_back=has_server and jump < 0)
    time.clock_settime(time.CLOCK_REALTIME, time.time() + jump)


class Hardware:
    def __init__(self, log, cluster, host, server_url, seed, start, seconds):
        self.log, self.host, self.ballast = log, host, cluster / "ballast"
        self.has_server = server_url is not None and urllib.parse.urlsplit(server_url).hostname == host
        draw = random.Random(f"{seed} {host}")
        self.jumps = self.draw_times(draw, start, seconds, (8, 24), self.draw_jump)
        self.fillings = self.draw_times(draw, start, seconds, (40, 120), lambda it: it.uniform(5, 15))
        self.full_until = 0

    @staticmethod
    def draw_times(draw, start, seconds, gaps, draw_size):
        times, at = [], STORM_FROM
        while (at := at + draw.uniform(*gaps)) < seconds - 15:
            times.append((start + at, draw_size(draw)))
        return collections.deque(it for it in times if it[0] > clock.now())

    def draw_jump(self, draw):
        """Setting back the clock of production's PostgreSQL may cost a capture, so that is rarer."""
        return draw.choice(JUMPS) * (-1 if draw.random() < (0.15 if self.has_server else 0.5) else 1)

    def advance(self):
        if self.jumps and self.jumps[0][0] <= clock.now():
            jump = self.jumps.popleft()[1]
            set_clock(self.log, self.host, jump, self.has_server)
        if self.fillings and self.fillings[0][0] <= clock.now():
            seconds = self.fillings.popleft()[1]
            self.log.add("fill disk", role="machine", side=None, host=self.host, seconds=seconds)
            self.full_until = clock.now() + seconds
        if clock.now() < self.full_until:
            self.fill()
        else:
            self.ballast.unlink(missing_ok=True)

    def fill(self):
        with contextlib.suppress(OSError), open(self.ballast, "ab") as file:
            for size in 1 << 30, 1 << 24, 1 << 18, 1 << 12:
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    def mend(self):
        self.ballast.unlink(missing_ok=True)
        time.clock_settime(time.CLOCK_REALTIME, clock.now())
