"""Shows that the judge can fail: spoils a good record in one way at a time, and expects a broken promise."""
import json
import multiprocessing
import os

from judges import captures, follow, gaps, graphs, harm, isolation, judge, modes, replays, scenes, sql, staged, tries


def middle(items):
    return items[len(items) // 2]


def complete(run):
    return next(it for it in run.captures if it.exports)


def confirmed_append(run):
    capture = complete(run)
    return middle([it.last for it in run.transactions
                   if it.last.verb == "append" and it.outcome() == "confirmed" and capture.surely_holds(it)])


def read_of_two_tags(run):
    return middle([it.last for it in run.transactions
                   if it.last.verb == "read" and it.last.rows and it.last.rows[0][-1].count(",") > 2])


def change_state(run, change, **which):
    original, views = run.state, run.having("view", **which)
    run.state = lambda view: change(original(view)) if view in views else original(view)


def lose_a_commit(run):
    statement = confirmed_append(run)
    key = statement.written_key()
    run.final[key] = run.final[key].replace(f"{statement.tag},", "")


def read_an_old_value(run):
    read_of_two_tags(run).rows[0][-1] = ""


def read_a_later_value(run):
    statement = middle([it.last for it in run.transactions if it.last.verb == "read" and it.last.rows
                        and run.final.get(it.last.keys[0], "").count(",") > it.last.rows[0][-1].count(",") + 15])
    statement.rows[0][-1] = run.final[statement.keys[0]]


def miss_a_row_in_the_base(run):
    change_state(run, lambda state: dict(list(state.items())[1:]), what="base")


def drop_a_request(run):
    requests = complete(run).requests
    del requests[middle([number for number, it in requests.items() if it["type"] == "read"])]


def accept_a_gap(run):
    next(it for it in run.having("returned", code=3) if it["words"][0] == "plan")["code"] = 0


def change_a_later_export(run):
    complete(run).exports[-1]["sha256"] = ""


def change_a_plan(run):
    next(it for it in run.captures if len(it.graphs) > 1).graphs[1]["plan"]["digest"] = ""


def drop_edges(run):
    capture = complete(run)
    for number, sources in capture.predecessors.items():
        if number % 100 == 0:
            del sources[:-1]


def apply_a_write_twice(run):
    statement = confirmed_append(run)
    key = statement.written_key()
    change_state(run, lambda state: state | {key: state.get(key, "") + f"{statement.tag},"}, what="end", kind="clean")


def ignore_the_graph(run):
    """This one is real: the run that was made with --unordered."""
    run.having("replayed", kind="unordered")[0]["kind"] = "clean"


def planted_probes(run):
    mismatches = run.mismatches(run.having("replayed", kind="planted")[0])
    return mismatches, [it for it in mismatches if "FROM receipts" in it["statement"] and len(it["path"]) > 1]


def hide_a_mismatch(run):
    mismatches, probes = planted_probes(run)
    mismatches.remove(middle(probes))
    run.having("replayed", kind="planted")[0]["run"]["mismatches"] -= 1


def report_a_mismatch_twice(run):
    mismatches, probes = planted_probes(run)
    mismatches.append(middle(probes))


def bend_a_path(run):
    middle(planted_probes(run)[1])["path"][0] += 1


def report_noise(run):
    run.mismatches(run.having("replayed", kind="clean")[0]).append({})


def stall(run):
    call = run.having("returned", kind="clean")[0]
    call["output"] = json.dumps(json.loads(call["output"]) | {"longest_stall_ms": 2500})


def exit_with_zero_on_regressions(run):
    run.having("returned", kind="planted", code=1)[0]["code"] = 0


def let_a_node_stop(run):
    run.faults.append({"event": "exit", "at": 0, "code": 4, "host": "", "role": "recorder", "side": None})


def make_a_gap_for_no_reason(run):
    run.faults = [it for it in run.faults if it["role"] not in ("gateway", "machine")]


def trim_an_overflow(run):
    next(it for it in run.captures if it.name.startswith("overflow")).verdict["state"] = "complete"


def make_clients_wait_for_recorders(run):
    capture = next(it for it in run.captures if it.name.startswith("overflow"))
    for transaction in run.transactions:
        if 5 < transaction.last.answered - capture.starting[1] < 7:
            transaction.last.answered = capture.starting[1] + 7


def go_on_in_a_pause(run):
    resume = run.having("invoked", words=["resume", "--json"])[0]
    [it for it in run.having("pulse") if it["at"] < resume["at"]][-1]["receipts"] += 1


def go_on_after_a_cancel(run):
    run.having("pulse", kind="cancelled")[-1]["receipts"] += 1


def keep_a_session_after_a_cancel(run):
    run.having("cancelled")[0]["sessions"].append(["BEGIN"])


def pass_the_last_request(run):
    run.having("view", what="until")[0]["until"] -= 50


def leave_a_copy_damaged(run):
    call = next(it for it in run.having("returned") if "flipped" in it)
    call["output"] = json.dumps(json.loads(call["output"]) | {"fewest_copies": 2})


def replay_without_a_lost_part(run):
    next(it for it in run.having("returned") if "lost" in it and it["words"][0] == "replay")["code"] = 0


def wait_out_a_jump(run):
    for call in run.having("returned", capture="ahead", kind="clean"):
        call["output"] = json.dumps(json.loads(call["output"]) | {"seconds": 3600})


def trim_after_a_jump(run):
    run.having("stopped", capture="late")[0]["verdict"].update(state="complete", requests=1)


def change_a_first_cause(run):
    run.mismatches(run.having("causes")[1])[0]["cause"] = 0


def serve_an_older_restore(run):
    first, second = run.having("restored")[:2]
    second["served"] = first["served"]


def change_file(run, name, change):
    original = run.load
    run.load = lambda it: change(original(it)) if it == name else original(it)


def return_other_rows(run):
    change_file(run, run.having("replayed", kind="clean")[0]["executions"],
                lambda rows: [[tag, row + "x" * (tag % 50 == 0)] for tag, row in rows])


def run_statements_twice(run):
    change_file(run, run.having("replayed", kind="clean")[0]["executions"],
                lambda rows: rows + [it for it in rows if it[0] % 50 == 0])


def end_with_other_rows(run):
    change_state(run, lambda state: state | {"audit": None}, what="end", kind="clean")


def report_a_spared_request(run):
    middle(run.mismatches(run.having("replayed", kind="planted")[0])).update(statement="COMMIT", parameters=[])


def hide_mismatches(run):
    replay = run.having("replayed", kind="planted")[0]
    del run.mismatches(replay)[1:]
    change_file(run, run.having("report", restored=replay["restored"])[-1]["file"], lambda it: it | {"undecidable": 0})


def sliced(run, kind):
    return run.having("replayed as", kind=kind, shape="sliced")[0]


def report_noise_in_a_slice(run):
    run.mismatches(sliced(run, "clean")).append({})


def hide_a_slices_mismatches(run):
    replay = sliced(run, "planted")
    mismatches = run.mismatches(replay)
    del mismatches[len(mismatches) // 2:]
    replay["run"]["mismatches"] = len(mismatches)


def judge_a_request_twice(run):
    for call in run.having("returned", kind="clean", code=0):
        answer = json.loads(call["output"])
        call["output"] = json.dumps(answer | {"requests": answer["requests"] + 1})


def lose_a_write_in_a_stretch(run):
    change_state(run, lambda state: {key: value for key, value in state.items() if key % 100}, what="tail")


def report_beyond_a_stretch(run):
    stretch, whole = (run.having("replayed as", kind="planted", shape=it)[0] for it in ("stretch", "whole"))
    run.mismatches(stretch).extend(run.mismatches(whole)[-20:])


def salvaged_case(run):
    return gaps.Case(run, next(it for it in run.having("recorded") if it["salvaged"]))


def trim_a_salvage(run):
    del salvaged_case(run).calm["reads"][::50]


def hide_what_is_missing(run):
    salvaged_case(run).calm["run"]["missing"] = []


def lose_a_bridged_commit(run):
    case = salvaged_case(run)
    case.calm["done"].remove(max(gaps.committed(case.in_window())))


def read_another_value(run):
    salvaged_case(run).calm["reads"][0][1] += 1


def followed(run):
    return next(it for it in run.having("followed") if "graph" in it)


def follow_to_another_value(run):
    runs = followed(run)["databases"][-1]
    runs[-1] = runs[-1]._replace(value=runs[-1].value + 1)


def lose_a_followed_commit(run):
    del followed(run)["done"][::50]


def follow_twice(run):
    runs = followed(run)["databases"][-1]
    runs.append(next(it for it in runs if not it.undone))


def follow_beyond_the_capture(run):
    followed(run)["databases"][-1].append(tries.Run(1, 0, "1", False))


def skip_a_segment(run):
    databases = followed(run)["databases"]
    skipped = {it.read for it in databases[-1][len(databases[-1]) // 2:][:100]}
    databases[:] = [[it for it in runs if it.read not in skipped] for runs in databases]


def follow_another_graph(run):
    followed(run)["graph"] = "another"


def renumber_mismatches(run):
    followed(run)["mismatches"].append(1)


def add_a_transaction(run, **facts):
    """In the first case, long before its faults."""
    harm.statements(run, run.having("recorded")[0], "orders").append(
        {"op": 0, "sent": 0, "at": 0, "reads": [], "outcome": "none", "direct": False, "replica": False} | facts)


def fail_a_client(run):
    add_a_transaction(run, error="lost")


def hold_a_client(run):
    add_a_transaction(run, at=2)


LISTS = {
    lose_a_commit: isolation.DURABLE,
    read_an_old_value: isolation.ISOLATED,
    read_a_later_value: isolation.ISOLATED,
    miss_a_row_in_the_base: isolation.EDGES,
    drop_a_request: captures.EXACT,
    accept_a_gap: captures.GAPS,
    change_a_later_export: captures.KEPT,
    change_a_plan: captures.PLANS,
    drop_edges: graphs.SUFFICIENT,
    apply_a_write_twice: replays.ONCE,
    ignore_the_graph: replays.ORDERED,
    hide_a_mismatch: replays.REPORTED,
    report_a_mismatch_twice: replays.REPORTED,
    bend_a_path: replays.REPORTED,
    report_noise: replays.NO_NOISE,
    stall: replays.STALLS,
    exit_with_zero_on_regressions: judge.CODES,
    let_a_node_stop: judge.RECOVERS,
    make_a_gap_for_no_reason: captures.GAPS,
}
SCENES = {
    trim_an_overflow: captures.GAPS,
    make_clients_wait_for_recorders: captures.UNHINDERED,
    go_on_in_a_pause: scenes.STEERED,
    go_on_after_a_cancel: scenes.STEERED,
    keep_a_session_after_a_cancel: scenes.STEERED,
    pass_the_last_request: scenes.STEERED,
    leave_a_copy_damaged: scenes.DAMAGE,
    replay_without_a_lost_part: scenes.DAMAGE,
    wait_out_a_jump: scenes.CLOCKS,
    trim_after_a_jump: captures.EXACT,
    change_a_first_cause: scenes.CAUSES,
}
SQL = {
    report_noise: replays.NO_NOISE,
    return_other_rows: sql.HONEST,
    run_statements_twice: sql.HONEST,
    end_with_other_rows: sql.HONEST,
    report_a_spared_request: replays.NO_NOISE,
    hide_mismatches: replays.REPORTED,
    serve_an_older_restore: replays.NEWEST,
}
MODES = {
    report_noise_in_a_slice: replays.NO_NOISE,
    hide_a_slices_mismatches: replays.REPORTED,
    judge_a_request_twice: modes.AS_ASKED,
    lose_a_write_in_a_stretch: replays.ONCE,
    report_beyond_a_stretch: modes.AS_ASKED,
}
GAPS = {
    trim_a_salvage: gaps.NAMED,
    hide_what_is_missing: gaps.NAMED,
    lose_a_bridged_commit: gaps.BRIDGED,
    read_another_value: replays.ORDERED,
}
FOLLOW = {
    follow_to_another_value: replays.ORDERED,
    lose_a_followed_commit: gaps.BRIDGED,
    follow_twice: replays.ONCE,
    follow_beyond_the_capture: follow.AS_PLAIN,
    skip_a_segment: captures.EXACT,
    follow_another_graph: captures.PLANS,
    renumber_mismatches: follow.AS_PLAIN,
    fail_a_client: follow.AS_DIRECT,
    hold_a_client: follow.AS_DIRECT,
}
PLANTS = {"follow": FOLLOW, "fleet": FOLLOW, "gaps": GAPS, "lists": LISTS, "modes": MODES, "scenes": SCENES, "sql": SQL}

# For each rule of the staged jobs, facts that must break it.
WRONG_FACTS = {
    "as undisturbed": {"misread": [1]},
    "whole": {"least": 10 ** 9, "span": [0, 0]},
    "paced": {"span": [10, 0]},
    "consistent": {"run": {"code": 4}},
    "no noise": {"run": {"code": 1, "mismatches": 1}},
    "regressions": {"run": {"code": 0}},
    "lock wait": {"run": {"code": 1, "mismatches": 1}},
    "resumed": {"run": {"code": 4}},
    "gap": {"verdict": {"code": 0}},
    "refused": {"answer": {"code": 0}},
    "same": {"outputs": ["one", "another"]},
    "private": {"leaks": ["a log"]},
    "not run": {"ran_again": True},
    "start": {"longest": 1.5},
    "counts": {"captured": -1},
    "survived": {"died": ["a store node"]},
    "gave way": {"answer": {"code": -9}},
    "counters": {"after": [0] * 420},
    "replaced": {"old": "the same", "new": "the same"},
    "unhindered": {"statements": [{"event": "answered", "sent": 0, "at": 1.5}]},
    "complete": {"verdict": {"code": 3}},
    "aborted": {"shown": {"code": 0}},
    "left nothing": {"sessions": ["COPY"]},
    "stopped follower": {"run": {"code": 0}},
    "stopped": {"run": {"code": 1}},
}


class WrongFacts:
    """Gives them to every case of one rule."""

    def __init__(self, rule):
        self.rule, self.__name__ = rule, f"wrong facts for `{rule}`"

    def __call__(self, run):
        for observed in run.having("observed", rule=self.rule):
            observed.update(WRONG_FACTS[self.rule])


def violations(folder, plant):
    run = judge.Run(folder)
    if plant:
        plant(run)
    return {promise: len(found) for promise, found in judge.judge(run).violations.items()}


def all_are_caught(folder):
    run = judge.Run(folder)
    rules = {it["rule"] for it in run.having("observed")}
    plants = PLANTS.get(run.job, {}) | {WrongFacts(it): staged.RULES[it][0] for it in sorted(rules)}
    if not run.having("returned", capture="ahead"):
        plants.pop(wait_out_a_jump, None)
        plants.pop(trim_after_a_jump, None)
    if run.postgres:
        plants.pop(change_a_first_cause, None)
    else:
        plants.pop(lose_a_bridged_commit, None)
        plants.pop(read_another_value, None)
    if stall in plants and not replays.met_only_lost_agents(run, run.having("returned", kind="clean")[0]):
        del plants[stall]
    with multiprocessing.Pool(min(8, os.cpu_count())) as pool:
        before, *after = pool.starmap(violations, [(folder, it) for it in [None, *plants]], chunksize=1)
    caught = [found.get(promise, 0) > before.get(promise, 0) for found, promise in zip(after, plants.values())]
    for plant, was_caught in zip(plants, caught):
        print("caught:" if was_caught else "MISSED:", plant.__name__.replace("_", " "))
    return all(caught)
