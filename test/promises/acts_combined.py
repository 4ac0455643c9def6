"""Acts in which features meet: the same storms and changes, under applications that use several at once."""
import itertools
import random
import threading
import time

from acts import act, begin_drain, changes, end_drain, in_mid_move, inflict, remove, storm, workload
from acts_features import leader_of
from harness import MiB, names, need
from workloads import ranked, straight

FIVE = {"x-quorum-initial-group-size": 5}


def dying_to(key, exchange=""):
    return {"x-dead-letter-exchange": exchange, "x-dead-letter-routing-key": key}


class Applications:
    """Starts publishers and consumers at a multiple of their rates."""

    def __init__(self, s, scale):
        self.s, self.scale = s, scale

    def publish(self, routes, rate, **fields):
        usual = {"size": (20, 3000), "window": self.s.r.choice([8, 64]), "bursty": True, "leave": 0.003, "impatient": self.s.r.random() < 0.5}
        self.s.order("publisher", group="load", routes=routes, rate=rate * self.scale, **usual | fields)

    def consume(self, queue, rate=0, do="consumer", **fields):
        self.s.order(do, group="load", queue=queue, rate=rate * self.scale, **{"prefetch": 10, "requeue": 0.04, "leave": 0.01, "bursty": True} | fields)

    def spilling(self, queue, arguments, **traits):
        """Declares a queue, and another for its dead letters. Those are read only at the end, unless it is known when they are due."""
        target = f"{queue}-dead"
        self.s.declare([target], stream=False, spilled=queue, **{} if "lifetime" in traits else {"once": "spilled"})
        self.s.declare([queue], arguments | dying_to(target), stream=False, spills=target, **traits)
        if "lifetime" in traits:
            self.consume(target)
        return queue


def limits(s, a):
    """Queues that dead-letter some of their messages, for every reason that there is."""
    for queue in [a.spilling("drop-head", {"x-max-length": 30}), a.spilling("drop-bytes", {"x-max-length-bytes": 30000} | FIVE, copies=5),
                  a.spilling("refuse-dlx", {"x-max-length": 30, "x-overflow": "reject-publish-dlx"}, cap=30),
                  a.spilling("ttl", {"x-message-ttl": 1200}, lifetime=1.2)]:
        a.publish(straight(queue), 15)
        for prefetch in 1, 5:
            a.consume(queue, 5, prefetch=prefetch, abrupt=True)
    a.publish(straight(a.spilling("poison", {"x-delivery-limit": 1})), 15)
    a.consume("poison", requeue=0.4)
    a.consume("poison", 3, do="batcher")
    a.spilling("all-limits", {"x-max-priority": 3, "x-max-length": 100, "x-message-ttl": 4000, "x-delivery-limit": 2, "x-single-active-consumer": True},
               ranks=[0, 3])
    a.publish([{**route, "expiration": ms} for route in ranked("all-limits", 0, 1, 3) for ms in (0, 500, 9000)], 20)
    for _ in range(2):
        a.consume("all-limits", 10, requeue=0.2, reject=0.1)
    a.spilling("own-ttl", {}, lifetime=3600)
    a.publish([{**route, "expiration": ms} for route in straight("own-ttl") for ms in (300, 1000, 2500)], 15)
    a.consume("own-ttl", 8, prefetch=2)
    for name in "retry", "retry-five":
        more = FIVE if name == "retry-five" else {}
        s.declare([f"{name}-wait"], {"x-message-ttl": 400} | dying_to(name) | more, stream=False, sweep="wait")
        a.publish(straight(*s.declare([name], dying_to(f"{name}-wait") | more, spills=name)), 10)
        for _ in range(2):
            a.consume(name, reject=0.4, abrupt=True)


def set_policy(node, name, definition):
    """Sets the policy for the queue or exchange of this name, or deletes it for None."""
    request = ["PUT", {"pattern": f"^{name}$", "definition": definition}] if definition else ["DELETE"]
    return node.http(f"/api/policies/%2F/{name}", *request, timeout=30)[0] in (201, 204)


