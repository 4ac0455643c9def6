"""Acts in which `migrate`, `republish` and `move-back` meet limits, IDs and policies that could cost a message."""
import shutil
import threading
import time
import types

import pika
from acts import act
from acts_combined import dying_to
from acts_edges import ONCE, own_id
from acts_features import RabbitMQ, take_all
from acts_links import DISPOSITION, Session
from acts_restores import flags_of
from acts_settings import together
from client import Client
from harness import PASSWORD, names, need, wait_for
from scene import await_ready, hold, play


def copy_a_disk(v):
    node = v.s.any()
    time.sleep(3)
    v.s.kill(node, how="term")
    shutil.copytree(node.data, v.file("disk"))
    await_ready(v.s)
    v.c = v.channel()


def republish_keeps(v):
    """Messages come back from a copy of a disk, into a queue that knows their IDs and one that has room for only a part."""
    s = v.s
    for queue, arguments in ("known", ONCE), ("short", {"x-max-length": 50}):
        v.declare(queue, arguments)
        v.put(queue, names(40), headers=own_id)
    copy_a_disk(v)
    v.take("known", "short")
    v.put("short", names(40, "live"))
    for queue, wanted in ("known", [0, names(40)]), ("short", [1, names(40, "live") + names(10)]):
        need(s.lab.run("inspect", v.file("disk"), "--salvage", v.file(queue), "--vhost", v.name, "--queue", queue) == 0, "the salvage failed")
        code = s.lab.run("republish", v.file(queue), "--amqp-url", f"amqp://admin:{PASSWORD}@{s.any().ip}/{v.name}")
        v.expect(f"the exit code of republish, and the messages of {queue}", [code, v.take(queue)], wanted)
    code = s.lab.run("republish", v.file("known"), "--amqp-url", f"amqp://admin:{PASSWORD}@{s.any().ip}/{v.name}")
    s.expect("republish-flags", "the exit code of a second republish, and its copies' flags", [code, flags_of(v, "known", 40)], [0, [True] * 40])


def move_back_once(v):
    """A letter of a high priority dies again as soon as it is moved back."""
    v.declare("failed", {"x-queue-type": "quorum"})
    v.declare("jobs", {"x-queue-type": "quorum"} | dying_to("failed"))
    sent, handled, over = ["bad", *names(200)], [], threading.Event()
    for body in sent:
        v.c.basic_publish("", "jobs", body, pika.BasicProperties(priority=9 if body == "bad" else None))
        v.c.basic_reject(hold(v.c, "jobs")[0], requeue=False)
    need(wait_for(lambda: v.length("failed") == len(sent), 30), "staging: the letters did not arrive")

    def work():
        for method, _, body in v.c.consume("jobs", inactivity_timeout=3):
            if method:
                handled.append(body.decode())
                v.c.basic_reject(method.delivery_tag, requeue=False) if body == b"bad" else v.c.basic_ack(method.delivery_tag)
            elif over.is_set():
                return

    def move():
        try:
            v.s.cli("move-back", "failed", "--vhost", v.name, timeout=90)
        finally:
            over.set()

    together(work, move)
    v.expect("how often the bad letter came back, and how many others never did", [handled.count("bad"), len(set(sent) - set(handled))], [1, 0])


@act("second-tries", load=0.1)
def second_tries(s):
    s.boot(3, 3)
    for scene in move_back_once, republish_keeps:
        play(s, scene)


def mover(s, source, target, only, *flags):
    ends = "--from", f"amqp://admin:{PASSWORD}@{source.ip}", "--from-http", f"http://{source.ip}:15672", "--to", f"amqp://{target.ip}"
    return s.begin("migrate", *ends, "--only", f"^/+{only}", *flags, at=target)


def last_attempts(s, source, target, count=1000):
    """Every message is on its last attempt. The mover is killed as soon as some have arrived."""
    queue, sent = f"worn-{source.name}", names(count)
    with Client(s, source) as a, Client(s, target) as b:
        for c in a, b:
            c.channel.queue_declare(queue, durable=True, arguments={"x-queue-type": "quorum", "x-delivery-limit": 1})
        with Client(s, source) as worker:
            worker.channel.tx_select()
            for body in sent:
                worker.channel.basic_publish("", queue, body.ljust(20_000))
            worker.channel.tx_commit()
            need(all(method for _, (method, *_) in zip(sent, worker.channel.consume(queue, inactivity_timeout=30), strict=False)), "staging: no delivery")
        need(wait_for(lambda: a.length(queue) == count, 30), "staging: the messages did not go back")
        process = mover(s, source, target, queue)
        while process.poll() is None and b.length(queue) < 20:
            time.sleep(0.002)
        process.kill()
        s.end(process)
        time.sleep(3)
        found = {body.rstrip() for c in (a, b) for body in take_all(c.channel, queue)}
        s.expect("migrate-attempts", f"of {count} last attempts at {source.name}, those in neither broker", len(set(sent) - found), 0)


