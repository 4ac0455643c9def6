"""Acts for what a failed node leaves behind: its consumers, the messages that they held, and requests whose clients have gone."""
import socket
import time

from acts import act
from acts_edges import subscribe
from acts_settings import metadata_leader, together
from client import ending
from harness import MiB, names, need, wait_for
from scene import await_ready, play


def follower_of(v, queue):
    s = v.s
    leader = s.must(lambda: (s.any().get(f"/api/queues/{v.name}/{queue}") or {}).get("leader") or None)
    return s.any(s.lab.node(leader.rpartition("@")[2]), metadata_leader(s))


def empty_in_transit(v):
    """One of two workers loses its node. Messages are published, and the queue is deleted if it is empty."""
    v.declare("jobs")
    doomed = follower_of(v, "jobs")
    subscribe(v.channel(doomed), "jobs")
    worker, producer = v.channel(v.s.any(doomed)), v.channel(v.s.any(doomed), "tx")
    got = subscribe(worker, "jobs")
    for body in names(100):
        producer.basic_publish("", "jobs", body)
    v.s.kill(doomed)
    producer.tx_commit()
    ending(lambda: producer.queue_delete("jobs", if_empty=True))
    wait_for(lambda: worker.connection.sleep(0.2) or len(got) >= 100, 45)
    v.expect("how many of 100 messages reached the worker that lives", len({body for _, body in got}), 100)


def redeclared_queue(v):
    """The node of an auto-delete queue's only consumer dies. It returns after the queue was declared again and filled."""
    def declare():
        return v.c.queue_declare("jobs", durable=True, auto_delete=True).method

    declare()
    doomed = follower_of(v, "jobs")
    subscribe(v.channel(doomed), "jobs")
    v.c = v.channel(v.s.any(doomed))
    v.s.kill(doomed)
    need(wait_for(lambda: declare().consumer_count == 0, 25), "staging: the dead consumer was still counted")
    v.put("jobs", names(100))
    await_ready(v.s)
    time.sleep(10)
    v.expect("how many of its 100 messages are there", len(v.take("jobs")), 100)


def redeclared_exchange(v):
    """A subscriber's node dies. Its old queue ends after it has declared their auto-delete exchange through another."""
    v.c.exchange_declare("news", "fanout", auto_delete=True)
    v.c.queue_declare("old", auto_delete=True)
    v.c.queue_bind("old", "news")
    doomed = follower_of(v, "old")
    subscribe(v.channel(doomed), "old")
    v.s.kill(doomed)
    v.c = v.channel()
    v.c.exchange_declare("news", "fanout", auto_delete=True)
    v.declare("new")
    await_ready(v.s)
    need(wait_for(lambda: v.ask("GET", "queues/{}/old") == 404, 60), "staging: the old queue did not end")
    v.expect("what ends its next bind", ending(lambda: v.c.queue_bind("new", "news")), None)


def abandoned_bind(v):
    """A bind hangs on a node that is cut off, and its client hangs up. It binds and unbinds through another node."""
    s = v.s
    apart = s.any(metadata_leader(s))
    v.declare("orders")
    hanging, v.c = v.channel(apart), v.channel(s.any(apart))
    line = hanging.connection._impl._transport._sock  # pika has no call that hangs up.
    s.isolate(apart)
    together(lambda: ending(lambda: hanging.queue_bind("orders", "amq.direct", "key")), lambda: (time.sleep(1), line.shutdown(socket.SHUT_RDWR)))
    v.c.queue_bind("orders", "amq.direct", "key")
    v.c.queue_unbind("orders", "amq.direct", "key")
    s.heal()
    time.sleep(10)
    v.c.basic_publish("amq.direct", "key", "stray")
    v.expect("what reaches the unbound queue after the heal", v.take("orders"), [])


@act("leftovers", load=0.1)
def leftovers(s):
    s.boot(3, 3, tmpfs=500 * MiB)
    for scene in empty_in_transit, redeclared_queue, redeclared_exchange, abandoned_bind:
        play(s, scene)
        await_ready(s)