def policies(s, a):
    """Limits, dead-letter exchanges and an alternate exchange that change every few seconds."""
    def keep_changing(name, definitions):
        while not s.over:
            set_policy(random.choice(s.members()), name, random.choice(definitions))
            time.sleep(random.uniform(0.2, 3))

    bounds = [{"max-length": 10}, {"max-length": 20, "overflow": "reject-publish"}, {"max-length": 20, "overflow": "reject-publish-dlx"},
              {"message-ttl": 300}, {"delivery-limit": 0}, {"max-length-bytes": 5000, "message-ttl": 2000}]
    a.spilling("governed", {}, cap=10)
    for queue in "redirected", "repealed":
        s.declare([f"{queue}-dead"], stream=False, spilled=queue, once="spilled")
        s.declare([queue], stream=False, spills=f"{queue}-dead", cap=10)
    s.declare(["unrouted"], single=True)
    with s.connect(s.any()) as connection:
        c = connection.channel()
        for exchange, queue in ("dead0", "redirected-dead"), ("dead1", "redirected-dead"), ("dead2", "repealed-dead"), ("alternate", "unrouted"):
            c.exchange_declare(exchange, "fanout", durable=True)
            c.queue_bind(queue, exchange)
        c.exchange_declare("unbound", "direct", durable=True)
    for queue in "governed", "redirected", "repealed":
        a.publish(straight(queue), 15)
        for prefetch in 1, 5:
            a.consume(queue, 5, prefetch=prefetch, abrupt=True)
    a.publish([{"exchange": "unbound", "key": "key", "to": ["unrouted"], "changing": True}], 15)
    a.consume("unrouted")
    # A message keeps its TTL when the policy goes, and is then rightly dropped if the dead-letter exchange has gone too.
    choices = {"governed": [*bounds, None], "unbound": [{"alternate-exchange": "alternate"}, None],
               "redirected": [b | {"dead-letter-exchange": x} for b in [*bounds, {}] for x in names(2, "dead")],
               "repealed": [*[b | {"dead-letter-exchange": "dead2"} for b in bounds if "message-ttl" not in b], None]}
    for name, definitions in choices.items():
        threading.Thread(target=keep_changing, args=[name, definitions], daemon=True).start()


def chains(s, a):
    """Messages that pass several exchanges, or several queues, on their way."""
    ends = s.declare(names(4, "end"), single=True) + s.declare(["end-five"], FIVE, single=True, copies=5)
    hashed = s.declare(names(2, "hashed"), stream=False, single=True)
    s.declare(["narrow"], {"x-max-length": 15, "x-overflow": "reject-publish"}, stream=False, single=True, cap=15)
    s.declare(["funnel"], {"x-max-length": 15, "x-overflow": "reject-publish"}, stream=False, single=True, cap=15, fed_by="stage2")
    s.declare(["unread"], stream=False, single=True, once="dead-letter")
    with s.connect(s.any()) as connection:
        c = connection.channel()
        for name, kind, arguments in [("rest", "fanout", {}), ("spread", "fanout", {}), ("hash", "x-consistent-hash", {}), ("dead", "direct", {}),
                                      ("front", "topic", {"alternate-exchange": "rest"}),
                                      ("later", "x-delayed-message", {"x-delayed-type": "topic", "alternate-exchange": "rest"})]:
            c.exchange_declare(name, kind, durable=True, arguments=arguments)
        for source in "front", "later":
            c.exchange_bind("spread", source, "spread.#")
            c.exchange_bind("hash", source, "hash.*")
            c.queue_bind(ends[0], source, "*.one")
        for queue, exchange, key in [(ends[0], "spread", ""), (ends[1], "spread", ""), (ends[4], "spread", ""), (ends[2], "rest", ""), (hashed[0], "hash", "1"),
                                     (hashed[1], "hash", "1"), ("narrow", "front", "narrow"), (ends[3], "front", "narrow"),
                                     ("funnel", "dead", "two"), ("unread", "dead", "two"), (ends[3], "dead", "two")]:
            c.queue_bind(queue, exchange, key)
    s.declare(["stage2"], {"x-message-ttl": 200} | dying_to("two", "dead") | FIVE, stream=False, sweep="wait", copies=5)
    s.declare(["stage1"], {"x-message-ttl": 300} | dying_to("stage2"), stream=False, sweep="wait")
    s.delaying.append("later")
    ways = [{"key": "spread.one", "to": [ends[0], ends[1], ends[4]]}, {"key": "just.one", "to": ends[:1]}, {"key": "other", "to": ends[2:3]}]
    now = [{"exchange": "front", **way} for way in ways + [{"key": f"hash.{k}", "among": hashed} for k in range(6)]]
    later = [{**route, "exchange": "later", "delay": ms} for route in now for ms in (150, 2500)]
    staged = [{"key": "stage1", "via": "stage1", "to": ["funnel", "unread", ends[3]]}]
    for routes, rate in (now, 12), (later, 12), (staged, 6):
        a.publish(routes, rate)
        a.publish(routes, rate / 2, tx=True)
    for tx in False, False, True:
        a.publish([{"exchange": "front", "key": "narrow", "to": ["narrow", ends[3]]}], 7, tx=tx)
    a.consume("narrow", 12, prefetch=3)
    a.consume("funnel", 20, prefetch=3)
    for queue, do in zip(ends + hashed, itertools.cycle(["consumer", "batcher"])):
        a.consume(queue, do=do)


