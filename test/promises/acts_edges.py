"""Acts in which two features of a queue meet: commits with limits and deletes, and keys, delays and IDs with the rest."""
import itertools
import threading
import time

import pika
from acts import act
from acts_combined import dying_to
from acts_settings import together
from client import ending
from harness import MiB, names, need, wait_for
from scene import await_ready, hold, play

ONCE = {"x-message-deduplication": True}


def own_id(body):
    return {"x-deduplication-header": body}


def work(v, prefetch):
    """One life of a worker that commits each job with its result. The job "bad" names a missing exchange. Returns what ended its channel."""
    channel = v.channel(mode="tx")
    channel.basic_qos(prefetch_count=prefetch)

    def serve():
        for method, _, body in channel.consume("jobs", inactivity_timeout=5):
            if not method:
                return
            channel.basic_publish("missing" * (body == b"bad"), "results", body)
            channel.basic_ack(method.delivery_tag)
            channel.tx_commit()

    code = ending(serve)
    ending(channel.connection.close)
    return code


def prepare(v, result, properties=None):
    """Returns a channel that has a job's ack and its result in an open transaction."""
    channel = v.channel(mode="tx")
    tag, _ = hold(channel, "jobs")
    channel.basic_publish("", "results", result, properties)
    channel.basic_ack(tag)
    channel.basic_qos(prefetch_count=1)  # Its answer shows that the node has read both.
    return channel


def commit_charges(v):
    v.declare("jobs", {"x-delivery-limit": 2, "x-crash-blames": "oldest"})
    v.declare("results")
    v.put("jobs", ["bad", *names(10)])
    codes = []
    while len(codes) < 40 and (code := work(v, 5)):
        codes.append(code)
    v.expect("the refusals of a bad job under a limit of 2, the results, and the jobs left",
             [codes, sorted(v.take("results")), v.take("jobs")], [[404] * 3, names(10), []])


def commit_deleted(v):
    for queue in "jobs", "results":
        v.declare(queue)
    v.put("jobs", ["job"])
    worker = prepare(v, "result")
    v.c.queue_delete("results", if_empty=True)
    v.expect("what ends a commit whose target was deleted, and the jobs left", [ending(worker.tx_commit), v.take("jobs", count=1)], [406, ["job"]])


def commit_late(v):
    v.declare("jobs", {"x-consumer-timeout": 5000})
    v.declare("results")
    v.put("jobs", ["job"])
    slow = v.channel(mode="tx")
    tag, _ = hold(slow, "jobs")
    prepare(v, "quick").tx_commit()
    time.sleep(70)
    code = ending(lambda: (slow.basic_publish("", "results", "slow"), slow.basic_ack(tag), slow.tx_commit()))
    v.expect("what ends a commit 70 s after another worker did its job, and the results", [code, v.take("results")], [406, ["quick"]])


def commit_repeat(v):
    v.declare("jobs")
    v.declare("results", ONCE | {"x-max-length": 1, "x-overflow": "reject-publish"})
    v.put("jobs", ["job"])
    v.put("results", ["result"], headers=own_id)
    code = ending(prepare(v, "result", pika.BasicProperties(headers=own_id("result"))).tx_commit)
    v.expect("what ends the commit of a repeat into a full queue, and all that is stored", [code, v.take("results", "jobs")], [None, ["result"]])


def delay_unbound(v):
    v.declare("due")
    v.delay_into("due", auto_delete=True)
    v.put("", names(10), "later", lambda _: {"x-delay": 15000})
    v.c.queue_unbind("due", "later")
    v.delay_into("due", auto_delete=True)
    v.expect("what an auto-delete delayed exchange delivers after a moment without bindings", v.take("due", count=10, within=45), names(10))


def drop_oldest(v):
    v.declare("dropped")
    v.declare("scans", {"x-max-length": 20, "x-group-header": "key"} | dying_to("dropped"))
    worker, sent = v.channel(), [f"{key}{i}" for i, key in enumerate("a" + "b" * 19 + "a" * 20)]
    for body in "a", "b", *sent:
        v.c.basic_publish("", "scans", body, pika.BasicProperties(headers={"key": body[0]}))
        if body not in sent:
            hold(worker, "scans")
    v.expect("what a length limit drops while both keys are busy", v.take("dropped", count=20), sent[:20])


