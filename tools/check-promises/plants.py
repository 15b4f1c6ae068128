"""Shows that the judge can fail: spoils a good record in one way at a time, and expects a broken promise."""
import json
import multiprocessing

import captures
import isolation
import judge
import replays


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


PLANTS = {
    lose_a_commit: isolation.DURABLE,
    read_an_old_value: isolation.ISOLATED,
    read_a_later_value: isolation.ISOLATED,
    miss_a_row_in_the_base: isolation.EDGES,
    drop_a_request: captures.EXACT,
    accept_a_gap: captures.GAPS,
    change_a_later_export: captures.KEPT,
    change_a_plan: captures.PLANS,
    apply_a_write_twice: replays.ONCE,
    ignore_the_graph: replays.ORDERED,
    hide_a_mismatch: replays.REPORTED,
    report_a_mismatch_twice: replays.REPORTED,
    bend_a_path: replays.REPORTED,
    report_noise: replays.NO_NOISE,
    stall: replays.STALLS,
    exit_with_zero_on_regressions: judge.CODES,
}


def violations(folder, plant):
    run = judge.Run(folder)
    if plant:
        plant(run)
    return {promise: len(found) for promise, found in judge.judge(run).violations.items()}


def all_are_caught(folder):
    with multiprocessing.Pool(4) as pool:
        before, *after = pool.starmap(violations, [(folder, it) for it in [None, *PLANTS]], chunksize=1)
    caught = [found.get(promise, 0) > before.get(promise, 0) for found, promise in zip(after, PLANTS.values())]
    for plant, was_caught in zip(PLANTS, caught):
        print("caught:" if was_caught else "MISSED:", plant.__name__.replace("_", " "))
    return all(caught)
