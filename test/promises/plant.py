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


def kept_files(j, r):
    """What is known of a drained node's set-aside folders, and the files there that hold bodies."""
    surveys = [e["survey"] for e in j.kind["rest"]]
    return r.choice([(survey["aside"][n], files) for survey in surveys for n, files in survey["bodies"].items() if files])


@plant("erased", act="salvage-stays")
def data_beside_the_set_aside_files(j, events, r):
    kept_files(j, r)[1].append("./some/file")
    return events


@plant("erased", act="salvage-stays")
def set_aside_files_that_status_does_not_count(j, events, r):
    kept_files(j, r)[0]["total"] -= 1
    return events


@plant("erased", act="salvage-stays")
def set_aside_files_that_status_does_not_name(j, events, r):
    kept_files(j, r)[0]["listed"].pop()
    return events


@plant("erased", act="salvage-stays")
def a_copy_that_is_set_aside_though_nobody_gave_it_up(j, events, r):
    aside, files = kept_files(j, r)
    aside["given_up"].remove(aside["folders"][files[0].split("/")[1]][0])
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


# Priorities, delays and the hash exchange

def swap(a, b, events):
    """Exchanges what two deliveries carried."""
    for field in "id", "size", "priority", "delay", "key":
        a[field], b[field] = b.get(field), a.get(field)
    return events


def in_one_lane(j, r, q):
    """Two first deliveries on one channel, of which the first must come first."""
    found = plain(j, q)
    return r.choice([(a, b) for i, a in enumerate(found) for b in found[i + 1:i + 40] if a["s"] == b["s"] and j.messages[a["id"]].before(j.messages[b["id"]])])


def delayed(j, r, q):
    return r.choice([d for d in plain(j, q) if j.messages[d["id"]].delay >= 1000])


def waited(j, q):
    return [d for d in plain(j, q) if j.messages[d["id"]].delay > 0]


@plant("priority-first", act="deep-features")
def a_low_priority_before_a_high_one(j, events, r):
    found = [d for d in plain(j, "ranked") if j.messages[d["id"]].n < 20000]
    return swap(*r.choice([(a, b) for a, b in zip(found, found[500:]) if j.messages[a["id"]].lane > j.messages[b["id"]].lane]), events)


@plant("priority-kept", act="deep-features")
def a_priority_that_is_dropped(j, events, r):
    return change(r.choice([d for d in plain(j, "ranked") if d.get("priority") == 0]), events, priority=None)


@plant("priority-lost", act="deep-features")
def a_loss_in_a_queue_with_priorities(j, events, r):
    return without(events, r.choice(plain(j, "ranked")))


@plant("priority-order", act="deep-features")
def a_reorder_within_a_priority(j, events, r):
    return swap(*in_one_lane(j, r, "ranked"), events)


@plant("delay-lost", act="deep-features")
def a_delayed_message_that_never_comes(j, events, r):
    return without(events, delayed(j, r, "due"))


@plant("delay-once", act="deep-features")
def a_delayed_message_that_arrives_twice(j, events, r):
    d = delayed(j, r, "due-unread")
    return events + [{**d, "flag": True, "tag": d["tag"] + 1, "t": d["t"] + 1e-6}]


@plant("delay-early", act="deep-features")
def a_message_that_comes_20_ms_early(j, events, r):
    m = j.messages[(d := delayed(j, r, "due"))["id"]]
    return change(d, events, t=m.sent + m.delay / 1000 - 0.02)


@plant("delay-late", act="deep-features")
def a_message_that_is_later_than_all_faults_explain(j, events, r):
    d = r.choice([d for d in waited(j, "due") if d["q"] == "due" and d["t"] < j.kind["away"][0]["t"]])
    late = d["t"] + 15 + sum(b - a + 10 for a, b, _ in j.faults())
    j.kind["stopping"][0]["t"] = late
    return change(d, events, t=late)


@plant("delay-order", act="deep-features")
def a_reorder_of_equal_delays(j, events, r):
    found = waited(j, "due-unread")
    return swap(*r.choice([(a, b) for a, b in zip(found, found[1:]) if j.messages[a["id"]].before(j.messages[b["id"]])]), events)


