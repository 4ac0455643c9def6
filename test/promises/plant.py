"""Shows that the judge can fail. Each plant alters a saved record, in memory, and the named rule must then find more than it did."""
import concurrent.futures
import os
import random

from judge import NEVER, Judge, load, report

PLANTS = {}
PLACES = 3  # at which each is tried


def plant(rule, act="storm-8"):
    """Registers f(judge, events, random), which returns the altered events. The judge has indexed the same events."""
    def register(f):
        PLANTS[f.__name__.replace("_", " ")] = f, rule, act
        return f
    return register


def plain(j, prefix):
    """First deliveries, unflagged and never repeated, of saved messages in the queues whose names start so."""
    return [d for d in j.kind["deliver"] if d["q"].startswith(prefix) and not d["flag"] and d["wire"]
            and len(j.copies[d["q"], d["id"]]) == 1 and j.messages[d["id"]].saved()]


def neighbours(j, r, prefix):
    found = sorted(plain(j, prefix), key=lambda d: (d["s"], d["tag"]))
    return r.choice([(a, b) for a, b in zip(found, found[1:]) if a["s"] == b["s"] and j.messages[a["id"]].before(j.messages[b["id"]])])


def without(events, d):
    return [e for e in events if not (e["e"] in ("deliver", "settle") and (e["q"], e["id"]) == (d["q"], d["id"]))]


def change(event, events, **fields):
    event.update(fields)
    return events


@plant("lost")
def a_loss(j, events, r):
    return without(events, r.choice(plain(j, "shared")))


@plant("lost")
def a_requeued_message_that_never_returns(j, events, r):
    e = r.choice([e for e in j.kind["settle"] if e["how"] == "requeue" and e["q"].startswith("shared") and j.messages[e["id"]].saved()
                  and j.done.get((e["q"], e["id"]), 0) > e["t"]])
    return [x for x in events if not (x["e"] in ("deliver", "settle") and x["id"] == e["id"] and x["t"] > e["t"])]


@plant("fan-out")
def a_loss_in_one_of_several_queues(j, events, r):
    return without(events, r.choice([d for d in plain(j, "fan") if len(j.messages[d["id"]].to) > 1]))


@plant("reorder")
def a_reorder(j, events, r):
    a, b = neighbours(j, r, "shared")
    a["id"], a["size"], b["id"], b["size"] = b["id"], b["size"], a["id"], a["size"]
    return events


@plant("gap")
def a_gap_that_is_filled_later_and_flagged(j, events, r):
    a, b = neighbours(j, r, "solo")
    a.update(t=b["t"] + 1e-6, wire=b["wire"] + 1e-6, flag=True)
    return events


@plant("unflagged-repeat")
def an_unflagged_repeat(j, events, r):
    return change(r.choice([c[-1] for c in j.copies.values() if len(c) > 1 and not c[0]["flag"] and c[-1]["flag"]]), events, flag=False)


@plant("unflagged-repeat")
def an_unflagged_copy_just_after_a_flagged_one(j, events, r):
    d = r.choice(plain(j, "shared"))
    other = next(s for s in j.node if s != d["s"])
    return events + [{**d, "s": other, "flag": True, "wire": d["wire"] - 0.001, "t": d["t"] + 0.5}]


@plant("phantom")
def a_phantom(j, events, r):
    return events + [{**r.choice(plain(j, "shared")), "id": "m0"}]


@plant("phantom")
def an_altered_body(j, events, r):
    return change(r.choice(plain(j, "deep")), events, intact=False)


@plant("false-confirm", act="outage")
def a_false_confirm_without_a_majority(j, events, r):
    o = j.kind["outage"][0]
    m = r.choice([m for m in j.messages.values() if o["t0"] < m.sent and m.nacked < o["t"] and m.to and m.to[0] in o["queues"] and j.node[m.session] == o["node"]])
    return change(next(e for e in j.kind["nack"] if e["id"] == m.id), events, e="confirm")


@plant("false-confirm", act="outage")
def a_false_confirm_by_a_node_that_is_cut_off(j, events, r):
    o = j.kind["cut-off"][0]
    m = r.choice([m for m in j.messages.values() if o["t0"] < m.sent < o["t0"] + 10 and j.node[m.session] == o["node"] and m.to and m.to[0] in j.traits and not m.tx])
    return events + [{"e": "confirm", "id": m.id, "t": m.sent + 0.01}]


@plant("members")
def a_ghost_member(j, events, r):
    survey = r.choice(j.kind["rest"])["survey"]
    q, where = r.choice(sorted(survey["queues"].items()))
    survey["replicas"][r.choice([n for n, c in survey["replicas"].items() if c and q not in c])][q] = ["follower", where["voters"], 5]
    return events


@plant("members")
def a_ghost_among_the_voters_of_one_copy(j, events, r):
    copies = r.choice([c for c in r.choice(j.kind["rest"])["survey"]["replicas"].values() if c])
    copies[r.choice(sorted(copies))][1].append("n99")
    return events


@plant("members")
def a_missing_copy(j, events, r):
    r.choice([c for c in r.choice(j.kind["rest"])["survey"]["replicas"].values() if c]).popitem()
    return events


@plant("erased", act="dead")
def data_on_a_removed_node(j, events, r):
    bodies = r.choice([e for e in j.kind["rest"] if e["survey"]["bodies"]])["survey"]["bodies"]
    bodies[min(bodies)] = ["./some/file"]
    return events