def workers(s, a):
    """Five copies with priorities or a single active consumer, and a pipeline of transactions."""
    s.declare(["five-ranked"], FIVE | {"x-max-priority": 5}, single=True, copies=5, ranks=[0, 5])
    a.publish(ranked("five-ranked", 0, 2, 5), 8)
    a.publish(ranked("five-ranked", 0, 2, 5), 4, tx=True)
    a.consume("five-ranked", 14, prefetch=4)
    a.publish(straight(*s.declare(["five-active"], FIVE | {"x-single-active-consumer": True}, active=True, copies=5)), 10)
    for _ in range(3):
        a.consume("five-active", 15, prefetch=5, leave=0.04)
    first, second, third = s.declare(names(3, "pipe"), single=True)
    a.publish(straight(first), 30)
    for source, target in (first, second), (second, third):
        a.consume(source, do="batcher", tx=True, routes=straight(target), size=(20, 500), prefetch=6)
    a.consume(third, 0, prefetch=0)
    a.publish(straight(*s.declare(["batches"])), 40)
    for prefetch in 3, 10, 30:
        a.consume("batches", 4, do="batcher", prefetch=prefetch)


def at_rest(s):
    time.sleep(3)
    survey = s.rest()
    for node in s.members():
        s.bodies(node)
    return survey


def combined(s, scale=1):
    for part in limits, policies, chains, workers:
        part(s, Applications(s, scale))
    return at_rest(s)