@plant("delay-header", act="deep-features")
def a_delay_that_stays_positive(j, events, r):
    return change(d := delayed(j, r, "due"), events, delay=-d["delay"])


@plant("delay-return", act="storm-features")
def a_return_of_a_message_that_was_to_wait(j, events, r):
    m = r.choice([m for m in j.messages.values() if m.delay and m.saved() and not m.to])
    return events + [{"e": "return", "id": m.id, "t": m.confirmed - 1e-6}]


@plant("hash-stable", act="storm-features")
def a_key_that_goes_to_another_queue(j, events, r):
    return change(r.choice(plain(j, "hashed0")), events, q="hashed1")


@plant("hash-lost", act="storm-features")
def a_loss_behind_a_hash_exchange(j, events, r):
    return without(events, r.choice(plain(j, "hashed")))


@plant("hash-order", act="storm-features")
def a_reorder_behind_a_hash_exchange(j, events, r):
    return swap(*in_one_lane(j, r, "hashed2"), events)


# Commands that move messages

def plant_copying(tool, act, queue):
    def lose(j, events, r):
        return without(events, r.choice(plain(j, queue)))

    def reorder(j, events, r):
        return swap(*in_one_lane(j, r, queue), events)

    def repeat(j, events, r):
        return events + [{**d, "marked": True, "t": d["t"] + 1e-6} for d in r.sample(plain(j, queue), 1 + sum(e["repeats"] for e in j.kind["interruption"] if queue in e["queues"]))]

    def reroute(j, events, r):
        return change(r.choice([d for d in plain(j, queue) if "x" in d]), events, key=queue)

    PLANTS[f"a loss in {tool}"] = lose, f"{tool}-lost", act
    PLANTS[f"a reorder in {tool}"] = reorder, f"{tool}-order", act
    PLANTS[f"one repeat too many in {tool}"] = repeat, f"{tool}-repeats", act
    if tool != "republish":
        PLANTS[f"a routing key that {tool} changes"] = reroute, f"{tool}-route", act


plant_copying("migrate", "migrate-in", "interrupt-quorum")
plant_copying("move-back", "daily", "work0")
plant_copying("republish", "back-up", "orders")


@plant("migrate-marked", act="migrate-in")
def an_unmarked_repeat_in_migrate(j, events, r):
    d = r.choice([d for d in plain(j, "mover-") if not d.get("marked")])
    return events + [{**d, "t": d["t"] + 1e-6}]


@plant("peek", act="daily")
def a_peek_that_skips_a_message(j, events, r):
    r.choice(j.kind["peek"])["ids"].pop(0)
    return events


@plant("peek-trace", act="daily")
def a_peek_that_flags(j, events, r):
    return change(r.choice(plain(j, "deep")), events, flag=True)


@plant("wreck", act="wreck")
def a_salvage_that_gives_up_more_than_it_lists(j, events, r):
    victim = j.messages[j.kind["wrecked"][0]["id"]]
    return without(events, r.choice([d for d in plain(j, "deep") if abs(j.messages[d["id"]].n - victim.n) < 60]))


# Runbooks, attacks, and what outlives its time

def plant_loss(rule, act, prefix):
    def lose(j, events, r):
        last = max([e["t"] for e in j.kind["hazard"] if e["rule"] == rule], default=NEVER)
        return without(events, r.choice([d for d in plain(j, prefix) if j.messages[d["id"]].confirmed < last < d["t"] or last == NEVER]))
    PLANTS[f"a loss in {act}, under {rule}"] = lose, rule, act


for place in [("late-purge", "unanswered", "left-purge"), ("late-delete", "unanswered", "left-delete"), ("orphaned", "unanswered", "orphans"),
              ("founded", "founding", "founded"), ("after-recovery", "after-recovery", "q"), ("restore", "back-up", "q"), ("sick-disk", "sick-disks", "deep")]:
    plant_loss(*place)