@plant("too-few-voters")
def a_queue_down_to_one_copy(j, events, r):
    e = r.choice([e for e in j.kind["replicas"] if e["t"] > j.kind["rest"][0]["t"] and e["copies"].get("solo0", [""])[0] == "leader"])
    e["copies"]["solo0"][1] = [e["node"]]
    return events


@plant("tx-rollback")
def a_delivery_of_what_was_rolled_back(j, events, r):
    m = j.messages[r.choice(j.kind["rollback"])["ids"][0]]
    return events + [{**plain(j, m.to[0])[-1], "id": m.id, "size": m.size}]


@plant("misroute")
def a_message_in_the_wrong_queue(j, events, r):
    return events + [{**r.choice(plain(j, "fan3")), "q": "fan0"}]


@plant("bind")
def a_stale_route(j, events, r):
    bind = r.choice([e for e in j.kind["op"] if e["op"] == "bind" and e["result"] == "ok"])
    return events + [{"e": "publish", "t": bind["t"] + 1e-6, "s": bind["s"], "id": "m0", "to": [bind["q"]], "size": 1, "x": bind["q"], "key": bind["key"], "changing": True},
                     {"e": "return", "t": bind["t"] + 2e-6, "id": "m0"}, {"e": "confirm", "t": bind["t"] + 3e-6, "id": "m0"}]


@plant("empty-get")
def a_false_empty(j, events, r):
    d = r.choice(plain(j, "ledger"))
    return events + [{"e": "op", "op": "get", "q": d["q"], "s": d["s"], "t0": d["t"] - 2e-6, "t": d["t"] - 1e-6, "result": "empty"}]


@plant("count", act="outage")
def a_stale_count(j, events, r):
    return change(r.choice([e for e in j.kind["op"] if e["q"] == "capped" and e.get("n", 0) > 3 and e["t"] < j.kind["calm"][0]["t"]]), events, n=0)


@plant("dead-letter")
def a_dead_letter_that_arrives_twice(j, events, r):
    d = r.choice(plain(j, "rejected"))
    return events + [{**d, "flag": True, "tag": d["tag"] + 1, "t": d["t"] + 1e-6}]


@plant("ttl-early")
def an_early_expiry(j, events, r):
    d = r.choice(plain(j, "expired"))
    return change(d, events, t=j.messages[d["id"]].sent + 1)


@plant("converged", act="dead")
def converged_in_mid_drain(j, events, r):
    return change(r.choice([s for s in j.kind["status"] if any(n[0] == "draining" for n in s["nodes"].values())]), events, converged=True)


@plant("link-nack", act="outage")
def a_nack_over_a_broken_link(j, events, r):
    calm = next(e for e in j.kind["calm"] if e["rule"] == "link")
    return change(r.choice([e for e in j.kind["confirm"] if calm["t0"] < j.messages[e["id"]].sent and e["t"] < calm["t"]
                            and j.messages[e["id"]].to == ["solo0"] and j.messages[e["id"]].nacked == NEVER]), events, e="nack")


def attempt(job):
    """Returns the rules' findings for the act with this plant in it, or as it is."""
    folder, name, place = job
    events = load(folder)
    try:
        return Judge(PLANTS[name][0](Judge(events), events, random.Random(place)) if name else events).verdicts()
    except (IndexError, StopIteration, KeyError):
        return None


def main(out):
    acts = sorted({act for _, _, act in PLANTS.values()})
    jobs = [(out / act, None, 0) for act in acts] + [(out / act, name, place) for name, (_, _, act) in PLANTS.items() for place in range(PLACES)]
    with concurrent.futures.ProcessPoolExecutor(min(6, len(os.sched_getaffinity(0)))) as pool:
        results = dict(zip(jobs, pool.map(attempt, jobs)))
    missed = 0
    for name, (_, rule, act) in PLANTS.items():
        known = set(results[out / act, None, 0][1].get(rule, []))
        tried = [result for place in range(PLACES) if (result := results[out / act, name, place])]
        caught = [result for result in tried if set(result[1].get(rule, [])) - known]
        numbers = [number for number, verdict, line in report({act: caught[0]}) if verdict == "BROKEN" and f"{rule} x" in line] if caught else []
        whole = bool(numbers) and len(caught) == len(tried)
        missed += not whole
        print(f"{'CAUGHT' if whole else 'MISSED' if tried else 'NO PLACE'} {name}: {len(caught)} of {len(tried)}, by {rule} ({' '.join(numbers)})")
    # Without its faults, a record says nothing about false confirms or heals; without its end, nothing about loss.
    for kinds, number in (("away", "cut"), "P4"), (("rest",), "P5"), (("finished",), "P1"):
        events = [e for e in load(out / "storm-8") if e["e"] not in kinds]
        verdict = next(verdict for n, verdict, _ in report({"storm-8": Judge(events).verdicts()}) if n == number)
        missed += verdict != "NOT EXERCISED"
        print(f"{'CAUGHT' if verdict == 'NOT EXERCISED' else 'MISSED'} a record without {' and '.join(kinds)} events: {number} is {verdict}")
    print(f"{len(PLANTS) + 3 - missed} caught, {missed} not")
    return 1 if missed else 0