def written_trail(v):
    v.declare("dead")
    v.declare("jobs", {"x-message-ttl": 200} | dying_to("dead"))
    v.add_user()
    v.channel(user=v.name).basic_publish("", "jobs", "job", pika.BasicProperties(headers={"x-drover-trail": ["dead"]}))
    v.expect("the dead letters of a message whose publisher wrote x-drover-trail", v.take("dead", count=1), ["job"])


def copied_death(v):
    v.declare("dead")
    v.declare("jobs", ONCE | dying_to("dead"))
    v.delay_into("jobs")
    v.put("jobs", ["first"], headers=own_id)
    v.c.basic_reject(hold(v.c, "jobs")[0], requeue=False)
    copied = hold(v.c, "dead")[1].headers
    v.put("", ["retry"] * 5 + ["last"], "later", lambda body: copied | own_id(body) | {"x-delay": 200})
    v.expect("what is stored of five repeats with a copied x-death, and one other", v.take("jobs", count=2), ["retry", "last"])


def subscribe(channel, queue):
    """Returns a list that gains the tag and the body of each delivery, while the channel's connection is served."""
    got = []
    channel.basic_consume(queue, lambda _, method, __, body: got.append((method.delivery_tag, body.decode())))
    return got


def timeout_blames(v):
    v.declare("jobs", {"x-queue-type": "quorum", "x-crash-blames": "oldest", "x-consumer-timeout": 3000})
    worker = v.channel()
    worker.basic_qos(prefetch_count=3)
    for _ in range(4):
        subscribe(worker, "jobs")
    v.put("jobs", names(12))
    worker.connection.call_later(30, worker.stop_consuming)
    need(ending(worker.start_consuming) == 406 and wait_for(lambda: v.length("jobs") == 12, 30), "staging: the consumers did not time out")
    charged = []
    for _ in range(12):
        tag, properties = hold(v.c, "jobs")
        v.c.basic_ack(tag)
        charged.append((properties.headers or {}).get("x-delivery-count", 0))
    v.expect("the attempts of 12 messages that four consumers of one channel held at a timeout", charged, [1] + [0] * 11)


def key_shared_prefetch(v):
    """A global prefetch has room for only the start of a key's run. The worker gives that back."""
    v.declare("reports")
    v.declare("scans", {"x-group-header": "key", "x-group-prefetch": 10})
    v.put("reports", names(3))
    v.put("scans", names(6), headers=lambda _: {"key": "a"})
    (first, _), worker, done = hold(v.c, "scans"), v.channel(), []

    def until(enough):
        end = time.time() + 20
        while not enough() and time.time() < end:
            worker.connection.sleep(0.05)
        return enough()

    worker.basic_qos(prefetch_count=4, global_qos=True)
    reports, scans = subscribe(worker, "reports"), subscribe(worker, "scans")
    need(until(lambda: len(reports) == 3), "staging: the reports did not come")
    worker.connection.sleep(1)
    v.c.basic_ack(first)
    need(until(lambda: scans), "staging: the key's run did not begin")
    worker.basic_nack(scans.pop()[0])
    while len(done) < 5 and until(lambda: scans):
        tag, body = scans.pop(0)
        done.append(body)
        worker.basic_ack(tag)
    v.expect("the order of the key's messages", done, names(6)[1:])


def retries_first(v, keys=6000):
    v.declare("scans", {"x-group-header": "key", "x-delayed-retry-type": "all", "x-delayed-retry-min": 2000})
    v.put("scans", names(3 * keys), headers=lambda body: {"key": int(body[1:]) % keys})
    for is_second in False, True:
        worker, got = v.channel(), set()
        worker.basic_qos(prefetch_count=100 * is_second)
        for method, _, body in itertools.islice(worker.consume("scans", inactivity_timeout=30), keys):
            need(method, "staging: the deliveries stopped")
            got.add(body.decode())
            if is_second:
                worker.basic_ack(method.delivery_tag)
        worker.connection.close()
        time.sleep(8)
    v.expect(f"of {keys} retries that were due, those that newer messages passed", len(set(names(keys)) - got), 0)