@plant("founded", act="founding")
def a_queue_that_is_founded_on_one_disk(j, events, r):
    e, q = r.choice([(e, q) for e in j.kind["replicas"] for q, c in e["copies"].items() if c[0] == "leader" and q in j.traits and q.startswith("founded")])
    e["copies"][q][1] = [e["node"]]
    return events


@plant("in-use", act="unanswered")
def a_queue_that_expires_under_its_consumer(j, events, r):
    return change(r.choice([e for e in j.kind["tenancy"] if e["kind"] == "expires" and e["result"] == "ok"]), events, result="cancelled")


@plant("revoked-in-fault", act="storm-3")
def a_login_after_a_revocation(j, events, r):
    e = r.choice(j.kind["revocation"])
    return events + [{"e": "login", "user": e["user"], "node": "n1", "t0": e["t"] + 61, "t": e["t"] + 61.1, "ok": True}]


@plant("roll-nack", act="roll")
def a_nack_in_a_roll(j, events, r):
    calm = r.choice(j.kind["calm"])
    return change(r.choice([e for e in j.kind["confirm"] if calm["t0"] < (m := j.messages[e["id"]]).sent and e["t"] < calm["t"]
                            and m.to[:1] == ["shared0"] and j.node[m.session] not in calm["but"]]), events, e="nack")


def plant_wait(rule, act):
    def wait(j, events, r):
        span = r.choice(j.kind["undisturbed"])
        e = r.choice([e for e in j.kind["confirm"] if span["t0"] < j.messages[e["id"]].sent < span["t"]])
        return change(e, events, t=e["t"] + 10)
    PLANTS[f"a publish that waits 10 s in {act}"] = wait, rule, act


plant_wait("bystander", "attacks")
plant_wait("rotation", "rotation")


def plant_answer(rule, act):
    """For a rule whose act compares an answer with those that keep the promise."""
    def answer(j, events, r):
        return change(r.choice([e for e in j.kind["expect"] if e["rule"] == rule and e["got"] in e["wanted"]]), events, got="something else")
    PLANTS[f"a wrong answer under {rule}"] = answer, rule, act


for place in [("delay-due", "exchanges"), ("delay-hidden", "exchanges"), ("hash-minimal", "exchanges"), ("migrate-ends", "migrate-out"), ("migrate-dry-run", "migrate-in"),
              ("roll", "roll"), ("roll-stops", "roll"), ("import", "back-up"), ("memory", "attacks"), ("sick-disk", "sick-disks"), ("after-recovery", "after-recovery"),
              ("temporary", "temporary"), ("policy-set", "policies"), ("policy-scope", "policies"), ("import-listed", "imports"), ("import-ttl", "imports"),
              ("timeout-comes", "timeouts"), ("stop-moves", "subscribers"), ("resubscribe", "subscribers"), ("count-after-close", "subscribers"),
              ("move-back-full", "small-tools"), ("revocation-stays", "small-tools"),
              ("half-dead-served", "half-dead"), ("half-dead-named", "half-dead"), ("half-dead-drain", "half-dead-target")]:
    plant_answer(*place)


# Features in combination

@plant("spilled", act="storm-combined")
def a_letter_of_a_length_limit_that_never_arrives(j, events, r):
    return without(events, r.choice([d for d in plain(j, "drop-head-dead") if ("drop-head", d["id"]) not in j.done]))


@plant("retried", act="storm-combined")
def a_message_that_is_lost_between_retries(j, events, r):
    e = r.choice([e for e in j.kind["settle"] if e["how"] == "reject" and e["q"] == "retry" and j.messages[e["id"]].saved()
                  and all(d["t"] > e["t"] for d in j.copies["retry", e["id"]][1:])])
    return [x for x in events if not (x["e"] in ("deliver", "settle") and x["id"] == e["id"] and x["t"] > e["t"])]


@plant("attended", act="attended")
def a_consumer_that_stalls(j, events, r):
    e = r.choice(j.kind["attended"])
    return [x for x in events if not (x["e"] == "settle" and x["q"] == "patient0" and e["t0"] - 20 < x["t"])]


