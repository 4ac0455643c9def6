"""Acts for queues that end while they owe dead letters or held jobs, and for the publishes that meet such an end."""
import json
import time

import pika
from acts import act
from acts_combined import dying_to
from acts_edges import subscribe
from acts_refusals import ROOM_FOR_ONE
from acts_settings import together
from client import ending
from harness import names, need, wait_for
from scene import await_ready, hold, play


def count_closed(v):
    return len(json.loads(v.s.any().http(f"/v1/queues?vhost={v.name}&search=amq.ended.")[1])["queues"] or [])


def closed_letters(v):
    """Queues end in three ways while their letters wait for a full target. Then every node loses its power."""
    v.declare("dead", ROOM_FOR_ONE)
    v.put("dead", ["old"])
    arguments, ways = dying_to("dead") | {"x-message-ttl": 0}, ["deleted", "empty", "expired"]
    for queue in ways:
        v.declare(queue, arguments | ({"x-expires": 2000} if queue == "expired" else {}))
        v.put(queue, names(5, queue))
    began = time.time()
    v.c.queue_delete("deleted")
    v.c.queue_delete("empty", if_empty=True)
    is_prompt = time.time() - began < 5
    need(wait_for(lambda: v.ask("GET", "queues/{}/expired") == 404, 30), "staging: the queue did not expire")
    listed = [q["name"] for q in json.loads(v.s.any().http(f"/api/queues/{v.name}")[1])]
    v.expect("whether the deletes were prompt, the listed queues, and the closed ones", [is_prompt, listed, count_closed(v)], [True, ["dead"], 3])
    for node in v.s.members():
        v.s.kill(node)
    await_ready(v.s)
    v.c = v.channel()
    v.expect("the letters", sorted(v.take("dead", count=16, within=90)), sorted(["old", *(body for queue in ways for body in names(5, queue))]))
    v.expect("whether the closed queues have gone", bool(wait_for(lambda: count_closed(v) == 0, 30)), True)


def closed_jobs(v):
    """Two workers hold jobs of a queue that is deleted. One commits, and the other's node is killed."""
    v.declare("jobs")
    v.declare("results")
    v.put("jobs", ["done", "unfinished"])
    doomed = v.s.any()
    v.c, worker = v.channel(v.s.any(doomed)), v.channel(v.s.any(doomed), "tx")
    worker.basic_ack(hold(worker, "jobs")[0])
    hold(v.channel(doomed, "tx"), "jobs")
    v.c.queue_delete("jobs")
    v.s.kill(doomed)
    worker.basic_publish("", "results", "result")
    found = [ending(worker.tx_commit), v.take("amq.quarantine", count=1, within=60), v.take("results")]
    await_ready(v.s)
    v.expect("what ends the commit, the quarantine, and the results", found, [None, ["unfinished"], ["result"]])


def failed_worker(v):
    """An auto-delete queue's only worker holds a job, and has its channel closed for an error."""
    v.c.queue_declare("jobs", durable=True, auto_delete=True)
    worker = v.channel()
    worker.basic_qos(prefetch_count=1)
    subscribe(worker, "jobs")
    for job in names(3):
        v.c.basic_publish("", "jobs", job, mandatory=True)
    need(ending(lambda: worker.basic_publish("missing", "", "result")) == 404, "staging: the worker did not fail")
    v.expect("the quarantine", sorted(v.take("amq.quarantine", count=3)), names(3))


def routed_again(v, count=1500):
    """A queue is deleted and bound again and again, while jobs flow through it to its dead-letter queue. Otherwise they go there by an alternate."""
    v.declare("all")
    v.c.queue_bind("all", "amq.fanout")
    v.c.exchange_declare("work", "fanout", durable=True, arguments={"alternate-exchange": "amq.fanout"})
    publisher, nacked, is_over = v.channel(), [], []

    def publish():
        try:
            for job in names(count):
                try:
                    publisher.basic_publish("work", "", job)
                except pika.exceptions.NackError:
                    nacked.append(job)
        finally:
            is_over.append(True)

    def churn():
        while not is_over:
            v.declare("brief", dying_to("all") | {"x-message-ttl": 0})
            v.c.queue_bind("brief", "work")
            time.sleep(0.05)
            v.c.queue_delete("brief")

    together(publish, churn)
    v.expect("the nacked jobs, and whether each arrived once", [nacked, sorted(v.take("all", count=count)) == sorted(names(count))], [[], True])


@act("endings", load=0.2)
def endings(s):
    s.boot(3, 3)
    play(s, failed_worker, routed_again)
    play(s, closed_jobs)
    play(s, closed_letters)