def large(s):
    """Bodies of up to 16 MB among small ones: straight, delayed, dead-lettered, by priority and in transactions."""
    a, size = Applications(s, 1), (100_000, 16_000_000)
    plain, due, dead = s.declare(["plain", "due", "dead"], single=True)
    s.declare(["ranked"], {"x-max-priority": 2}, single=True, ranks=[0, 2])
    s.declare(["dying"], {"x-message-ttl": 500} | dying_to(dead), stream=False, sweep="wait")
    with s.connect(s.any()) as connection:
        c = connection.channel()
        c.exchange_declare("later", "x-delayed-message", durable=True, arguments={"x-delayed-type": "fanout"})
        c.queue_bind(due, "later")
    s.delaying.append("later")
    routes = straight(plain) + ranked("ranked", 0, 2) + [{"exchange": "later", "key": "", "to": [due], "delay": 3000}, {"key": "dying", "via": "dying", "to": [dead]}]
    a.publish(routes, 0.7, size=size, window=4, bursty=False, impatient=False)
    a.publish(routes, 0.3, size=(MiB // 8, 4 * MiB), tx=True, bursty=False, impatient=False)
    a.publish(routes, 40)
    for queue in plain, due, dead, "ranked":
        a.consume(queue, prefetch=5)
    return at_rest(s)


act("storm-combined", load=1.2, nodes=7, racks=7, applications=combined, seconds=240)(storm)
act("changes-combined", load=1.2, half=None, applications=combined, seconds=240)(changes)
act("storm-large", load=1, nodes=5, racks=5, applications=large, seconds=180)(storm)


@act("moves-combined", load=2)
def moves_combined(s, seconds=60):
    """One node after another is drained and undrained, under five times the traffic. Then nodes freeze and are cut off."""
    s.boot(6, 6)
    combined(s, scale=5)
    end = time.time() + seconds
    while time.time() < end:
        node, t0 = s.any(), time.time()
        need(begin_drain(s, node), "the drain was refused")
        end_drain(s, None, node, untouched=[node])
        s.insist("undrain", node.name)
        time.sleep(3)
        s.rest()
        s.record("calm", rule="move", t0=t0, but=[node.name])
    time.sleep(3)  # for the acks that were sent in the calm
    while time.time() < end + seconds:
        inflict(s, s.r.choice(["pause", "isolate", "one-way", "kill"]), s.any())
        time.sleep(s.r.choice([0.5, 1.5, 3, 5.5, 7]))
        s.mend()
        time.sleep(s.r.uniform(0.3, 2))
    s.rest()


@act("deep-combined", load=1.5)
def deep_combined(s, count=12000):
    """A policy or a TTL makes a backlog on disk die all at once, while its leader, or that of its dead-letter queue, is drained or struck."""
    s.boot(6, 6)
    a = Applications(s, 1)
    cases = [({}, {"max-length": 100}), (FIVE, {"max-length": 1}), ({"x-max-priority": 3}, {"max-length-bytes": 100_000}), ({"x-message-ttl": 6000}, None)]
    for i, (fault, (arguments, definition)) in enumerate(zip(s.r.sample(["drain", "power", "pause", "isolate", "blackout", "empty"], 6), itertools.cycle(cases))):
        is_ranked = "x-max-priority" in arguments
        queue = a.spilling(f"deep{i}", arguments, **{"ranks": [0, 3]} if is_ranked else {})
        s.fill([queue], count, size=1500, routes=ranked(queue, 0, 1, 3) if is_ranked else straight(queue))
        a.consume(queue, 20, prefetch=200)
        a.publish(straight(queue), 20)
        time.sleep(4)
        node = leader_of(s, s.r.choice([queue, f"{queue}-dead"]))
        threading.Thread(target=set_policy, args=[s.any(node), queue, definition], daemon=True).start()
        time.sleep(s.r.uniform(0.1, 0.6))
        need(begin_drain(s, node), "the drain was refused") if fault == "drain" else inflict(s, fault, node)
        time.sleep(s.r.uniform(2, 7))
        if fault == "drain":
            end_drain(s, None, node)
            s.insist("undrain", node.name)
        s.rest()


@act("attended", load=1)
def attended(s, seconds=240):
    """Consumers of every kind stay connected for as long as they can, through several faults at once. After each heal they must catch up."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "8s"
    nodes, a = s.boot(5, 5), Applications(s, 1)
    steady = {"leave": 0, "bursty": False}
    queues = s.declare(names(10, "patient"), single=True)
    queues += s.declare(names(3, "lone"), {"x-quorum-initial-group-size": 1}, single=True, copies=1)
    for queue, (do, prefetch) in zip(queues, itertools.cycle([("consumer", 1), ("consumer", 20), ("batcher", 10), ("consumer", 3)])):
        a.consume(queue, do=do, prefetch=prefetch, **steady)
    for queue in s.declare(names(3, "active"), {"x-single-active-consumer": True}, active=True) + s.declare(names(3, "timed"), {"x-consumer-timeout": 4000}):
        queues.append(queue)
        for _ in range(3):
            a.consume(queue, prefetch=5, **steady)
    for _ in range(2):
        a.publish(straight(*queues), 40)
    for i, exclusive in enumerate([False, False, False, True, True]):
        own = s.declare(names(9, f"service{i}-"), single=True)
        queues += own
        s.order("service", group="load", queues=own, exclusive=exclusive, prefetch=[1, 4, 12][i % 3], rate=20, window=16, size=(20, 3000), requeue=0.05,
                leave=0.01 * (i in (2, 4)))
        a.publish(straight(*own), 10)
    s.rest()
    end = time.time() + seconds
    while time.time() < end:
        drained = s.r.sample(nodes, s.r.randrange(2))
        need(not drained or begin_drain(s, *drained), "the drain was refused")
        for _ in range(s.r.randint(2, 4)):
            for node in s.r.sample(nodes, s.r.choice([1, 1, 2])):
                inflict(s, s.r.choice(["pause", "pause", "isolate", "isolate", "one-way", "partial", "power"]), node)
            time.sleep(s.r.choice([0.5, 1, 1.5, 3, 5.5, 9]))
            s.mend()
            time.sleep(s.r.choice([0, 0.3, 2]))
        for node in drained:
            s.insist("undrain", node.name)
        s.rest()
        t0 = time.time()
        time.sleep(20)
        s.record("attended", t0=t0, queues=queues)


@act("flaky", load=1.2, applications=workload)
@act("flaky-combined", load=1.2, applications=combined)
def flaky(s, applications, seconds=180):
    """Faults that are never complete, amid drains: links lose packets, or are reset, or carry them one way only, and nodes freeze for moments."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "8s"
    nodes = s.boot(6, 6)
    applications(s)
    end = time.time() + seconds
    while time.time() < end:
        leaving = s.any()
        s.throttle("2MiB/s")
        need(begin_drain(s, leaving), "the drain was refused")
        for _ in range(3):
            fault, victims = s.r.choice(["loss", "loss", "resets", "mute", "stutter", "flap"]), s.r.sample(nodes, s.r.choice([1, 2, 6]))
            s.record("round", fault=fault, victim=[n.name for n in victims])
            until = time.time() + s.r.uniform(3, 10)
            if fault == "loss":
                s.impair(victims, f"numgen random mod 100 < {s.r.choice([2, 10, 30])} drop")
            elif fault == "resets":
                s.impair(victims, f"numgen random mod 1000 < {s.r.choice([2, 20])} reject with tcp reset")
            elif fault == "mute":
                s.impair(victims[:2], f"meta length > {s.r.choice([80, 400, 1500])} drop")
            while time.time() < until:
                if fault in ("stutter", "flap"):
                    inflict(s, "pause" if fault == "stutter" else "isolate", s.r.choice(victims))
                    time.sleep(s.r.uniform(0.2, 1.3))
                    s.mend()
                time.sleep(s.r.uniform(0.02, 0.4))
            s.mend()
        s.throttle("off")
        end_drain(s, "change-after-fault", leaving)
        s.insist("undrain", leaving.name)
        s.rest()


@act("growing", load=1.2)
def growing(s):
    """Three nodes grow to six, so that queues get the five copies that they ask for. Then the first three are retired. A fault strikes at each step."""
    first = s.boot(3, 3)
    combined(s)
    for joining, leaving in [(4, None), (5, None), (6, None), (7, first[0]), (8, first[1]), (None, first[2])]:
        s.throttle("200KiB/s")
        if joining:
            s.start(s.make(joining))
        if leaving:
            need(begin_drain(s, leaving), "the drain was refused")
        _, target = in_mid_move(s)
        time.sleep(s.r.uniform(0, 1))
        inflict(s, s.r.choice(["kill", "pause", "isolate", "power", "reboot", "blackout"]), s.r.choice([target or s.any(), s.any()]))
        time.sleep(s.r.uniform(1, 6))
        s.rest()
        if leaving:
            end_drain(s, "change-after-fault", leaving)
            remove(s, leaving)
            s.rest()
            s.retire(leaving)
