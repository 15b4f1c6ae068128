"""Shows where a job's time went, as Markdown, from the steps and samples that postgres-hosts has kept."""
import collections
import json
import math
import re
import statistics

from machine import ROLE

RESTORED = re.compile(r"restored \S+ into the new database \S+@([^:/]+:\d+)")
BEGUN = re.compile(r"slice (\d+) begins on test database")
FINISHED = re.compile(r"slice (\d+) is finished on test database (\d+): ([0-9.]+) s of replay")
PROGRESS = re.compile(r"([a-z][a-z' ]+)(:|;|$)")
BEHIND = re.compile(r"(\d+) s behind production")
SENT = re.compile(r"running seconds: .*; (\d+) requests")
WHOLE, EARLY = re.compile(r"replay: \S+ of "), re.compile("before the full scans")
STRETCHES, SEGMENT_SECONDS = 10, 10
STATES = {"computing": "Computing", "network": "Network interrupts", "disk": "On disk", "stolen": "Taken by the host", "idle": "Idle"}
SERVERS = ("postgres", "pgbouncer", "pg_dump", "pg_restore")
LOADS = {"direct": "Direct", "unrecorded": "Through gateways that do not record", "recording": "Recording"}
Slice = collections.namedtuple("Slice", "number database host loaded ended")


def read(files):
    return [json.loads(line) for file in files for line in file.read_text().splitlines()]


def table(head, rows):
    return "\n".join(["| " + " | ".join(head) + " |", "|" + "---|" * len(head), *("| " + " | ".join(row) + " |" for row in rows)])


def marks(times):
    """When half of them were reached, 90%, and the last."""
    times = sorted(times)
    return [times[math.ceil(share * len(times)) - 1] for share in (0.5, 0.9, 1)]


def figures_in(step, pattern):
    """The time of each line that matches, and its number."""
    return [(time, int(found[1])) for time, line in step["lines"] if (found := pattern.search(line))]


def joined(loads):
    """Loads that ran at once on several machines are one, with the worst of their latencies."""
    results = [load["result"] for load in loads]
    return {"step": max((load["step"] for load in loads), key=list(LOADS).index), "parts": loads,
            "from": min(load["from"] for load in loads), "to": max(load["to"] for load in loads),
            "result": {**{key: sum(result[key] for result in results) for key in ("requests", "requests_per_second")},
                       "seconds": max(result["seconds"] for result in results),
                       "latency": {key: max(result["latency"][key] for result in results) for key in ("p50_micros", "p99_micros")}}}


def join_loads(steps):
    groups = []
    for load in (step for step in steps if step["step"] in LOADS):
        if not groups or load["from"] >= groups[-1][0]["to"]:
            groups.append([])
        groups[-1].append(load)
    return [*map(joined, groups), *(step for step in steps if step["step"] not in LOADS)]


def typical(values):
    return f"{statistics.median(values):,.0f} ({max(values):,})" if values else ""


def programs(sample):
    """Their seconds, with those that are no part of the job as one."""
    used = collections.Counter()
    for name, seconds in sample["programs"].items():
        used[name if name in SERVERS or ROLE.fullmatch(name) else "others"] += seconds
    return used


def outcome(report):
    return f"`{report['verdict']}`, with {report['mismatches']:,} mismatches and {report['undecidable']:,} of {report['requests']:,} undecidable"


def waiting(report):
    speed, path = report["speed"], report["path"]
    waits = ", ".join(f"{speed[what + '_micros'] / 1e6:,.0f} s {where}" for what, where in
                      (("database", "in the database"), ("graph", "on the graph"), ("replayer", "in the replayer")))
    return (f"Requests spent {waits}. The report's limit is `{speed['limit']}`. The critical path has {path['requests']:,} steps"
            + "".join(f", {each['share']:.0%} wait for {each['table']} ({each['extent']})" for each in path["objects"][:3]) + ".")