@plant("tags", act="storm-combined")
def an_ack_that_is_refused(j, events, r):
    return change(j.end[r.choice([e["s"] for e in j.kind["subscribe"] if e["s"] in j.end])], events, text="PRECONDITION_FAILED - unknown delivery tag 7")


# Settings that could drop a message

def plant_loss(rule, act, prefix):
    """For a rule that holds a queue, and the one that takes its dead letters, to every confirmed message."""
    def loss(j, events, r):
        name = r.choice([m.id for m in j.messages.values() if m.saved() and m.to and m.to[0].startswith(prefix)])
        return [e for e in events if not (e["e"] in ("deliver", "settle") and e["id"] == name)]
    PLANTS[f"a loss under {rule}"] = loss, rule, act


for place in [("policy-lifted", "policies", "stall"), ("policy-in-outage", "policies", "rescued"), ("import-keeps", "imports", "hop"),
              ("blameless", "blameless", "held"), ("http-get", "polling", "polled")]:
    plant_loss(*place)


@plant("timeout-early", act="timeouts")
def a_timeout_of_a_punctual_consumer(j, events, r):
    return change(j.end[r.choice([e["s"] for e in j.kind["subscribe"] if e["q"].startswith("punctual") and j.end[e["s"]]["how"] == "closed"])], events, code=406)


# Workers without confirms, and guards

def plant_lost_work(rule, act, prefix=""):
    def lose(j, events, r):
        strains = [e for e in j.kind["strain"] if e["rule"] == rule] or [{"t0": 0, "t": NEVER}]
        job, tries = r.choice([(job, tries) for job, tries in j.results().items() if j.messages[job].saved() and tries[-1].nacked == NEVER
                               and any(e["t0"] < tries[0].sent < e["t"] for e in strains)])
        ids, staff = {m.id for m in tries}, {m.session for m in tries}
        return [e for e in events if not (e["e"] in ("deliver", "settle") and (
            e["id"] in ids and e["q"] == tries[0].to[-1] or e["id"] == job and e["s"] not in staff))]
    PLANTS[f"a job that is lost with its result, under {prefix}{rule}"] = lose, prefix + rule, act


for place in [("work-lost", "storm-3"), ("work-outage", "workers-outage"), ("work-metadata", "workers-metadata"), ("work-full", "workers-full"),
              ("work-crash", "workers-crash")]:
    plant_lost_work(*place)


@plant("unconfirmed-kept", act="workers-outage")
def a_result_that_is_given_up_in_an_outage(j, events, r):
    strain, rest = j.kind["strain"][0], j.kind["rest"][-1]
    m = r.choice([m for tries in j.results().values() for m in tries if strain["t0"] < m.sent < strain["t"] and j.end[m.session]["t"] > rest["t"] + 5])
    return without(events, {"q": m.to[0], "id": m.id})


@plant("work-order", act="workers-crash")
def a_job_whose_ack_was_undone_comes_late(j, events, r):
    story = j.story[r.choice([q for q, traits in j.traits.items() if "jobs" in traits])]
    found = [d for d in story if d["e"] == "deliver" and j.messages[d["id"]].saved()]
    b = r.choice([b for a, b in zip(found, found[1:]) if a["s"] != b["s"]])
    return events + [{**found[0], "s": b["s"], "flag": True, "t": b["t"] + 1e-6}]


@plant("attempts", act="timeouts")
def a_queue_that_shows_no_attempts(j, events, r):
    return [{**e, "attempts": 0} if e["e"] == "deliver" else e for e in events]


plant_loss("hold-bindings", "held", "repeated-a")

for place in [("full-own-channel", "workers-full"), ("hold-policies", "held"), ("hold-reported", "held"), ("hold-turns", "held"), ("hold-ends", "held"),
              ("lease-exclusive", "leases"), ("lease-ends", "leases"), ("port-closed", "ports"), ("port-open", "ports"), ("migrate-fits", "migrate-exact"),
              ("migrate-exact", "migrate-exact"), ("conditional", "vhost-settings"), ("vhost-protected", "vhost-settings"), ("vhost-limit", "vhost-settings"),
              ("own-timeout", "vhost-settings"), ("one-queue", "vhost-settings"), ("yield", "vhost-settings"),
              ("move-back-stops", "small-tools"), ("held-not-deleted", "subscribers"), ("held-amqp-delete", "subscribers")]:
    plant_answer(*place)

