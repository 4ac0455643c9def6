"""Planted violations for idle queues, and for queues that wait after a blackout. Importing this registers them."""
from plant import change, plain, plant, plant_answer, plant_loss, without

plant_answer("idle-drain", "idle")
plant_loss("idle-lost", "idle", "plain")


def at_rest(j, r):
    return r.choice([e for e in j.kind["listing"] if e["at_rest"]])


def untouched(j, r, listing, prefix):
    """The counts of a queue that nobody used in the seconds before the listing."""
    def is_used(q):
        return any(listing["since"] - 3 < t < listing["t"] + 3 for t in [m.sent for m in j.sent_to[q]] + [e["t"] for e in j.story[q]])
    return listing["counts"][r.choice([q for q in j.traits if q.startswith(prefix) and not is_used(q)])]


@plant("idle-counts", act="idle")
def a_count_that_is_one_too_low_amid_faults(j, events, r):
    listing = r.choice([e for e in j.kind["listing"] if not e["at_rest"] and all(c[0] is not None for c in e["counts"].values())])
    counts = untouched(j, r, listing, "plain")
    counts[:2] = counts[0] - 1, counts[1] - 1
    return events


@plant("idle-counts", act="idle")
def a_held_message_that_counts_as_ready(j, events, r):
    counts = untouched(j, r, next(e for e in j.kind["listing"] if e["at_rest"]), "slow")
    counts[1:3] = counts[0], 0
    return events


@plant("idle-counts", act="idle")
def an_idle_consumer_that_is_not_counted(j, events, r):
    untouched(j, r, at_rest(j, r), "prompt")[3] = 0
    return events


@plant("idle-counts", act="idle")
def a_ttl_that_waits_for_its_queue_to_be_used(j, events, r):
    j.kind["listing"][-1]["counts"][r.choice([q for q, traits in j.traits.items() if 30 <= traits.get("ttl", 0) < 60])][:2] = 3, 3
    return events


@plant("idle-listed", act="idle")
def an_idle_queue_that_is_not_listed(j, events, r):
    del r.choice(j.kind["listing"])["counts"]["plain7"]
    return events


@plant("idle-expiry", act="idle")
def an_idle_queue_that_never_expires(j, events, r):
    at_rest(j, r)["counts"][j.kind["expiring"][0]["queues"][0]] = [2, 2, 0, 0]
    return events


@plant("idle-active", act="idle")
def a_standby_that_is_served(j, events, r):
    span = j.kind["undisturbed"][0]
    d = r.choice([d for d in plain(j, "active") if span["t0"] < d["t"] < span["t"]])
    return events + [{**d, "s": next(e["s"] for e in j.kind["subscribe"] if e["q"] == d["q"] and e["s"] != d["s"]), "flag": True}]


@plant("idle-wakes", act="idle")
def a_queue_that_wakes_late(j, events, r):
    span = r.choice(j.kind["undisturbed"])
    e = r.choice([e for e in j.kind["confirm"] if span["t0"] < j.messages[e["id"]].sent < span["t"]])
    return change(e, events, t=e["t"] + 10)


@plant("idle-done", act="idle")
def a_status_that_is_done_before_a_copy_has_arrived(j, events, r):
    lists = r.choice([e for e in j.kind["claim"] if not e["rolled_back"] and all(c is not None for c in e["copies"].values())])["copies"]
    del next(copies for copies in lists.values() if copies.get("plain7", [""])[0] == "follower")["plain7"]
    return events


@plant("idle-done", act="idle")
def a_status_that_is_done_before_the_leaver_is_empty(j, events, r):
    e, leaver = r.choice([(e, n) for e in j.kind["claim"] for n, live in e["leavers"].items() if live])
    e["copies"][leaver] = {"plain7": ["follower", [], 1]}
    return events


def claimed_voters(j, r, said):
    """Makes a claim about a drain say only that. Returns it, and a leader's list of three voters."""
    e = r.choice([e for e in j.kind["claim"] if e["leavers"] and said in e["said"] and not e["rolled_back"]])
    e["said"] = [said]
    leaders = [(q, c[1]) for copies in e["copies"].values() for q, c in (copies or {}).items() if q in j.traits and c[0] == "leader"]
    queue, voters = r.choice([(q, voters) for q, voters in leaders if len(voters) == 3])
    return e, queue, voters


@plant("idle-done", act="idle")
def a_drain_that_leaves_two_voters(j, events, r):
    claimed_voters(j, r, "drained")[2].pop()
    return events


@plant("idle-done", act="idle")
def a_drained_node_that_is_a_fourth_voter(j, events, r):
    e, _, voters = claimed_voters(j, r, "drained")
    voters.extend(e["leavers"])
    return events


@plant("idle-done", act="idle")
def a_status_that_is_converged_in_the_middle_of_a_move(j, events, r):
    e, queue, voters = claimed_voters(j, r, "converged")
    fourth = next(n for n, copies in e["copies"].items() if copies and n not in voters and n not in e["leavers"])
    voters.append(fourth)
    e["copies"][fourth][queue] = ["follower", voters, 1]
    return events


def waited(j, r):
    e = j.kind["waived"][0]
    return r.choice([d for d in j.kind["deliver"] if d["q"] in e["queues"] and j.messages[d["id"]].confirmed < e["t0"]])


@plant("after-recovery", act="metadata-recovery")
def a_loss_in_a_queue_that_waited(j, events, r):
    return without(events, waited(j, r))


@plant("waiver", act="metadata-recovery")
def an_unflagged_message_after_a_waiver(j, events, r):
    return change(waited(j, r), events, flag=False)


@plant("resumes", act="metadata-recovery")
def a_wait_that_has_no_listed_cause_or_is_not_reported(j, events, r):
    return change(r.choice([e for e in j.kind["expect"] if e["rule"] == "resumes"]), events, got=["q0"])


@plant("resumes", act="metadata-return")
def a_wait_that_outlasts_the_return_of_its_node(j, events, r):
    return change(next(e for e in j.kind["probe"] if e["rule"] == "resumes"), events, silent=["q0"])
