"""Acts in which one queue is in trouble, and the others that get the same messages must go on."""
import time

from acts import act, inflict
from acts_combined import FIVE
from acts_settings import bind, weakest_pair
from client import Client, ending
from harness import names, wait_for


def subscribe(c, queue, durable=False, exclusive=False):
    """Declares an auto-delete queue with one message, and consumes without acking."""
    c.channel.confirm_delivery()
    c.channel.queue_declare(queue, durable=durable, exclusive=exclusive, auto_delete=True)
    c.channel.basic_publish("", queue, b"kept")
    c.channel.basic_consume(queue, lambda *_: None)
    c.connection.sleep(1)


def first_body(s, queue, leavers):
    """What a new consumer gets once the others have left, or how it is refused."""
    bodies = []
    with Client(s, s.any()) as heir:
        def take_over():
            heir.channel.basic_consume(queue, lambda *delivery: bodies.append(delivery[3].decode()))
            for c in leavers:
                ending(c.connection.close)
            wait_for(lambda: heir.connection.sleep(0.1) or bodies, 30)

        return ending(take_over) or next(iter(bodies), None)


def outlast_lease(s, fault):
    """A subscriber's node stays away, while a client of another node publishes to its exchange."""
    node, queue = s.any(), f"subscriber-{fault}"
    gateway = s.any(node)
    with Client(s, node) as c:
        subscribe(c, queue, exclusive=True)
        c.channel.queue_bind(queue, "news")
        s.order("publisher", group="news", node=gateway.name, routes=[{"exchange": "news", "key": "", "to": ["archive"]}], rate=10, size=[20, 20], window=1000)
        c.connection.sleep(2)
        t0 = time.time()
        inflict(s, fault, node)
        wait_for(lambda: queue not in (s.placement(gateway) or [queue]), 25)
        took = time.time() - t0
        s.expect("subscriber-ends", f"the queue went 10 to 20 s after the {fault} of {node.name} (it took {took:.1f} s)", 10 <= took <= 20, True)
        s.record("undisturbed", rule="subscriber-holds-nobody", t0=t0, limit=20, what=f"the {fault} of a subscriber's node")
        s.order("stop", group="news", limit=15)
        s.mend()
        if fault in ("pause", "isolate"):
            s.expect("subscriber-told", f"the end of the subscriber's connection after the {fault}", ending(lambda: c.connection.sleep(30)), 320)
    s.rest()


@act("subscriber-lease", load=0.2)
def subscriber_lease(s):
    """An exclusive queue ends with its node's lease. Any other queue of a subscriber must stay."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(3, 3)
    bind(s, "news", "fanout", dict.fromkeys(s.declare(["archive"], single=True), ""))
    for fault in "kill", "power", "pause", "isolate":
        outlast_lease(s, fault)
    for fault in "pause", "isolate":
        for case, seconds in ("brief", 7), ("durable", 14), ("alone", 14), ("shared", 14):
            node, queue = s.any(), f"{case}-{fault}"
            with Client(s, node) as c, Client(s, s.any(node)) as other:
                subscribe(c, queue, durable=case == "durable")
                if case == "shared":
                    other.channel.basic_consume(queue, lambda *_: None)
                inflict(s, fault, node)
                time.sleep(seconds)
                s.mend()
                time.sleep(3)
                # A node that is cut off for about 15 s closes its clients, and a queue then goes with its last consumer.
                if not (case in ("durable", "alone") and fault == "isolate" and ending(lambda c=c: c.connection.sleep(0.5))):
                    s.expect("subscriber-kept", f"the message of {queue} after {seconds} s", first_body(s, queue, [c, other]), "kept")
            s.rest()


@act("targets", load=0.5)
def targets(s):
    """Dead letters fan out to queues of which one is full and some have no majority. A blackout comes before those catch up."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5)
    traits = {"stream": False, "single": True, "source": "dying", "rule": "targets-lost"}
    queues = s.declare(names(6, "target"), **traits)
    full = s.declare(["target-full"], FIVE | {"x-max-length": 100, "x-overflow": "reject-publish"}, copies=5, fed_by="dying", **traits)
    bind(s, "letters", "fanout", dict.fromkeys(queues + full, ""))
    s.declare(["dying"], FIVE | {"x-dead-letter-exchange": "letters", "x-message-ttl": 100}, stream=False, copies=5, ttl=0.1, sweep="wait")
    away, _ = weakest_pair(s, queues)
    placement = s.must(s.placement)
    s.kill(*away, how=s.r.choice(["kill", "power"]))
    s.fill(["dying"], 2000, size=1000)
    end = time.time() + 60
    for queue in queues:
        if len(set(placement[queue]["voters"]) - {n.name for n in away}) >= 2:
            got = s.order("consume", queue=queue, node=s.any().name, count=2000, prefetch=200, limit=max(5, end - time.time()))
            s.expect("targets-apart", f"the messages that reached {queue} while other targets were down or full", got, 2000)
    inflict(s, "blackout", None)
    s.rest()
