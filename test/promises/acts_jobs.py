"""Acts for jobs whose workers crash or die, whose queue is deleted, or whose results and letters are very many."""
import time

import pika
from acts import act
from acts_combined import dying_to
from acts_edges import subscribe
from acts_links import DISPOSITION, TRANSFER, Session
from acts_refusals import ROOM_FOR_ONE
from acts_settings import metadata_leader, together
from client import ending
from harness import MiB, names, need, wait_for
from scene import await_ready, hold, play

SMALL_COMMITS = {"DROVER_MEMORY_LIMIT": "512MiB"}  # So an atomic transaction has its least limit, of 17 MiB.


def worn_out_kept(v):
    """A queue has a delivery limit and no route. Two workers leave with their job, and a third gives its own back each time."""
    def crash(channel, _):
        need(ending(lambda: channel.basic_publish("missing", "", "result")) == 404, "staging: the worker did not crash")

    v.declare("jobs", {"x-queue-type": "quorum", "x-delivery-limit": 2})
    ends = {"rejected": lambda channel, tag: channel.basic_reject(tag), "crashed": crash, "left": lambda *_: None}
    for job, end in ends.items():
        v.put("jobs", [job])
        for _ in range(3):
            worker = v.channel()
            end(worker, hold(worker, "jobs")[0])
            worker.connection.close()
    v.expect("the jobs in quarantine, and those in their queue", [sorted(v.take("amq.quarantine", count=3)), v.take("jobs")], [sorted(ends), []])


def rejected_beside(v):
    """A session of AMQP 1.0 accepts its job after a full queue has rejected another of its messages."""
    v.declare("jobs")
    v.declare("results", ROOM_FOR_ONE)
    v.put("jobs", ["job"])
    v.put("results", ["old"])
    session = Session(v)
    session.send_to("/queues/results")
    session.receive_from("jobs")
    session.grant(1)
    need(session.wait(TRANSFER, 1), "staging: the job did not come")
    session.send("result")
    need(session.wait(DISPOSITION, 1), "staging: the result got no outcome")
    session.accept_last()
    time.sleep(3)
    session.socket.close()
    found = [v.ask("GET", "queues/{}/amq.quarantine"), v.take("jobs"), v.take("results")]
    v.expect("the quarantine, the jobs and the results", found, [404, [], ["old"]])


def displaced_route(v):
    """RabbitMQ's quorum queues skip the higher of two policies, and take their route from the lower."""
    v.must("PUT", "policies/{}/route", {"pattern": "^jobs$", "definition": {"dead-letter-exchange": "amq.fanout"}})
    v.must("PUT", "policies/{}/lazy", {"pattern": ".*", "priority": 5, "definition": {"queue-mode": "lazy"}})
    v.declare("failed")
    v.c.queue_bind("failed", "amq.fanout")
    v.declare("jobs", {"x-queue-type": "quorum", "x-message-ttl": 500})
    v.put("jobs", names(20))
    v.expect("the letters of the expired jobs", v.take("failed", count=20), names(20))


def commit_orphaned(v, sources, results, size=0):
    """One commit finishes a job of each source. The last source has been deleted, and the results' queue is full."""
    v.declare("results", ROOM_FOR_ONE)
    v.put("results", ["old"])
    worker = v.channel(mode="tx")
    for queue in sources:
        v.declare(queue)
        v.put(queue, ["job"])
        worker.basic_ack(hold(worker, queue)[0])
    v.c.queue_delete(sources[-1])
    for body in results:
        worker.basic_publish("", "results", body.ljust(size))
    code = ending(worker.tx_commit)
    ending(worker.connection.close)
    found = [code, v.take("amq.quarantine", count=1), v.take(*sources), v.take("results")]
    v.expect("what ends the commit, the quarantine, the jobs that come again, and the results", found, [406, ["job"], ["job"] * (len(sources) - 1), ["old"]])


def orphan_mixed(v):
    commit_orphaned(v, ["live", "deleted"], names(2))


def orphan_large(v):
    commit_orphaned(v, ["deleted"], names(18), size=MiB)


def wide_commit(v, count=800):
    """The results are small, but with the names of their queues they would take 20 MiB. The worker's node is killed as the first arrive."""
    s, queues = v.s, [name.ljust(250, "-") for name in names(100)]
    for queue in queues:
        v.declare(queue)
        v.c.queue_bind(queue, "amq.fanout")
    v.declare("jobs")
    v.put("jobs", ["job"])
    doomed = s.any()
    worker, v.c = v.channel(doomed, "tx"), v.channel(s.any(doomed))
    worker.basic_ack(hold(worker, "jobs")[0])
    for body in names(count):
        worker.basic_publish("amq.fanout", "", body)

    def strike():
        end = time.time() + 60
        while not v.length(queues[0]):
            need(time.time() < end, "staging: no result arrived")
        s.kill(doomed)

    def lengths():
        return sorted({v.length(queue) for queue in queues})

    together(lambda: ending(worker.tx_commit), strike)
    await_ready(s)
    wait_for(lambda: lengths() == [count], 45)
    v.expect("the lengths of 100 queues of results, and the jobs that come again", [lengths(), v.take("jobs")], [[count], []])
    v.expect("the results of one queue are whole and in order", v.take(s.r.choice(queues)) == names(count), True)