class Use:
    """The mean use of some machines between two times. Each sample counts by its overlap."""

    def __init__(self, machines, began, ended):
        self.samples = [(sample, overlap / (sample["to"] - sample["from"])) for samples in machines for sample in samples
                        if (overlap := min(ended, sample["to"]) - max(began, sample["from"])) > 0]
        self.seconds = sum((sample["to"] - sample["from"]) * share for sample, share in self.samples) or 1

    def rate(self, figure):
        return sum(figure(sample) * share for sample, share in self.samples) / self.seconds

    def rates(self, figures):
        total = collections.Counter()
        for sample, share in self.samples:
            total.update({name: value * share / self.seconds for name, value in figures(sample).items()})
        return total

    def cells(self):
        def largest(figures, count, least):
            return ", ".join(f"{name} {value:.1f}" for name, value in self.rates(figures).most_common(count) if value >= least)

        return [*(f"{self.rate(lambda sample: sample[state]):.1f}" for state in STATES),
                largest(programs, 4, 0.1),
                largest(lambda sample: {thread: used for used, thread in sample["threads"].values()}, 1, 0.3),
                f"{self.rate(lambda sample: sample['sent_mb']):.0f}",
                largest(lambda sample: {name: count * (sample["to"] - sample["from"]) for name, count in sample["waits"].items()}, 3, 0.1)]