@act("edges", load=0.1)
def edges(s):
    s.boot(3, 3, tmpfs=500 * MiB)
    play(s, commit_charges, commit_deleted, commit_late, commit_repeat, delay_unbound, drop_oldest, written_trail, copied_death,
         timeout_blames, key_shared_prefetch)
    play(s, retries_first)


def lose_target(v, arguments=None):
    """Makes 20 jobs, and kills the node with the only copy of their results' queue. Returns that node."""
    s = v.s
    v.declare("jobs", arguments)
    v.declare("results", {"x-quorum-initial-group-size": 1})
    v.put("jobs", names(20))
    s.lab.settle()
    home = s.lab.node(s.any().must_get(f"/api/queues/{v.name}/results")["members"][0])
    s.kill(home)
    time.sleep(3)
    v.c = v.channel()
    return home


def wire(channel):
    """Its socket. pika has no other way to leave without a word, or not to wait for an answer."""
    return channel.connection._impl._transport._sock


def commit_abandoned(v):
    lose_target(v)
    worker = prepare(v, "result")
    wire(worker).sendall(pika.frame.Method(worker.channel_number, pika.spec.Tx.Commit()).marshal())
    time.sleep(1)
    v.connections.remove(worker.connection)
    wire(worker).close()
    time.sleep(15)
    v.expect("the jobs, 15 s after a worker left while its commit waited", v.take("jobs", count=20, within=45), names(20))


def commit_waits(v):
    """The target is away for five times the jobs' consumer timeout."""
    home = lose_target(v, {"x-delivery-limit": 2, "x-consumer-timeout": 5000})
    back = threading.Timer(22, v.s.start, [home])
    back.start()
    wait_for(lambda: not work(v, 10), 90)
    back.join()
    v.s.lab.settle()
    v.expect("the results of 20 jobs whose first commit waited", sorted(v.take("results")), sorted(names(20)))


def commit_unrouted(v):
    """A result has no route, and its job's queue loses its majority just before the commit. Then every node is killed."""
    s, node = v.s, v.s.any()
    v.declare("jobs")
    v.put("jobs", ["job", "last"])
    worker = v.channel(node, "tx")
    worker.basic_ack(hold(worker, "jobs")[0])
    worker.basic_publish("amq.topic", "done", "result")
    v.channel(node).basic_publish("amq.topic", "other", "")  # The node now knows the exchange's bindings.
    for other in s.up(node):
        s.pause(other)
    code, _ = together(lambda: ending(worker.tx_commit), lambda: (time.sleep(3), s.kill(*s.members())))
    await_ready(s)
    v.c = v.channel()
    v.expect("a job comes again after its commit-ok", not code and "job" in v.take("jobs", count=2, within=15), False)


def hang_up(v, workers=60):
    """In a full vhost, workers' results and acks wait at their node. They hang up when their timeouts are due."""
    node = v.s.any()
    v.declare("jobs", {"x-consumer-timeout": 3000})
    v.declare("results")
    v.put("jobs", names(1000), size=1000)
    v.must("PUT", "vhost-limits/{}/max-stored-bytes", {"value": 100_000})
    time.sleep(8)
    for _ in range(6):
        channels = [v.s.connect(node, vhost=v.name).channel() for _ in range(workers)]
        tags = [(channel, hold(channel, "jobs")[0]) for channel in channels * 2]
        for part in tags[:workers], tags[workers:]:
            for channel, tag in part:
                channel.basic_publish("", "results", bytes(20_000))
                channel.basic_ack(tag)
            time.sleep(0.2)
        time.sleep(4)
        for channel in channels:
            wire(channel).close()
        time.sleep(2)
        v.expect(f"{node.name} runs after {workers} workers hung up", bool(node.process), True)
        if not node.process:
            return


@act("waiting-workers", load=0.2)
def waiting_workers(s):
    s.boot(3, 3, tmpfs=500 * MiB)
    for scene in commit_waits, commit_abandoned, commit_unrouted, hang_up:
        play(s, scene)
        await_ready(s)
