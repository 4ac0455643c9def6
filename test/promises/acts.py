"""The acts: each is one cluster with its applications, and what is done to it. They record; judge decides."""
import base64
import hashlib
import http.client
import itertools
import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pika

from harness import PASSWORD, MiB, Node, names, need, wait_for
from judge import DEADLINE
from stage import MAGIC, Unsettled
from workloads import features, mishaps, straight, workers

ACTS = {}


def act(name, load, cores=None, **options):
    """Registers play(stage, **options). Acts start in this order, while their loads add up to no more than the cores."""
    def register(play):
        ACTS[name] = play, options, load, cores
        return play
    return register


def workload(s):
    """Every kind of application, each on its own connections to any node, at uneven rates."""
    r = s.r

    def run(do, **fields):
        s.order(do, group="load", **fields)

    def publish(routes, rate, size=(20, 3000), **fields):
        run("publisher", routes=routes, rate=rate, size=size, window=r.choice([1, 8, 64]), bursty=True, leave=0.003, impatient=r.random() < 0.5, **fields)

    def consume(queue, prefetch=10, **fields):
        run("consumer", queue=queue, prefetch=prefetch, **{"requeue": 0.04, "leave": 0.01, **fields})

    s.fill(s.declare(names(8, "idle"), single=True), 100, size=10000)
    alone = s.declare(names(4, "solo"), single=True) + s.declare(names(2, "walker"), single=True)
    if len(s.members()) >= 6:
        alone += s.declare(["five"], {"x-quorum-initial-group-size": 5}, single=True, copies=5)
    for queue, prefetch in zip(alone, itertools.cycle([1, 5, 50])):
        for _ in range(r.choice([1, 2])):
            publish(straight(queue), r.choice([3, 10, 20]))
        consume(queue, prefetch, impatient=queue.startswith("walker"))
    for queue in s.declare(names(4, "shared")):
        publish(straight(queue), r.choice([5, 20, 40]))
        for prefetch in 1, 5, 20:
            consume(queue, prefetch, abrupt=True, impatient=prefetch == 1)
    for queue in s.declare(["active"], {"x-single-active-consumer": True}, active=True):
        publish(straight(queue), 10)
        for _ in range(3):
            consume(queue, 5, rate=10, bursty=True, leave=0.04)
    publish(straight(*s.declare(["automatic"], single=True, automatic=True), *s.declare(["faithful"], single=True, faithful=True)), 12)
    consume("automatic", 0)
    consume("faithful", 20, requeue=0, leave=0, rate=5)
    deep = s.declare(names(3, "deep"), single=True)
    publish(straight(*deep), 24, size=(200, 20000))
    for queue in deep:
        consume(queue, 20, rate=4, bursty=True)
    together = s.declare(names(2, "tx"), single=True)
    publish(straight(*together), 10, tx=True)
    # Dead letters: by rejection, into a queue that is read only at the end; and by TTL.
    s.declare(["rejected"], stream=False, single=True, source="rejecting")
    s.declare(["expired"], stream=False, single=True, source="expiring")
    s.declare(["rejecting"], {"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "rejected"}, single=True, sweep="reject")
    s.declare(["expiring"], {"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "expired", "x-message-ttl": 1500}, ttl=1.5, sweep="wait")
    publish(straight("rejecting", "expiring"), 16)
    consume("rejecting", settle="reject", requeue=0)
    # Exchanges
    f0, f1, f2, f3 = fans = s.declare(names(4, "fan"), single=True)
    routed = s.declare(names(2, "routed"), single=True)
    with s.connect(s.any()) as connection:
        c = connection.channel()
        for name, kind in {"all": "fanout", "others": "fanout", "direct": "direct", "headers": "headers", "routed0": "direct", "routed1": "topic"}.items():
            c.exchange_declare(name, kind, durable=True)
        c.exchange_declare("topic", "topic", durable=True, arguments={"alternate-exchange": "others"})
        for queue, exchange, key in [(f0, "all", ""), (f1, "all", ""), (f2, "all", ""), (f3, "others", ""), (f0, "direct", "x"), (f2, "direct", "y"),
                                     (f0, "topic", "a.*"), (f1, "topic", "a.#"), (f2, "topic", "#.z")]:
            c.queue_bind(queue, exchange, key)
        c.queue_bind(f0, "headers", "", {"x-match": "all", "a": "1", "b": "2"})
        c.queue_bind(f1, "headers", "", {"x-match": "any", "a": "1", "c": "3"})
        c.exchange_bind("all", "direct", "x")
    routes = [("all", "", {}, [f0, f1, f2]), ("direct", "x", {}, [f0, f1, f2]), ("direct", "y", {}, [f2]), ("direct", "z", {}, []),
              ("topic", "a.b", {}, [f0, f1]), ("topic", "a", {}, [f1]), ("topic", "a.b.z", {}, [f1, f2]), ("topic", "b", {}, [f3]),
              ("headers", "", {"a": "1", "b": "2"}, [f0, f1]), ("headers", "", {"c": "3"}, [f1]), ("headers", "", {"b": "2"}, [])]
    for _ in range(2):
        publish([dict(zip(("exchange", "key", "headers", "to"), route)) for route in routes], 8)
    for queue in routed:
        run("router", queue=queue, routes=[{"exchange": queue}])
    for queue in [*together, *fans, *routed, "expired"]:
        consume(queue)
    # Gets, counts and purges
    for queue in s.declare(names(2, "ledger"), stream=False, single=True, ledger=True):
        run("ledger", queue=queue, rate=15, size=(20, 500))
    for queue in s.declare(names(2, "purged"), stream=False, single=True, ledger=True):
        run("ledger", queue=queue, rate=15, size=(20, 500), settle="purge")
    for queue in s.declare(["capped"], {"x-max-length": 20, "x-overflow": "reject-publish"}, stream=False, single=True, ledger=True, cap=20):
        run("ledger", queue=queue, rate=6, count=4, size=(20, 500), settle="purge")
    s.churn.append(("lifecycle", {"queue": "life", "rate": 2}))
    time.sleep(3)
    survey = s.rest()
    for node in s.members():
        s.bodies(node)
    return survey


def newer_workload(s):
    """Priorities, delays and the hash exchange, with backlogs that are deep enough to leave memory."""
    features(s, scale=3)
    survey = s.rest()
    for node in s.members():
        s.bodies(node)
    return survey


def states(s):
    return {n["name"]: n["state"] for n in s.must(s.status)["nodes"]}


def active(s):
    known = states(s)
    return [n for n in s.members() if known.get(n.name) == "active"]


def begin_drain(s, *nodes):
    for node in nodes:
        s.bodies(node)
    return s.insist("drain", *[n.name for n in nodes], "--detach", "--allow-shared-racks", but=nodes) == 0


def end_drain(s, rule, *nodes, untouched=(), limit=DEADLINE, unerasable=None):
    """Waits for a drain that has begun. The untouched nodes were up and in reach all along.
    If the disk of the leaver unerasable cannot sync, the drain must end with 1, and name that node."""
    t0, code, has_ended = time.time(), None, False
    while not has_ended and time.time() < t0 + limit:
        code = s.cli("drain", *[n.name for n in nodes], "--allow-shared-racks", "--timeout", f"{int(t0 + limit - time.time()) + 1}s", at=s.any(*nodes))
        is_named = unerasable is not None and f"no queue needs {unerasable.name} any more" in s.output
        has_ended = code not in (1, None) or is_named
        time.sleep(code == 1)
    wanted = 1 if unerasable else 0
    if rule or code:
        s.expect(rule or "members", f"the exit code of the drain of {' '.join(n.name for n in nodes)}, after {time.time() - t0:.0f} s", code if has_ended else None, wanted)
    if not has_ended or code != wanted:
        s.cli("status", timeout=20)
        raise Unsettled
    bodies = {n.name: s.bodies(n) for n in untouched}
    s.record("drained", nodes=[n.name for n in nodes], bodies=bodies, held=sorted(s.held_bodies), replicas={n.name: s.replicas(n) for n in s.up()})


def remove(s, *nodes):
    s.removed.update(nodes)
    need(s.insist("remove", *[n.name for n in nodes]) == 0, f"remove was refused: {s.output[:200]}")


def in_mid_move(s, but=()):
    """Waits until some queue has a learner. Returns the placement, and that learner; or None for it."""
    for _ in range(60):
        placement = s.placement() or {}
        if targets := sorted({n for q in placement.values() for n in q["learners"]} - {n.name for n in but}):
            s.record("hazard", rule="lost-in-change")
            return placement, s.lab.node(s.r.choice(targets))
        time.sleep(0.1)
    return s.must(s.placement), None


def keeps_majority(s, before, during, gone, but=()):
    """A queue must confirm if at most one node is gone, or if a majority of the copies that it keeps is up."""
    gone = {n.name for n in gone}

    def kept(q):
        return len(set(before[q]["voters"]) & set(during[q]["desired"]) - gone) > len(before[q]["voters"]) / 2

    gateway = s.any(*but, *[s.lab.node(n) for n in gone])
    s.probe("majority-kept", [q for q in s.streams if len(gone) <= 1 or kept(q)], limit=40, node=gateway)


FAULTS = ["kill", "term", "pause", "isolate", "one-way", "partial", "reboot", "power", "empty", "old", "blackout"]


def inflict(s, fault, node):
    if fault in ("kill", "term", "reboot", "power"):
        s.kill(node, how=fault)
    elif fault == "pause":
        s.pause(node)
    elif fault in ("isolate", "one-way"):
        s.isolate(node, both=fault == "isolate")
    elif fault == "partial":
        others = [n for n in s.members() if n is not node]
        s.cut([(node, n) for n in s.r.sample(others, len(others) // 2)], both=s.r.random() < 0.7)
    elif fault == "blackout":
        s.kill(*[n for n in s.members() if n.process], how="power")
    else:
        s.kill(node, how="power")
        s.wipe(node) if fault == "empty" else s.restore(node)
        s.start(node)


# The acts that can take longest come first.

@act("flowing", load=2, cores=2)
def flowing(s, depth=300, flow=40):
    """A follower of a queue that holds 300 MiB and flows at 40 MiB/s is drained, on two cores, while other queues get busier."""
    nodes = s.boot(4, 4, tmpfs=1200 * MiB)
    size, others = MiB // 8, s.declare(names(40), single=True)
    s.fill(s.declare(["deep"], single=True), depth * 8, size=size)
    deep = s.rest()["queues"]["deep"]
    leader, departing = s.lab.node(deep["leader"]), s.lab.node(s.r.choice([n for n in deep["voters"] if n != deep["leader"]]))
    s.order("publisher", group="load", node=leader.name, routes=straight("deep"), coupled=True, size=[size, size], window=64)
    s.order("consumer", group="load", node=leader.name, queue="deep", coupled=True, rate=flow * 8, prefetch=40)
    time.sleep(5)
    t0, peak = time.time(), 0
    need(begin_drain(s, departing), "the drain was refused")
    for queue in others:
        s.order("publisher", group="load", node=s.any(departing).name, routes=straight(queue), rate=20, size=[1000, 1000], window=16)
        s.order("consumer", group="load", node=s.any(departing).name, queue=queue, prefetch=20)

    def drained():
        nonlocal peak
        peak = max(peak, *(shutil.disk_usage(n.disk).used // MiB for n in nodes))
        return any(n["name"] == departing.name and n["state"] == "drained" for n in (s.status() or {"nodes": []})["nodes"])

    done = wait_for(drained, DEADLINE)
    s.expect("drain-flowing", f"the drain of a flowing queue was over after {time.time() - t0:.0f} s", done, True)
    s.expect("drain-flowing", f"the fullest disk held {peak} MiB, at most three times the queue's {depth}", peak <= 3 * depth, True)
    s.order("stop", group="load", limit=15)
    s.rest()


@act("returning", load=0.3)
def returning(s, depth=480):
    """A node is away while a backlog of half a disk is replaced by another of the same size."""
    s.boot(3, 3, tmpfs=1000 * MiB)
    size = MiB // 8
    s.fill(s.declare(["deep"], single=True), depth * 8, size=size, rate=400)
    deep = s.rest()["queues"]["deep"]
    leader, away = s.lab.node(deep["leader"]), s.lab.node(s.r.choice([n for n in deep["voters"] if n != deep["leader"]]))
    s.kill(away, how="term")
    for _ in range(depth // 20):
        need(s.order("consume", queue="deep", node=leader.name, count=160, prefetch=20, limit=60) == 160, "staging: the backlog was not delivered")
        s.fill(["deep"], 160, size=size, node=leader)
    s.rest()


@act("failed-starts", load=0.3)
def failed_starts(s):
    """A bad setting is rolled out to two nodes of three, and the supervisor retries. No disk or mark is touched."""
    s.boot(3, 3, tmpfs=500 * MiB)
    s.fill(s.declare(names(20), single=True), 5)
    bad = s.r.sample(s.members(), 2)
    s.kill(*bad, how="term")
    s.lab.env.update(DROVER_TLS_CERT="/missing.pem", DROVER_TLS_KEY="/missing.key")
    s.over = True  # these exits are asked for
    time.sleep(4)
    for _ in range(300):
        for node in bad:
            node.start()
        for node in bad:
            need(node.process.wait(30) != 0, "the start did not fail")
            node.process = None
    del s.lab.env["DROVER_TLS_CERT"], s.lab.env["DROVER_TLS_KEY"]
    s.start(*bad)
    s.probe("failed-starts", s.streams, limit=60)
    s.rest(since=time.time() - 60)


@act("changes-1", load=1, half=0)
@act("changes-2", load=1, half=1)
@act("changes-features", load=1, half=None, applications=newer_workload, seconds=240)
def changes(s, half, seconds=330, applications=workload):
    """Nodes are drained and added by turns. Each kind of fault strikes in the middle of each, at the departing node, a target or another."""
    s.boot(7, 4)
    workers(s)
    before = applications(s)["queues"]
    half = s.r.randrange(2) if half is None else half
    drains = [("drain", fault, role) for fault in FAULTS[half::2] for role in ("mover", "target", "other")]
    adds = [("add", fault, role) for fault in FAULTS[1 - half::2] for role in ("mover", "target", "other")]
    for rounds in drains, adds:
        s.r.shuffle(rounds)
    end = time.time() + seconds
    while (drains or adds) and time.time() < end:
        count = len(s.members())
        kind, fault, role = (adds if not drains or adds and count < 8 else drains).pop()
        if count < 6 and kind == "drain":
            s.start(s.make(s.r.randint(1, 4)))
            before = s.rest()["queues"]
        old = s.any()
        if fault == "old":
            s.snapshot(old)
            time.sleep(1)
        s.throttle("1MiB/s")
        if kind == "drain":
            mover = old if role == "mover" else s.any(old)
            need(begin_drain(s, mover), f"the drain was refused: {s.output[:200]}")
        else:
            racks = [n.rack for n in s.members()]
            s.start(mover := s.make(min(range(1, 5), key=lambda k: racks.count(f"r{k}"))))
        during, target = in_mid_move(s)
        chief = s.lab.node(s.must(s.status).get("metadata_leader") or old.name)
        victim = old if fault == "old" else {"mover": mover, "target": target or mover, "other": s.r.choice([chief, s.any()])}[role]
        s.record("round", change=kind, mover=mover.name, fault=fault, victim=victim.name, moving=bool(target))
        inflict(s, fault, victim)
        if fault != "blackout":
            keeps_majority(s, before, during, [victim], but=[mover])
        time.sleep(s.r.uniform(0, 4))
        s.mend()
        s.throttle("off")
        since = time.time()
        if kind == "drain":
            end_drain(s, target and "change-after-fault", mover, untouched=[mover] * (victim is not mover and fault not in ("partial", "blackout")))
            remove(s, mover)
        try:
            before = s.rest(since=since)["queues"]
        except Unsettled:
            s.expect("change-after-fault", f"at rest after {fault} of {victim.name} during the {kind} of {mover.name}", False, True)
            raise
        if kind == "drain":
            s.retire(mover)
        else:
            s.expect("share", f"{mover.name} has copies after joining", wait_for(lambda: bool(s.replicas(mover)), 60), True)
            if target:
                s.expect("change-after-fault", f"at rest after {fault} of {victim.name} while {mover.name} joined", True, True)
            before = s.rest()["queues"]


@act("dead", load=1, passes=3, more=0)
@act("dead-wide", load=1.5, passes=1, more=1000)
def dead(s, passes, more):
    """Drains in which the departing node, a target, or both are dead, and of a rack with a dead node in it."""
    s.boot(8, 4)
    if more:
        s.order("publisher", group="load", routes=straight(*s.declare(names(more), single=True)), rate=200, size=[20, 3000], window=256, impatient=True)
    workload(s)
    for case in s.r.sample(["departing", "target", "both", "rack"] * passes, 4 * passes):
        first = s.any()
        leaving = [n for n in s.members() if n.rack == first.rack] if case == "rack" else [first]
        gone = [first] * (case != "target")
        s.throttle("1MiB/s")
        before = s.must(s.placement)  # Copies may have moved to a new node since the cluster was last seen at rest.
        s.kill(*gone, how=s.r.choice(["kill", "power"]))
        time.sleep(s.r.uniform(0, 3))
        need(begin_drain(s, *leaving), f"the drain was refused: {s.output[:200]}")
        during, target = in_mid_move(s, but=leaving)
        if case in ("target", "both") and target:
            s.kill(target)
            gone.append(target)
        s.record("round", change="drain", mover=first.name, fault=f"dead {case}", victim=[n.name for n in gone], moving=bool(target))
        keeps_majority(s, before, during, gone, but=leaving)
        if case == "both" and target:  # Some queues have two copies on these, and rightly wait.
            time.sleep(5)
            s.start(target)
        s.throttle("off")
        rule = "drain-dead-departing" if case != "target" else target and "drain-dead-target"
        end_drain(s, rule, *leaving, untouched=[n for n in leaving if n not in gone])
        if case == "target":
            s.rest()
            need(s.insist("undrain", first.name) == 0, "undrain was refused")
            s.expect("share", f"{first.name} has copies after undrain", wait_for(lambda: bool(s.replicas(first)), 60), True)
        else:
            remove(s, *leaving)
            s.rest()  # The dead one returns, with its messages.
            s.expect("names", f"the state of {first.name}, which was removed and started again", states(s).get(first.name), None, "removed", "drained")
            s.expect("names", f"/readyz of the removed {first.name} succeeds", first.http("/readyz", login=False)[0] == 200, False)
            for node in leaving:
                s.retire(node)
                s.start(s.make(int(node.rack[1:])))
        s.rest()


@act("storm-3", load=0.7, nodes=3, racks=3)
@act("storm-8", load=1, nodes=8, racks=4)
@act("storm-features", load=1, nodes=5, racks=5, applications=newer_workload, seconds=240)
def storm(s, nodes, racks, seconds=300, applications=None):
    """Faults at random, several at a time, amid drains, adds and repairs. At most one disk is old or empty at a time."""
    r = s.r
    s.lab.env["DROVER_REPAIR_AFTER"] = "8s"
    s.boot(nodes, racks)
    if applications:
        applications(s)
    else:
        features(s, scale=1)
        mishaps(s)
        workload(s)
    workers(s)
    end, snapshots = time.time() + seconds, set()
    while time.time() < end:
        if nodes > 3:
            s.throttle(r.choice(["off", "2MiB/s"]))
        for _ in range(r.randint(5, 10)):
            up, down = [n for n in s.members() if n.process and n not in s.paused], [n for n in s.members() if not n.process]
            event, node = r.choice([*FAULTS[:8], "blackout", "split", "snapshot", *["mend"] * 3, *["drain", "drain", "undrain", "add"] * (nodes > 3)]), r.choice(up)
            if event == "mend" or len(up) <= max(1, len(s.members()) - 3):
                r.choice([s.heal, lambda: s.resume(*list(s.paused)), lambda: s.start(*down), s.mend])()
            elif event == "split":
                s.isolate(*r.sample(s.members(), len(s.members()) // 2))
            elif event == "snapshot":
                s.snapshot(node)
                snapshots.add(node)
            elif event == "blackout":
                inflict(s, event, node)
                s.start(*r.sample(s.members(), len(s.members()) - r.choice([0, 1])))
            elif event == "add":
                if len(s.members()) < nodes + 2:
                    s.start(s.make(r.randint(1, racks)))
            elif event in ("drain", "undrain"):
                known = {n["name"]: n["state"] for n in (s.status() or {"nodes": []})["nodes"]}
                leaving = [n for n, state in known.items() if state != "active"]
                if leaving and (event == "undrain" or len(leaving) >= 2):
                    s.cli("undrain", r.choice(leaving), timeout=15)
                elif known:
                    s.cli("drain", r.choice(sorted(known)), "--detach", "--allow-shared-racks", timeout=15)
            else:
                inflict(s, event, node)
                if r.random() < 0.4:
                    time.sleep(r.choice([0.1, 1, 2, 6]))
                    s.start(node) if not node.process else s.resume(node) if node in s.paused else s.heal()
            time.sleep(r.choice([0, 0, 0.1, 0.1, 0.5, 0.5, 1, 1, 2, 2, 4, 4, 12]))
        s.rest()
        if r.random() < 0.7:  # One copy lags, one forgets, and the one that knows is silent for a while.
            node = r.choice(sorted(snapshots, key=lambda n: n.name) or s.members())
            laggard, knower = r.sample([n for n in s.members() if n is not node], 2)
            s.kill(laggard)
            time.sleep(r.uniform(0.5, 3))
            if node in snapshots:
                s.kill(*([n for n in s.members() if n.process] if r.random() < 0.5 else [node, knower]), how="power")
                s.restore(node)
            else:
                s.kill(node, knower)
                node.forget()
                s.wipe(node)
            snapshots.discard(node)
            s.mend(but=[knower])
            time.sleep(r.uniform(1, 6))
            s.rest()


@act("outage", load=0.7)
def outage(s):
    """One thing at a time, each of which has an exact promise: moves, broken links, a rolling restart, a cut, a lost majority."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    nodes = s.boot(5, 5)
    workload(s)

    def calm(rule, t0, *but):
        s.record("calm", rule=rule, t0=t0, but=[n.name for n in but])

    node, t0 = s.any(), time.time()
    need(begin_drain(s, node), "the drain was refused")
    end_drain(s, None, node, untouched=[node])
    s.insist("undrain", node.name)
    s.expect("share", f"{node.name} has copies after undrain", wait_for(lambda: bool(s.replicas(node)), 60), True)
    s.rest()
    calm("move", t0, node)

    t0 = time.time()
    for both in True, False:
        a, b, c, d, _ = s.r.sample(nodes, 5)
        s.cut([(a, b), (a, c), (b, d)], both)
        time.sleep(6)
        for node in a, b:
            s.probe("link-served", s.streams, limit=10, node=node)
    s.rest()
    calm("link", t0)

    for node in nodes:
        need(wait_for(lambda: s.cli("safe-to-stop", node.name, at=s.any(node)) == 0, 60), "it never became safe to stop")
        t0 = time.time()
        s.kill(node, how="term")
        s.rest()
        calm("rolling", t0, node)

    node = s.any()
    s.order("publisher", group="cut", node=node.name, routes=straight(*s.streams), rate=20, size=[20, 20], window=1000)
    time.sleep(1)
    s.isolate(node)
    t0 = time.time()
    s.expect("cut-off", f"/readyz of {node.name} fails within 10 s of its cut", wait_for(lambda: node.http("/readyz", login=False)[0] != 200, 10), True)
    time.sleep(max(0, t0 + 30 - time.time()))
    s.record("cut-off", t0=t0, node=node.name)
    s.order("stop", group="cut", limit=0)
    placement = s.rest()["queues"]
    s.probe("cut-off", s.streams, limit=30, node=node)

    pair = [s.lab.node(n) for n in s.r.sample(placement[s.r.choice(s.streams)]["voters"], 2)]
    s.expect("safe-to-stop", "the exit code for two of a queue's three nodes", s.cli("safe-to-stop", *[n.name for n in pair]), 3)
    gateway = s.any(*pair)
    s.kill(pair[0])
    s.pause(pair[1])
    time.sleep(2)
    own = [c for c in map(s.replicas, s.up()) if c]
    stuck = [q for q in s.streams if all({n.name for n in pair} <= set(c[q][1]) for c in own if q in c) and sum(q in c for c in own) == 1]
    need(stuck, "no queue lost its majority")
    t0 = time.time()
    s.order("publisher", group="cut", node=gateway.name, routes=straight(*stuck), rate=5, size=[20, 20], window=1000)
    s.expect("drain-goes-on", "the exit code of a drain that cannot end", s.cli("drain", pair[0].name, "--timeout", "25s", at=gateway), 4)
    blocked = {b["queue"]: b["reason"] for b in s.must(s.status)["blocked"]}
    s.expect("blocked-reported", f"of the blocked queues {stuck}, those that status does not name with a reason", [q for q in stuck if not blocked.get(q)], [])
    time.sleep(max(0, t0 + 55 - time.time()))
    s.record("outage", t0=t0, queues=stuck, node=gateway.name)
    s.order("stop", group="cut", limit=0)
    s.resume(pair[1])
    s.expect("drain-goes-on", "the drain ended without another command", wait_for(lambda: states(s)[pair[0].name] == "drained", DEADLINE), True)
    s.rest()


@act("thaw", load=0.6, fault="pause")
@act("short-cuts", load=0.6, fault="isolate")
@act("waivers", load=0.6, fault=None)
@act("waivers-features", load=0.8, fault=None, more=True)
def thaw(s, fault, seconds=130, more=False):
    """Nodes freeze, or are cut off, for seconds at a time, under busy and competing consumers.
    With waivers the operator also gives up the silent node; no disk goes back."""
    r, nodes = s.r, s.boot(3, 3)
    for queue in s.declare(names(16, "shared")):
        s.order("publisher", group="load", routes=straight(queue), rate=25, size=[20, 200], window=16, leave=0.002)
        for _ in range(3):
            s.order("consumer", group="load", queue=queue, prefetch=5, requeue=0.05, leave=0.02)
    for queue in s.declare(names(6, "walker"), single=True):
        s.order("publisher", group="load", routes=straight(queue), rate=15, size=[20, 200], window=16, impatient=True)
        s.order("consumer", group="load", queue=queue, prefetch=5, requeue=0.05, leave=0.02, impatient=True)
    if more:
        features(s, scale=2)
    s.rest()
    end = time.time() + seconds
    while time.time() < end:
        silent, rebooted, other = r.sample(nodes, 3)
        if fault:
            inflict(s, fault, silent)
            time.sleep(r.choice([0.5, 1, 1.5, 2, 3, 5.05, 5.5, 7]))
            s.mend()
            time.sleep(r.uniform(0.3, 2))
            continue
        inflict(s, r.choice(["pause", "pause", "isolate", "power"]), silent)
        s.kill(rebooted, how="power")
        s.start(rebooted)
        time.sleep(r.uniform(2, 4))
        if silent.name in other.awaited():
            s.expect("waiver", "the exit code of proceed-without, without --accept-risk", s.cli("proceed-without", silent.name, at=other, timeout=30), 3)
            s.expect("waiver", "the wait goes on after it", silent.name in other.awaited(), True)
            if s.cli("proceed-without", silent.name, "--accept-risk", at=r.choice([rebooted, other]), timeout=30) == 0:
                s.record("hazard", rule="waiver")
        time.sleep(r.choice([0, 0.1, 0.5, 2]))
        s.mend()
        time.sleep(r.uniform(1, 4))
    s.rest()


@act("spare", load=0.3, replacement="spare")
@act("unmounted", load=0.3, replacement="unmounted")
@act("given-up", load=0.3, replacement=None)
def namesake(s, replacement):
    """A blackout. C had lagged, B's disk is a moment old, and A, which has everything, does not boot.
    Another disk takes A's name; or the operator gives A up, and then salvages it."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "15s"
    s.boot(9, 3, tmpfs=500 * MiB)
    s.fill(s.declare(names(60), single=True), 1)
    placement = s.rest()["queues"]
    voters, plain = s.lab.voters_and_plain()
    trios = [[s.lab.node(n) for n in q["voters"]] for q in placement.values()]
    choices = [order for trio in trios for order in itertools.permutations(trio) if order[0] in plain and order[1] in plain]
    need(choices, "no queue has two copies away from the metadata's voters")
    a, b, c = s.r.choice(choices)
    mine = [name for name, q in placement.items() if set(q["voters"]) == {a.name, b.name, c.name}]
    gateway = next(n for n in voters if n is not c)
    s.kill(c)
    s.fill(mine, 1, node=gateway)
    time.sleep(4)
    s.snapshot(b)
    t0 = time.time()
    s.fill(mine, 5, node=gateway)
    s.kill(*s.up(), how="power")
    c.forget()
    s.restore(b)
    s.mend(but=[a])
    s.expect("wait-reported", f"status tells the operator that {a.name} is waited for", wait_for(lambda: a.name in gateway.awaited(), 40), True)
    if not replacement:
        return given_up(s, a, mine, gateway, t0)
    if replacement == "spare":  # as in runbooks/replace-a-dead-machine.md
        other = Node(s.lab, 50, 0)
        other.name, other.rack = a.name, a.rack
        other.start()
    else:
        a.data.rename(a.disk / "volume")
        s.start(a)
    silent = s.order("probe", queues=mine, node=gateway.name, limit=45)
    s.expect("no-timer", f"queues that went on without {a.name}'s disk, the only one with all their confirmed messages ({replacement})", sorted(set(mine) - set(silent)), [])
    if replacement == "spare":
        other.kill()
        time.sleep(2)
        s.cli("admit", a.name)
    else:
        s.kill(a, how="power")
        shutil.rmtree(a.data)
        (a.disk / "volume").rename(a.data)
    s.rest()


def given_up(s, node, queues, gateway, t0):
    s.expect("no-timer", f"queues that went on without {node.name}", sorted(set(queues) - set(s.order("probe", queues=queues, node=gateway.name, limit=40))), [])
    need(s.cli("proceed-without", node.name, "--accept-risk", at=gateway) == 0, "proceed-without was refused")
    s.record("given-up", t0=t0, queues=queues)
    s.probe("waiver", queues, limit=60)
    s.fill(queues, 20, node=gateway)
    s.rest()
    time.sleep(5)
    found = []
    for i, folder in enumerate(sorted(f for n in s.members() for f in n.data.glob("set-aside-*"))):
        s.lab.run("inspect", folder, "--salvage", file := s.lab.work / f"salvage-{i}")
        found += [json.loads(line).get("message_id") for line in file.read_text().splitlines()] if file.exists() else []
    s.record("salvaged", ids=found)


@act("get-after-crash", load=0.5)
def get_after_crash(s):
    """A client holds each queue's only message. All nodes crash. It asks again, at the same node."""
    nodes = s.boot(3, 3, tmpfs=500 * MiB)
    queues = s.declare(names(200), stream=False, single=True, ledger=True)
    s.fill(queues, 1)
    node = s.any().name
    for _ in range(20):
        s.order("take", group="holders", queues=queues, node=node, limit=60)
        s.mend()
        wait_for(s.lab.converged, 30)
        time.sleep(4)
        s.kill(*nodes)
        s.order("stop", group="holders", limit=20)
    s.rest()


@act("counts", load=0.2)
def counts(s):
    """Queues that have long held 50 messages lose their majority, with the metadata's leader. A client asks how many they hold."""
    s.boot(5, 5, tmpfs=500 * MiB)
    s.fill(s.declare(names(20), single=True, ledger=True), 50)
    for queue in s.streams:
        s.order("ask", queue=queue, settle="count", limit=20)
    time.sleep(25)
    chief = s.lab.node(s.must(s.status).get("metadata_leader") or "n1")
    s.kill(chief, s.any(chief))
    time.sleep(3)
    for queue in s.streams:
        s.order("ask", group="asking", queue=queue, settle="count", limit=20)
    s.order("await", group="asking", limit=25)
    s.rest()


def damaged(s, copies, count=6000, **disks):
    """Stores a backlog, and returns the nodes that hold it. Its messages are m1, m2, ..."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(copies, copies, **disks or {"tmpfs": 500 * MiB})
    s.fill(s.declare(["deep"], single=True), count, size=200)
    time.sleep(6)
    return [s.lab.node(n) for n in s.rest()["queues"]["deep"]["voters"]]


@act("flips-apart", load=0.2, apart=1000)
@act("flips-near", load=0.2, apart=1)
def flips(s, apart):
    """One bit flips on each node, each in another message, so every message has two sound copies. Then a node is drained."""
    holders, first = damaged(s, 4), s.r.randrange(2000, 3000)
    stopped = s.r.random() < 0.5
    s.kill(*holders * stopped, how="term")
    for i, node in enumerate(holders):
        need(any(s.flip(node, f"m{first + i * apart + retry * 3}") for retry in range(3)), "found no body to damage")
    s.record("hazard", rule="damage")
    s.mend()
    wait_for(s.lab.converged, 30)
    s.expect("damage", "the exit code of a drain of a damaged copy", s.cli("drain", holders[1].name, "--timeout", "60s", at=s.any(holders[1])), 0)


@act("deleted-files", load=0.3)
def deleted_files(s):
    """Under load, one node at a time loses a file or has bits flipped, running or stopped. Then the power goes."""
    nodes = s.boot(3, 3)
    s.fill(s.declare(names(6, "deep"), single=True), 400, size=2000)
    s.order("publisher", group="load", routes=straight(*s.streams), rate=60, size=[20, 20000], window=16)
    for node in s.r.sample(nodes, 3):
        time.sleep(4)
        s.kill(*[node] * (s.r.random() < 0.5), how="term")
        for _ in range(5):
            s.flip(node, f"m{s.r.randrange(1, 2400)}")
        files = s.bodies(node)
        need(files, "found no body to damage")
        (node.data / (file := s.r.choice(sorted(files)))).unlink(missing_ok=True)
        s.record("hazard", rule="damage", node=node.name, deleted=file)
        time.sleep(2)
        s.kill(*[n for n in nodes if n.process], how="power")
        s.rest()
        for queue in s.streams:  # Reading does not reach every copy, so the next node waits until the scrub has been round.
            s.order("consume", queue=queue, count=20, prefetch=5, limit=30)
        time.sleep(30)


@act("rot", load=0.2)
def rot(s):
    """One message is damaged on every copy."""
    holders, victim = damaged(s, 3), s.r.randrange(2000, 3000)
    s.kill(*holders, how="term")
    victim = next((m for m in range(victim, victim + 3) if s.flip(holders[0], f"m{m}")), None)
    need(victim and all(s.flip(node, f"m{victim}") for node in holders[1:]), "found no body to damage")
    s.record("doomed", q="deep", id=f"m{victim}")
    s.mend()
    s.order("consume", queue="deep", count=6000, prefetch=50, limit=30)
    s.queues["deep"] = {"sweep": "never"}


@act("full", load=0.3)
def full(s):
    """A publisher fills every disk. Then a consumer reads, and an operator purges."""
    nodes = s.boot(3, 3, tmpfs=200 * MiB)
    s.fill(s.declare(["other"], single=True) + s.declare(["deep"], single=True), 20)
    s.order("publisher", group="load", routes=straight("deep"), rate=100, size=[MiB // 4] * 2, window=8)
    need(wait_for(lambda: min(n.free() for n in nodes) < 25 * MiB, 90), "the disks did not fill")
    time.sleep(8)
    s.record("full")
    s.order("stop", group="load", limit=12)
    s.expect("full-disk", "messages consumed, of 20", s.order("consume", queue="deep", count=20, limit=30), 20)
    s.expect("full-disk", "the result of a purge", s.order("ask", queue="deep", settle="purge", limit=45), "ok")
    s.probe("full-disk", s.streams, limit=60)
    s.rest()


@act("recover", load=0.2)
def recover(s):
    """Two of a queue's three disks are gone for good, while the third is current."""
    s.boot(7, 7, tmpfs=500 * MiB)
    s.fill(s.declare(names(30), single=True), 20)
    placement = s.rest()["queues"]
    pair = [s.lab.node(n) for n in s.r.sample(placement["q0"]["voters"], 2)]
    s.kill(*pair, how="power")
    for node in pair:
        s.retire(node)
    time.sleep(8)
    own = [c for c in map(s.replicas, s.up()) if c]
    stuck = [q for q in s.streams if sum(q in c for c in own) == 1]
    s.cli("recover", *stuck)
    s.expect("recover", "queues that confirm after recover, without --accept-loss", sorted(set(stuck) - set(s.order("probe", queues=stuck, limit=8))), [])
    s.expect("recover", "the exit code of recover --accept-loss", s.cli("recover", *stuck, "--accept-loss"), 0)
    s.record("hazard", rule="recover", queues=stuck)
    need(begin_drain(s, *pair), "the drain was refused")
    end_drain(s, "drain-dead-departing", *pair)
    s.rest()


@act("operator", load=0.2)
def operator(s):
    """Commands, and what they answer."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "8s"
    nodes = s.boot(6, 3, tmpfs=500 * MiB)
    s.fill(s.declare(names(30), single=True), 20)
    s.rest()
    node, everybody = s.any(), {n.name: "active" for n in nodes}
    for what, words in [("a rack of three", ["--rack", node.rack]), ("four nodes of six", [n.name for n in nodes[:4]] + ["--allow-shared-racks"])]:
        s.expect("dry-run", f"the exit code of a dry run for {what}", s.cli("drain", *words, "--dry-run"), 3)
        s.expect("unsafe-refused", f"the exit code of a drain of {what}", s.cli("drain", *words, "--timeout", "20s"), 3)
        s.expect("unsafe-refused", "the nodes after it", states(s), everybody)
    s.expect("dry-run", "the exit code of a dry run for one node", s.cli("drain", node.name, "--dry-run"), 0)
    s.expect("dry-run", "the nodes after it", states(s), everybody)
    s.expect("repeat", "the exit code of remove for an active node", s.cli("remove", node.name), 3)
    s.bodies(node)
    end_drain(s, "dry-run", node, untouched=[node])
    for words in [["drain", node.name], *[["undrain", node.name]] * 2, *[["moves", "pause"]] * 2, *[["moves", "resume"]] * 2]:
        s.expect("repeat", f"the exit code of {' '.join(words)}", s.cli(*words, at=s.any(node)), 0)
    code = s.lab.run("init", "--at", nodes[1].peer, "--secret-file", s.lab.secret, "--user", "admin", "--password-file", s.lab.password)
    s.expect("repeat", "the exit code of a second init", code, 0)
    s.rest()

    twin = Node(s.lab, 50, 0)
    twin.name, twin.rack = node.name, node.rack
    twin.start()
    time.sleep(12)
    s.expect("names", "a second node under a running one's name is ready, or has copies",
             twin.http("/readyz", login=False)[0] == 200 or bool((twin.get("/v1/replicas") or {}).get("replicas")), False)
    twin.kill()

    def holds():
        return sorted(q for q, where in s.must(s.placement).items() if node.name in where["voters"])

    s.insist("maintenance", "on", node.name)
    s.rest()
    had = holds()
    need(had, "the node has no copies")
    s.kill(node, how="term")

    def digest():
        return hashlib.sha256(b"".join(bytes(f) + f.read_bytes() for f in sorted(node.data.rglob("*")) if f.is_file())).hexdigest()

    before, listing = digest(), subprocess.run([s.lab.drover, "inspect", node.data, "--json"], capture_output=True, text=True, env=s.lab.env).stdout
    s.expect("inspect", "the copies that inspect lists", sorted(r["queue"] for r in json.loads(listing or "{}").get("replicas", [])), had)
    s.expect("inspect", "the digest of the directory after it", digest(), before)
    time.sleep(25)
    s.expect("maintenance", f"the copies of {node.name}, 25 s after it stopped in maintenance", holds(), had)
    s.start(node)
    s.insist("maintenance", "off", node.name)
    s.rest()
    s.kill(node)
    s.expect("repair", f"the dead {node.name} is replaced within a minute", wait_for(lambda: not holds(), 68), True)
    s.rest()

    with s.connect(nodes[0]) as owner:
        owner.channel().queue_declare("mine", exclusive=True)
        s.expect("exclusive", "a get by another connection", s.order("ask", queue="mine", settle="get", node=nodes[1].name, limit=20), "405")
    s.expect("exclusive", "it is gone within 20 s of its connection", wait_for(lambda: s.order("ask", queue="mine", settle="count", limit=20) == "404", 20), True)


@act("access", load=0.2)
def access(s):
    """Who may do what, on every node, also after faults."""
    nodes = s.boot(3, 3, tmpfs=500 * MiB)
    s.declare(["secret"], single=True)

    def put(path, body, method="PUT"):
        need(s.any().http("/api/" + path, method, body, timeout=30)[0] in (200, 201, 204), f"{method} {path} failed")

    def web(node, user, method, path, body=None, password=PASSWORD):
        connection = http.client.HTTPConnection(node.ip, 15672, timeout=20)
        login = {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()} if user else {}
        connection.request(method, path, body if body is None else json.dumps(body), {"Content-Type": "application/json", **login})
        return connection.getresponse().status

    def amqp(node, user, do=lambda channel: None, password=PASSWORD, vhost="shop"):
        try:
            with s.connect(node, user, password, vhost) as connection:
                channel = connection.channel()
                channel.confirm_delivery()
                do(channel)
                return "allowed"
        except (pika.exceptions.ChannelClosedByBroker, pika.exceptions.ConnectionClosedByBroker) as e:
            return e.reply_code
        except pika.exceptions.AMQPConnectionError:
            return "refused"

    put("vhosts/shop", {})
    for user, tags, pattern in [("clerk", "management", "^mine"), ("boss", "", ".*"), ("watcher", "monitoring", None)]:
        put(f"users/{user}", {"password": PASSWORD, "tags": tags})
        if pattern:
            put(f"permissions/shop/{user}", dict.fromkeys(("configure", "write", "read"), pattern))
    need(amqp(nodes[0], "boss", lambda c: (c.queue_declare("theirs", durable=True), c.queue_declare("mine", durable=True))) == "allowed", "boss was refused")
    time.sleep(2)
    for node in nodes:
        for user, password in ("admin", "wrong"), ("guest", "guest"):
            s.expect("login", f"AMQP as {user}:{password}", amqp(node, user, password=password, vhost="/"), "refused", 403)
        for method, path in [("GET", "/v1/status"), ("GET", "/v1/queues"), ("GET", "/v1/replicas"), ("GET", "/v1/audit"), ("POST", "/v1/drain"),
                             ("GET", "/api/queues"), ("GET", "/api/definitions"), ("GET", "/debug/pprof/heap")]:
            s.expect("login", f"{method} {path} without a login", web(node, None, method, path), 401, 403, 404)
        s.expect("permission", "clerk reads its own queue", amqp(node, "clerk", lambda c: c.basic_get("mine")), "allowed")
        s.expect("permission", "clerk opens another vhost", amqp(node, "clerk", vhost="/"), "refused", 530, 403)
        for what, do in {"declares": lambda c: c.queue_declare("other", durable=True), "gets": lambda c: c.basic_get("theirs"),
                         "consumes": lambda c: c.basic_consume("theirs", print), "purges": lambda c: c.queue_purge("theirs"),
                         "deletes": lambda c: c.queue_delete("theirs"), "publishes": lambda c: c.basic_publish("", "theirs", b"x"),
                         "binds": lambda c: c.queue_bind("mine", "amq.fanout"),
                         "dead-letters": lambda c: c.queue_declare("mine2", durable=True, arguments={"x-dead-letter-exchange": "amq.fanout"})}.items():
            s.expect("permission", f"clerk {what} beyond its permissions", amqp(node, "clerk", do), 403)
        get = {"count": 1, "ackmode": "ack_requeue_true", "encoding": "auto"}
        for rule, user, method, path, body in [
                ("permission", "clerk", "POST", "/api/queues/shop/theirs/get", get), ("permission", "clerk", "GET", "/api/queues/%2F/secret", None),
                ("permission", "clerk", "DELETE", "/api/queues/shop/theirs", None), ("permission", "clerk", "GET", "/api/users", None),
                ("permission", "clerk", "PUT", "/api/policies/shop/p", {"pattern": ".*", "definition": {"max-length": 1}}),
                ("permission", "clerk", "GET", "/api/aliveness-test/%2F", None), ("permission", "boss", "GET", "/api/queues", None),
                ("monitoring", "watcher", "POST", "/v1/drain", {"nodes": ["n1"]}), ("monitoring", "watcher", "PUT", "/api/queues/shop/new", {"durable": True}),
                ("monitoring", "watcher", "POST", "/api/queues/shop/theirs/get", get), ("monitoring", "watcher", "DELETE", "/api/queues/shop/theirs/contents", None),
                ("monitoring", "watcher", "GET", "/api/users", None), ("monitoring", "watcher", "GET", "/api/permissions", None),
                ("monitoring", "watcher", "GET", "/api/definitions", None)]:
            s.expect(rule, f"{method} {path} as {user}", web(node, user, method, path, body), 401, 403, 404)
        web(node, "watcher", "GET", "/api/aliveness-test/shop")
    made = sorted(q["name"] for q in nodes[0].must_get("/v1/queues")["queues"] if q["vhost"] == "shop")
    s.expect("monitoring", "the queues of a vhost after GET /api/aliveness-test as watcher", made, ["mine", "theirs"])
    for queue in set(made) - {"mine", "theirs"}:
        put(f"queues/shop/{queue}", None, "DELETE")

    put("vhost-limits/shop/max-queues", {"value": 4})
    got = [amqp(node, "boss", lambda c: c.queue_declare(f"more-{node.name}", durable=True)) for node in nodes]
    s.expect("limit", "three more queues, of which two fit", got, ["allowed", "allowed", 406])
    put("vhost-limits/shop/max-connections", {"value": 2})
    time.sleep(5)
    with s.connect(nodes[0], "boss", vhost="shop"), s.connect(nodes[1], "boss", vhost="shop"):
        s.expect("limit", "a third connection, of two", amqp(nodes[2], "boss"), "refused", 530)
    put("vhost-limits/shop/max-connections", None, "DELETE")

    for fault in "none", "isolate", "pause", "kill", "old":
        user, node = f"user-{fault}", s.any()
        for name in user, user + "-gone":
            put(f"users/{name}", {"password": PASSWORD, "tags": "monitoring"})
            put(f"permissions/shop/{name}", dict.fromkeys(("configure", "write", "read"), ".*"))
            need(wait_for(lambda: amqp(node, name) == "allowed" and web(node, name, "GET", "/v1/status") == 200, 10), "a new user was refused")
        if fault == "old":
            s.snapshot(node)
        elif fault != "none":
            inflict(s, fault, node)
            time.sleep(3)
        put(f"users/{user}", {"password": "another-password", "tags": "monitoring"})
        put(f"users/{user}-gone", None, "DELETE")
        if fault == "old":
            inflict(s, fault, node)
        if fault == "pause":  # These logins wait in the frozen node's sockets.
            with ThreadPoolExecutor() as pool:
                early = [(pool.submit(amqp, node, name), pool.submit(web, node, name, "GET", "/v1/replicas")) for name in (user, user + "-gone")]
                time.sleep(1)
                s.resume(node)
                for by_amqp, by_http in early:
                    s.expect("revoked", "AMQP with an old password, as the node thaws", by_amqp.result(), "refused", 403)
                    s.expect("revoked", "HTTP with an old password, as the node thaws", by_http.result(), 401)
        s.rest()
        time.sleep(3)
        for name in user, user + "-gone":
            s.expect("revoked", f"AMQP with {name}'s old password", amqp(node, name), "refused", 403)
            s.expect("revoked", f"HTTP with {name}'s old password", web(node, name, "GET", "/v1/replicas"), 401)

    stranger, own, s.lab.secret = Node(s.lab, 50, 1), s.lab.secret, s.lab.work / "other-secret"
    s.lab.secret.touch(0o600)
    s.lab.secret.write_text("x" * 44)
    stranger.start()
    s.lab.secret, packets = own, s.lab.work / "packets"
    with open(packets, "wb") as file:
        capture = subprocess.Popen(["tcpdump", "-i", "lo", "-U", "-w", "-", "port", "7672"], stdout=file, stderr=subprocess.DEVNULL)
    time.sleep(3)
    s.fill(["secret"], 200, size=2000, rate=100)
    time.sleep(3)
    capture.terminate()
    capture.wait()
    need(packets.stat().st_size > 200 * 2000, "the capture missed the traffic between nodes")
    s.expect("secret", "bodies that can be read between nodes", packets.read_bytes().count(MAGIC.encode()), 0)
    s.expect("secret", "a node with another secret is in the status", stranger.name in states(s), False)
    stranger.kill()

    s.start(s.make(1))
    s.rest()
    end_drain(s, None, nodes[0])
    s.cli("audit", "--json", at=nodes[1])
    entries = [json.dumps(e) for e in json.loads(s.output)["entries"]]
    for words in ("admin", "drain", nodes[0].name), ("admin", "user-old-gone"):
        s.expect("audit", f"an entry has {words}", any(all(word in entry for word in words) for entry in entries), True)
