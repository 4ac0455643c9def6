"""Acts for the seventh promise: workers publish a result without confirms, and ack their job, while the result cannot be saved."""
import time

from acts import act, begin_drain, end_drain, inflict
from acts_combined import FIVE
from acts_settings import bind, weakest_pair
from client import Client, numbers
from harness import MiB, names, need, wait_for
from stage import MAGIC
from workloads import job_queue, straight


def employ(s, node, queue, route, **fields):
    """Starts a worker that stays with its node."""
    usual = {"group": "workers", "prefetch": 10, "rate": 20, "size": [20, 3000]}
    s.order("worker", node=node.name, queue=queue, routes=[route], **usual | fields)


def outlast(s, rule, queues, away, crashing, seconds):
    """Nodes are away while the workers go on. Some workers hang up meanwhile, and the node of others loses power at the end."""
    s.kill(*away)
    t0 = time.time()
    time.sleep(seconds)
    s.record("strain", rule=rule, t0=t0, queues=queues)
    s.order("stop", group="leavers", limit=15)
    s.kill(crashing, how="power")
    s.rest()
    time.sleep(8)
    s.order("stop", group="workers", limit=15)


@act("workers-outage", load=0.2)
def workers_outage(s):
    """The results' queue has no majority for longer than a confirm would wait, while the jobs' queues keep theirs."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5)
    away, unreached = weakest_pair(s, s.declare(names(8, "results"), stream=False))
    queues = [job_queue(s, name, FIVE, copies=5, single=True) for name in names(6, "jobs")]
    s.fill(queues, 400)
    staying, leaving, crashing = s.r.sample(s.up(*away), 3)
    for i, (queue, node) in enumerate(zip(queues, [staying, leaving, crashing] * 2, strict=True)):
        employ(s, node, queue, {"key": unreached[0], "to": unreached[:1], "optional": i < 3}, group="leavers" if node is leaving else "workers")
    time.sleep(2)
    outlast(s, "work-outage", queues, away, crashing, 40)


@act("workers-metadata", load=0.2)
def workers_metadata(s):
    """The metadata has no majority, so the results' exchange stops when its lease ends. The queues keep their majorities."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(7, 7)
    results = s.declare(names(10, "results"), stream=False)
    queues = [job_queue(s, name, single=True) for name in names(12, "jobs")]
    placement = s.rest()["queues"]
    voters, _ = s.lab.voters_and_plain()
    away = s.r.sample(voters, len(voters) // 2 + 1)
    results, queues = ([q for q in group if len(set(placement[q]["voters"]) & {n.name for n in away}) < 2] for group in (results, queues))
    need(results and len(queues) >= 3, "staging: too few queues keep a majority")
    bind(s, "results", "fanout", {results[0]: ""})
    s.fill(queues, 600)
    staying, leaving, crashing = s.r.sample(s.up(*away), 3)
    for queue, node in zip(queues, [staying, leaving, crashing] * 4, strict=False):
        route = {"exchange": "results", "key": "", "to": results[:1], "optional": True}
        employ(s, node, queue, route, group="leavers" if node is leaving else "workers", rate=10)
    time.sleep(2)
    outlast(s, "work-metadata", queues, away, crashing, 35)


@act("workers-crash", load=0.5)
def workers_crash(s):
    """Busy workers on every node lose that node, in every way. Some of the time it could not reach the results' leader just before."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    nodes = s.boot(4, 4)
    results = s.declare(names(4, "results"), stream=False)
    queues = [job_queue(s, name, single=True) for name in names(8, "jobs")]
    for i, queue in enumerate(queues):
        s.order("publisher", group="load", routes=straight(queue), rate=40, size=[20, 20], window=64)
        employ(s, nodes[i % 4], queue, {"key": results[i // 2], "to": [results[i // 2]], "optional": True}, group="load", prefetch=50, rate=0)
    for queue in results:
        s.order("consumer", group="load", queue=queue, prefetch=100)
    for fault, stalled in s.r.sample([(fault, stalled) for fault in ("kill", "power", "term", "blackout", "drain") for stalled in (False, True)], 10):
        time.sleep(1)
        t0, leader = time.time(), s.lab.node(s.rest()["queues"][s.r.choice(results)]["leader"] or "n1")
        node = s.any(leader)
        if stalled:
            s.pause(leader)
            time.sleep(0.4)
        if fault == "drain":
            need(begin_drain(s, node), "the drain was refused")
        else:
            inflict(s, fault, node)
        s.record("strain", rule="work-crash", t0=t0, queues=queues)
        s.mend()
        if fault == "drain":
            end_drain(s, None, node)
            s.insist("undrain", node.name)
    s.rest()


def empty_beside_a_blocked_channel(s, queue, count):
    """One connection consumes on a channel, and is blocked for what it publishes on another."""
    with Client(s, s.any()) as c:
        held, states = [], []
        c.connection.add_on_connection_blocked_callback(lambda *_: states.append("blocked"))
        c.connection.add_on_connection_unblocked_callback(lambda *_: states.append("unblocked"))

        def deliver(_, method, properties, body):
            name, size = properties.message_id, int(properties.type)
            head = f"{MAGIC}{name}:".encode()
            s.record("deliver", s=c.session, q=queue, id=name, tag=next(numbers), flag=method.redelivered, get=False, size=size,
                     intact=body.startswith(head) and len(body) == len(head) + size, attempts=0, wire=0)
            held.append((method.delivery_tag, name))

        c.channel.basic_qos(prefetch_count=5)
        c.channel.basic_consume(queue, deliver)
        c.connection.channel().basic_publish("", "ballast", bytes(MiB // 2))
        need(wait_for(lambda: c.connection.sleep(0.1) or states, 40), "staging: the connection was not blocked")
        acked, end = 0, time.time() + 60
        while acked < count and time.time() < end:
            c.connection.process_data_events(0.02)
            while held:
                tag, name = held.pop(0)
                s.record("settle", s=c.session, q=queue, id=name, tag=tag, how="ack")
                c.channel.basic_ack(tag)
                acked += 1
        s.expect("full-own-channel", f"a blocked connection consumes {count} messages on another channel (it had {acked})", acked >= count, True)
        s.expect("full-own-channel", "it is then unblocked", wait_for(lambda: c.connection.sleep(0.1) or states[-1] == "unblocked", 60), True)


@act("workers-full", load=0.3)
def workers_full(s):
    """Workers fill every disk with their results. One loses its node, and the others hang up. Then a consumer makes room."""
    nodes = s.boot(3, 3, tmpfs=200 * MiB)
    with Client(s, s.any()) as c:
        c.channel.queue_declare("ballast", durable=True)
    s.declare(["results"])
    queues = [job_queue(s, name, single=True) for name in names(3, "jobs")]
    s.fill(queues, 400)
    t0 = time.time()
    for queue, node in zip(queues, nodes, strict=True):
        employ(s, node, queue, {"key": "results", "to": ["results"], "optional": True}, prefetch=1 + nodes.index(node), rate=30, size=[MiB // 4] * 2)
    need(wait_for(lambda: min(n.free() for n in nodes) < 25 * MiB, 90), "the disks did not fill")
    time.sleep(15)
    s.record("strain", rule="work-full", t0=t0, queues=queues)
    s.kill(s.any())
    s.order("stop", group="workers", limit=15)
    s.mend()
    need(wait_for(lambda: all(n.http("/readyz", login=False)[0] == 200 for n in nodes), 60), "a node did not start on its full disk")
    empty_beside_a_blocked_channel(s, "results", 500)
    s.probe("full-own-channel", ["results"], limit=60)
    s.rest()