for place in [("subscriber-ends", "subscriber-lease"), ("subscriber-told", "subscriber-lease"), ("subscriber-kept", "subscriber-lease"),
              ("targets-apart", "targets"), ("zones-apart", "zone"), ("zone-reboot", "zone"), ("lossy-reported", "lossy"), ("lossy-leaders", "lossy"),
              ("groups-drain", "groups")]:
    plant_answer(*place)

for place in [("cells-lost", "cells", "q"), ("targets-lost", "targets", "dying"), ("lossy-lost", "lossy", "q"), ("groups-lost", "groups", "q")]:
    plant_loss(*place)


@plant("one-machine", act="cells")
def a_confirm_by_a_machine_that_is_alone(j, events, r):
    e = r.choice(j.kind["alone"])
    m = r.choice([m for m in j.messages.values() if e["t0"] < m.sent < e["t"] - 1 and j.node[m.session] == e["node"] and m.saved()])
    return change(next(c for c in j.kind["confirm"] if c["id"] == m.id), events, t=m.sent + 0.01)


@plant("cells-apart", act="cells")
def two_voters_on_one_machine(j, events, r):
    voters = r.choice(list(r.choice(j.kind["rest"])["survey"]["queues"].values()))["voters"]
    voters[0] = voters[1]
    return events


def attempt(job):
    """Returns the rules' findings for the act with this plant in it, or as it is."""
    folder, name, place = job
    events = load(folder)
    try:
        return Judge(PLANTS[name][0](Judge(events), events, random.Random(place)) if name else events).verdicts()
    except (IndexError, StopIteration, KeyError):
        return None


def main(out, chosen=None):
    """Tries every plant, or those in the chosen acts."""
    plants = {name: entry for name, entry in PLANTS.items() if not chosen or entry[2] in chosen}
    acts = sorted({act for _, _, act in plants.values()})
    jobs = [(out / act, None, 0) for act in acts] + [(out / act, name, place) for name, (_, _, act) in plants.items() for place in range(PLACES)]
    with concurrent.futures.ProcessPoolExecutor(min(6, len(os.sched_getaffinity(0)))) as pool:
        results = dict(zip(jobs, pool.map(attempt, jobs)))
    missed = 0
    for name, (_, rule, act) in plants.items():
        known = set(results[out / act, None, 0][1].get(rule, []))
        tried = [result for place in range(PLACES) if (result := results[out / act, name, place])]
        caught = [result for result in tried if set(result[1].get(rule, [])) - known]
        numbers = [number for number, verdict, line in report({act: caught[0]}) if verdict == "BROKEN" and f"{rule} x" in line] if caught else []
        whole = bool(numbers) and len(caught) == len(tried)
        missed += not whole
        print(f"{'CAUGHT' if whole else 'MISSED' if tried else 'NO PLACE'} {name}: {len(caught)} of {len(tried)}, by {rule} ({' '.join(numbers)})")
    # Without its faults, a record says nothing about false confirms or heals; without its end, nothing about loss.
    omissions = [(("away", "cut"), "P4"), (("rest",), "P5"), (("finished",), "P1")] * ("storm-8" in acts)
    for kinds, number in omissions:
        events = [e for e in load(out / "storm-8") if e["e"] not in kinds]
        verdict = next(verdict for n, verdict, _ in report({"storm-8": Judge(events).verdicts()}) if n == number)
        missed += verdict != "NOT EXERCISED"
        print(f"{'CAUGHT' if verdict == 'NOT EXERCISED' else 'MISSED'} a record without {' and '.join(kinds)} events: {number} is {verdict}")
    print(f"{len(plants) + len(omissions) - missed} caught, {missed} not")
    return 1 if missed else 0
