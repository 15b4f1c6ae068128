"""Draws the nodes' faults from a seed. Every machine draws the same ones."""
import collections
import random
import tomllib

# First one recorder at a time fails, then one agent at a time, and then anything.
AGENTS_FROM = 35
STORM_FROM = 85
DISK_PERIOD = 40
REPLICATED = ("recorder", "store")

Fault = collections.namedtuple("Fault", "at kind node seconds")


def read_cluster(cluster):
    """Its nodes by name, and production's URL if that is PostgreSQL."""
    settings = tomllib.loads((cluster / "cluster.toml").read_text())
    return {node["name"]: node for node in settings["node"]}, settings.get("production")


def named(nodes, role, side=None):
    return [name for name, node in nodes.items() if node["role"] == role and node.get("side") == side]


def replicated_groups(nodes):
    test_stores = collections.defaultdict(list)
    for name in named(nodes, "store", "test"):
        test_stores[nodes[name].get("test_database", 1)].append(name)
    groups = [named(nodes, "recorder"), named(nodes, "store", "production"), *test_stores.values()]
    return [group[:3] for group in groups if group]


def schedule(nodes, postgres, seed, seconds):
    draw = random.Random(seed)
    faults = []
    for role, first, last in ("recorder", 2, AGENTS_FROM - 8), ("agent", AGENTS_FROM, STORM_FROM - 6):
        faults += [Fault(at, draw.choice(["kill", "pause"]), draw.choice(named(nodes, role)), 3)
                   for at in range(first, last, 7)]
    # A flipped byte counts as a bad disk until it is read. So a recorder that rots is its group's only victim.
    rotten = named(nodes, "recorder")[0] if seed % 2 == 0 else None
    if rotten:
        faults += [Fault(at, "rot", rotten, 0) for at in range(STORM_FROM, seconds)]
    for group in replicated_groups(nodes):
        for turn, at in enumerate(range(STORM_FROM, seconds - 10, DISK_PERIOD)):
            if turn % 2 == 0:
                victim = rotten if rotten in group else draw.choice(group)
            flips = nodes[victim]["role"] == "store" and draw.random() < 0.25
            faults.append(Fault(at, "flip a byte" if flips else "swap disks", victim, 2))
            if draw.random() < 0.4:
                faults += [Fault(at + 1, "kill", name, 1) for name in group if name != victim]
    at = STORM_FROM
    while (at := at + draw.uniform(0.5, 3.5)) < seconds - 10:
        name = draw.choice(list(nodes))
        node = nodes[name]
        # A disk is spoilt only while its peers have caught up, so they get time for that.
        if node["role"] in REPLICATED and (at - STORM_FROM) % DISK_PERIOD > DISK_PERIOD - 10:
            continue
        # These deaths end a capture or a replay, so the driver picks their moment.
        spared = node["role"] == "gateway" and (postgres or node["side"] == "production")
        kind = "pause" if spared else draw.choice(["kill", "pause"])
        faults.append(Fault(at, kind, name, draw.uniform(0.3, 7 if kind == "pause" else 4)))
    return sorted(it for it in faults if it.at < seconds)