def skipped_route(s, node, rabbit):
    """A classic queue of RabbitMQ skips a policy that has a delivery limit, and with it the dead-letter exchange."""
    with Client(s, node) as c:
        c.channel.confirm_delivery()
        for queue in "routed", "routed-dead":
            c.channel.queue_declare(queue, durable=True)
        c.channel.queue_bind("routed-dead", "amq.fanout")
        need(s.cli("policy", "set", "poison", "^routed$", '{"dead-letter-exchange": "amq.fanout", "delivery-limit": 5}') == 0, "the policy was refused")
        c.channel.basic_publish("", "routed", "job", pika.BasicProperties(delivery_mode=2))
        code = s.end(mover(s, node, rabbit, "routed"), 150)
        if code != 0:
            return s.expect("migrate-letters", "what stays at the source when the mover fails the queue", take_all(c.channel, "routed"), ["job"])
    with Client(s, rabbit) as c:
        c.channel.basic_reject(hold(c.channel, "routed")[0], requeue=False)
        s.expect("migrate-letters", "a moved message that is rejected reaches its dead-letter queue", wait_for(lambda: c.length("routed-dead"), 15), True)


def held_at_source(s, rabbit, node):
    """A worker that polls holds messages, of which RabbitMQ's statistics know nothing for a minute."""
    with Client(s, rabbit) as c:
        c.channel.confirm_delivery()
        for kind in "quorum", "classic":
            c.channel.queue_declare(f"held-{kind}", durable=True, arguments={"x-queue-type": kind})
        time.sleep(65)
        for body in names(10):
            c.channel.basic_publish("", "held-classic", body)
            hold(c.channel, "held-classic")
        process, end = mover(s, rabbit, node, "held-"), time.time() + 150
        while process.poll() is None and time.time() < end:
            c.channel.basic_get("held-classic")
            time.sleep(0.1)
        s.expect("migrate-held", "the exit code of migrate while a worker holds messages at the source", s.end(process, 1), 3)


@act("migrate-limits", load=0.5)
def migrate_limits(s):
    rabbit = RabbitMQ(s, "collect_statistics_interval = 60000\n")
    node = s.boot(3, 3)[0]
    held_at_source(s, rabbit, node)
    last_attempts(s, rabbit, node)
    last_attempts(s, node, rabbit)
    skipped_route(s, node, rabbit)


@act("conversion", load=0.3)
def conversion(s):
    """A message of AMQP 1.0 is to move to RabbitMQ, which gets it over AMQP 0-9-1."""
    rabbit = RabbitMQ(s)
    node = s.boot(3, 3)[0]
    with Client(s, node) as source, Client(s, rabbit) as target:
        for c in source, target:
            c.channel.queue_declare("modern", durable=True, arguments={"x-queue-type": "quorum"})
        session = Session(types.SimpleNamespace(name="/"), node)
        session.send_to("/queues/modern")
        session.send("job")
        need(session.wait(DISPOSITION, 1), "staging: the message got no outcome")
        session.socket.close()
        for flags, wanted in ((), [False, 1, 0]), (("--allow-conversion",), [True, 0, 1]):
            code = s.end(mover(s, node, rabbit, "modern", *flags), 150)
            time.sleep(6)  # Counts may be 5 s old.
            s.expect("migrate-converts", f"whether a move with the flags {list(flags)} succeeds, and the messages at both ends",
                     [code == 0, source.length("modern"), target.length("modern")], wanted)


def republish_no_ttl(v):
    s = v.s
    v.declare("orders")
    v.put("orders", names(20))
    v.must("PUT", "policies/{}/fresh", {"pattern": "^orders$", "definition": {"message-ttl": 2000}})
    copy_a_disk(v)
    need(v.take("orders") == names(20), "staging: the messages took the later TTL")
    need(s.lab.run("inspect", v.file("disk"), "--salvage", v.file("orders"), "--vhost", v.name, "--queue", "orders") == 0, "the salvage failed")
    code = s.lab.run("republish", v.file("orders"), "--amqp-url", f"amqp://admin:{PASSWORD}@{s.any().ip}/{v.name}")
    time.sleep(4)
    v.expect("the exit code of republish, and the messages after the TTL", [code, v.take("orders")], [0, names(20)])


@act("older-than-ttl", load=0.3)
def older_than_ttl(s):
    """Messages that are older than their queue's TTL policy are to move to RabbitMQ, which would give them that TTL. Others are republished."""
    rabbit = RabbitMQ(s)
    node = s.boot(3, 3)[0]
    with Client(s, node) as c:
        c.channel.confirm_delivery()
        c.channel.queue_declare("orders", durable=True)
        for body in names(20):
            c.channel.basic_publish("", "orders", body, pika.BasicProperties(delivery_mode=2))
        need(s.cli("policy", "set", "fresh", "^orders$", '{"message-ttl": 60000}') == 0, "the policy was refused")
        code = s.end(mover(s, node, rabbit, ".*"), 150)
        s.expect("migrate-no-ttl", "whether the move succeeds, and what stays at the source", [code == 0, take_all(c.channel, "orders")], [False, names(20)])
    play(s, republish_no_ttl)