@act("kept-jobs", load=0.3)
def kept_jobs(s):
    s.lab.env |= SMALL_COMMITS
    s.boot(3, 3)
    play(s, worn_out_kept, rejected_beside, displaced_route, orphan_mixed)
    play(s, wide_commit)


@act("large-commit", load=0.1)
def large_commit(s):
    """With several cells, a transaction that is too large to be atomic would exceed `transaction-bytes` too."""
    s.lab.env |= SMALL_COMMITS | {"DROVER_CELLS": "1"}
    s.boot(3, 3)
    play(s, orphan_large)


def unattended_share(v):
    """A worker's node dies. Its auto-delete queue is bound to three exchanges, each of which has another place for jobs."""
    s = v.s
    doomed = s.any(metadata_leader(s))
    v.c = v.channel(s.any(doomed))
    v.c.queue_declare("dead", durable=True, auto_delete=True)
    v.declare("live")
    v.c.queue_bind("live", "amq.fanout")
    kinds = {"direct": ["dead"], "x-local-random": ["dead", "live"], "x-consistent-hash": ["dead", "live"]}
    for kind, queues in kinds.items():
        v.c.exchange_declare(kind, kind, durable=True, arguments={"alternate-exchange": "amq.fanout"} if kind == "direct" else None)
        for queue in queues:
            v.c.queue_bind(queue, kind, "1")
    subscribe(v.channel(doomed), "dead")
    s.kill(doomed)
    time.sleep(12)

    def is_confirmed(kind, job):
        try:
            v.c.basic_publish(kind, "1" if kind == "direct" else job, job)
        except pika.exceptions.NackError:
            return False
        return True

    without_other_route = {job for job in names(40, "direct") if is_confirmed("direct", job)}
    for kind in ("x-local-random", "x-consistent-hash"):
        confirmed = {job for job in names(40, kind) if is_confirmed(kind, job)}
        served = len(confirmed) == 40
        v.expect(f"whether {kind} confirmed jobs ({len(confirmed)} of 40), and how many of those did not reach the live queue",
                 [served, len(confirmed - set(v.take("live")))], [True, 0])
    need(v.ask("GET", "queues/{}/dead") == 200, "staging: the dead worker's queue had ended")
    need(wait_for(lambda: v.c.connection.sleep(0.5) or v.ask("GET", "queues/{}/dead") == 404, 90), "staging: the dead worker's queue did not end")
    kept = v.take("amq.quarantine") if v.ask("GET", "queues/{}/amq.quarantine") == 200 else []
    v.expect(f"whether direct confirmed jobs ({len(without_other_route)} of 40), and how many of those did not reach the quarantine",
             [len(without_other_route) == 40, len(without_other_route - set(kept))], [True, 0])


@act("dead-worker", load=0.1)
def dead_worker(s):
    s.boot(3, 3, tmpfs=500 * MiB)
    play(s, unattended_share)


def letters_bounded(v, limit=MiB):
    """A worker rejects small jobs from each queue of a chain to the next. The names are long and do not compress, so every death adds much."""
    chain = [v.s.r.randbytes(100).hex() for _ in range(13)]
    for queue, following in zip(chain, [*chain[1:], None], strict=True):
        v.declare(queue, following and dying_to(following))
    v.c.queue_bind(chain[0], "amq.fanout")
    v.put("", jobs := names(4000), "amq.fanout")
    v.must("PUT", "vhost-limits/{}/max-stored-bytes", {"value": limit})  # Set earlier, it would block the publisher.
    worker, rejected, samples = v.channel(), [], []
    worker.basic_qos(prefetch_count=200)
    for queue in chain[:-1]:
        worker.basic_consume(queue, lambda _, method, *__: rejected.append(worker.basic_reject(method.delivery_tag, requeue=False)))

    def is_steady():
        """Counts may be 5 s old, so their sum means something only once nothing has moved for longer."""
        worker.connection.sleep(1)
        samples.append((len(rejected), sum(q["message_bytes"] for q in v.s.any().must_get(f"/api/queues/{v.name}"))))
        return samples[-6:] == samples[-1:] * 6

    need(wait_for(is_steady, 120) and len(rejected) > len(jobs), "staging: the letters did not move on, or did not come to rest")
    stored = samples[-1][1]
    v.expect(f"the vhost stores at most three times its limit (it has {stored / limit:.2f} times)", stored <= 3 * limit, True)
    worker.connection.close()
    v.must("DELETE", "vhost-limits/{}/max-stored-bytes")
    got = [subscribe(v.c, queue) for queue in chain]
    wait_for(lambda: v.c.connection.sleep(0.5) or sum(map(len, got)) >= len(jobs), 60)
    v.expect("once the limit is lifted, each job is there once", sorted(body for part in got for _, body in part) == sorted(jobs), True)


@act("growing-letters", load=0.3)
def growing_letters(s):
    s.boot(3, 3)
    play(s, letters_bounded)