class Job:
    def __init__(self, folder, name, roles, tests):
        """`roles` gives the hosts of each, with production first. `tests` has the test databases' hosts, in order."""
        self.samples = {file.name.removesuffix(".samples.jsonl"): read([file]) for file in sorted(folder.glob("*.samples.jsonl"))}
        self.steps = join_loads(sorted((step for step in read(folder.glob("*steps.jsonl")) if step["job"] == name), key=lambda step: step["from"]))
        self.roles, self.tests = roles, tests
        known = {host for hosts in roles.values() for host in hosts}
        self.commands = [host for host in self.samples if host not in known] or roles["production"]
        self.usage = []

    def named(self, *names):
        return [step for step in self.steps if step["step"] in names]

    def use(self, hosts, began, ended):
        return Use([self.samples.get(host, []) for host in dict.fromkeys(hosts)], began, ended)

    def cores(self, hosts):
        return sum(self.samples[host][0]["cores"] for host in set(hosts))

    def note(self, phase, began, ended, **groups):
        """Groups on the same machines get one row."""
        for hosts, group in reversed({tuple(sorted(set(hosts))): group for group, hosts in reversed(groups.items())}.items()):
            self.usage.append([phase, f"{group}, {len(hosts)} × {self.cores(hosts) // len(hosts)}", *self.use(hosts, began, ended).cells()])

    def server_micros(self, load):
        used = self.use(self.roles["production"], load["from"], load["to"])
        return 1e6 * used.rate(lambda sample: sample["programs"].get("postgres", 0)) * used.seconds / load["result"]["requests"]

    def loads(self):
        rows = []
        for load in self.named(*LOADS):
            result = load["result"]
            rows.append([LOADS[load["step"]], f"{result['seconds']:,.0f}", f"{result['requests_per_second']:,.0f}", f"{self.server_micros(load):.0f}",
                         *(f"{result['latency'][cut + '_micros'] / 1000:.1f}" for cut in ("p50", "p99"))])
            if load["step"] == "recording":
                self.note("Recording", load["to"] - result["seconds"], load["to"], production=self.roles["production"],
                          gateways=self.roles["gateways"], recorders=self.roles["recorders"], clients=self.commands)
        return table(["Load", "Seconds", "Requests a second", "Server's µs a request", "p50 ms", "p99 ms"], rows)

    def stop(self, stop):
        """A phase begins with its first line of progress."""
        phases = [(stop["from"], "beginning")]
        for time, line in stop["lines"]:
            if (found := PROGRESS.match(line)) and found[1] != phases[-1][1]:
                phases.append((time, found[1]))
        seconds = collections.Counter()
        for (began, phase), (ended, _) in zip(phases, [*phases[1:], (stop["to"], "")]):
            seconds[phase] += ended - began
        self.note("Stop", stop["from"], stop["to"], command=self.commands, recorders=self.roles["recorders"])
        return ["Stop", "", "", f"{stop['to'] - stop['from']:,.0f}", ", ".join(f"{phase} {each:.0f} s" for phase, each in seconds.items())]

    def replay(self, replay):
        def row(phase, times, note=""):
            return [phase, *(f"{each - began:,.0f}" for each in marks(times)), note]

        def matches(pattern):
            return [(time, found) for time, line in replay["lines"] if (found := pattern.search(line))]

        began, report = replay["from"], replay["report"]
        slices = [Slice(found[1], found[2], self.tests[int(found[2]) - 1], time - float(found[3]), time) for time, found in matches(FINISHED)]
        slices = slices or [Slice("1", "1", self.tests[0], replay["to"] - report["seconds"], replay["to"])]
        hosts, restored = self.tests[:len(slices)], {found[1]: time for time, found in reversed(matches(RESTORED))}
        firsts, lasts = {each.database: each.loaded for each in reversed(slices)}, {each.database: each.ended for each in slices}
        loaded, ended = marks(firsts.values())[0], marks(lasts.values())[1]
        self.note("Until half were loaded", began, loaded, **{"test servers": hosts}, recorders=self.roles["recorders"], command=self.commands)
        self.note("Then until 90% had replayed", loaded, ended, **{"test servers": hosts}, command=self.commands)
        last = max(slices, key=lambda each: each.ended)
        self.note("The last slice's replay", last.loaded, last.ended, **{"its server": [last.host]})
        tries = collections.Counter(found[1] for _, found in matches(BEGUN))
        why = self.why_last(last, slices)
        if tries.total() > len(slices):
            stolen = max(self.use([host], loaded, ended).rate(lambda sample: sample["stolen"]) for host in hosts)
            why += (f" It had {tries[last.number]} tries, and all slices {tries.total()}."
                    f" The most that a host took from a server was {stolen:.1f} cores.")
        idle = [lasts[number] - first - sum(each.ended - each.loaded for each in slices if each.database == number) for number, first in firsts.items()]
        between = f" There were {len(slices)} slices, and the median server spent {statistics.median(idle):.0f} s between its own." * (len(slices) > len(firsts))
        return [*([row("Base restored", restored.values())] if restored else []),
                row("Planned, and loaded to the first cut", firsts.values()),
                row("Replayed", lasts.values(), why + between),
                ["Verdict", "", "", f"{replay['to'] - began:,.0f}", outcome(report)]]

    def used(self, run):
        return self.tests[:max(1, run["report"]["slices"])]

    def why_last(self, last, slices):
        def figures(one):
            used = self.use([one.host], one.loaded, one.ended)
            return (one.ended - one.loaded, used.rate(lambda sample: sample["stolen"]),
                    used.rate(lambda sample: sample["programs"].get("postgres", 0)) * used.seconds)

        own, usual = figures(last), [statistics.median(each) for each in zip(*map(figures, slices))]
        return (f"Slice {last.number} was last, with the median's figures in brackets. It was loaded"
                f" {last.loaded - statistics.median(each.loaded for each in slices):+.0f} s after it, and ran for {own[0]:.0f} s ({usual[0]:.0f})."
                f" Its host took {own[1]:.1f} cores ({usual[1]:.1f}), and its server computed for {own[2]:,.0f} s ({usual[2]:,.0f}).")

    def verdict(self, stop, replay):
        report, took = replay["report"], sum(step["to"] - step["from"] for step in (stop, replay))
        rows = [self.stop(stop), *self.replay(replay), ["**From the stop to the verdict**", "", "", f"**{took:,.0f}**", ""]]
        if direct := self.named("direct"):
            micros, cores = min(map(self.server_micros, direct)), self.cores(self.used(replay))
            limit = micros * report["requests"] / 1e6 / cores
            rows.append(["**The limit**", "", "", f"**{limit:,.0f}**",
                         f"The direct {micros:.0f} µs a request, on {cores} cores. The job took {took / limit:.1f} times that."])
        return [table(["Seconds from its command's start", "Half", "90%", "Last", ""], rows), waiting(report)]

    def lags(self, load, follow, stop):
        """By stretches of the load, up to the stop."""
        sent, planners = [figures_in(part, SENT) for part in load["parts"]], self.roles["planners"]
        series = [*([(lag["time"], lag[stage + "_seconds"]) for lag in follow["lags"]] for stage in ("sealing", "ordering")),
                  figures_in(follow, BEHIND),
                  [(sample["to"], sample["planner_live_mib"]) for host in set(planners) for sample in self.samples[host] if "planner_live_mib" in sample]]
        first, last = sent[0][0][0], min(sent[0][-1][0], stop["from"])
        step, rows = (last - first) / STRETCHES, []
        for began in (first + number * step for number in range(STRETCHES)):
            def within(points):
                return [(time, value) for time, value in points if began <= time <= began + step]

            rates = [(counts[-1][1] - counts[0][1]) / (counts[-1][0] - counts[0][0]) for counts in map(within, sent) if len(counts) > 1]
            rate = f"{sum(rates):,.0f}" if rates else ""
            cores = self.use(planners, began, began + step).rate(lambda sample: sample["programs"].get("planner", 0))
            rows.append([f"{began + step - first:,.0f}", rate, *(typical([value for _, value in within(each)]) for each in series), f"{cores:.1f}"])
        self.note("Following", first, last, **{"test servers": self.used(follow)}, planners=planners)
        return table(["Until second", "Production's requests a second", "Sealed, s behind: median (most)", "Ordered", "Replayed",
                      "Planner's live MiB", "Its cores"], rows)

    def ending(self, load, follow, stop):
        began, report = stop["from"], follow["report"]
        _, _, _, stopped, phases = self.stop(stop)
        rows = [["Stop", stopped, phases]]
        whole, early = ([time for time, line in follow["lines"] if pattern.search(line)] for pattern in (WHOLE, EARLY))
        for name, times in ("The follower has the last plan", whole[:1]), ("Replayed", whole[-1:]), ("The verdict before the scans", early):
            rows += [[name, f"{time - began:,.0f}", ""] for time in times]
        rows.append(["**The verdict**", f"**{follow['to'] - began:,.0f}**", outcome(report)])
        if direct := self.named("direct"):
            micros, cores = min(map(self.server_micros, direct)), self.cores(self.used(follow))
            limit = micros * load["result"]["requests_per_second"] * SEGMENT_SECONDS / 1e6 / cores
            rows.append(["**The limit**", f"**{limit:,.0f}**", f"One segment at the direct {micros:.0f} µs a request, on {cores} cores, with no scan"])
        self.note("From the stop to the verdict", began, follow["to"], production=self.roles["production"],
                  **{"test servers": self.used(follow)}, planners=self.roles["planners"])
        return table(["Seconds from the stop's start", "", ""], rows)

    def text(self):
        parts, replays = [self.loads()], self.named("replay")
        for steps in zip(self.named("recording"), self.named("follow"), self.named("stop")):
            parts += [self.lags(*steps), self.ending(*steps), waiting(steps[1]["report"])]
        flat_out = [replay for replay in replays if not replay["report"]["speed"]["behind_schedule"]["count"]]
        if flat_out and self.named("stop"):
            parts += self.verdict(self.named("stop")[0], flat_out[0])
        for report in (replay["report"] for replay in replays if replay not in flat_out):
            late = report["speed"]["behind_schedule"]
            parts.append(f"{report['requests']:,} requests {report['pace']} took {report['seconds']:.0f} s. The typical one ran"
                         f" {late['p50_micros'] / 1000:,.1f} ms late, and the slowest 1% over {late['p99_micros'] / 1000:,.1f} ms.")
        parts.append(table(["Phase", "Machines × cores", *STATES.values(), "Cores by program", "Busiest thread",
                            "MB/s sent", "Sessions on the server"], self.usage))
        return "\n\n".join(parts)
