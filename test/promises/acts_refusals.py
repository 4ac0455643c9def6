"""Acts in which a result is refused, an answer breaks off, or a user asks for more than it may have."""
import base64
import http.client
import json
import time
import urllib.parse

import pika
from acts import act
from acts_combined import FIVE
from acts_links import DISPOSITION, TRANSFER, Session
from acts_restores import Latin1
from client import ending
from harness import PASSWORD, MiB, names, need
from scene import await_ready, play

ROOM_FOR_ONE = {"x-max-length": 1, "x-overflow": "reject-publish"}


def permit(v, configure, write, read):
    v.must("PUT", "permissions/{0}/{0}", {"configure": configure, "write": write, "read": read})


def refusal_charges(v):
    """A worker starts again after each refusal of its commit, more often than its jobs have attempts."""
    v.add_user()
    v.declare("results")
    v.c.queue_bind("results", "amq.fanout")

    def work(queue):
        channel = v.channel(mode="tx", user=v.name)
        method, _, body = next(channel.consume(queue, inactivity_timeout=5))
        if method:
            code = ending(lambda: (channel.basic_ack(method.delivery_tag), channel.basic_publish("amq.fanout", "", body), channel.tx_commit()))
            need(code, "staging: a result was taken")
        ending(channel.connection.close)

    def close_vhost():
        permit(v, ".*", ".*", ".*")
        v.must("PUT", "vhost-limits/{}/max-stored-bytes", {"value": 0})

    for queue, refuse in ("forbidden", lambda: permit(v, ".*", "^$", ".*")), ("closed", close_vhost):
        v.declare(queue, {"x-queue-type": "quorum", "x-delivery-limit": 2})
        v.put(queue, names(5))
        refuse()
        time.sleep(3)
        for _ in range(5):
            work(queue)
        v.expect(f"the jobs of a worker whose way was {queue}", v.take(queue, count=5, within=15), names(5))


def orphaned_result(v):
    """A worker's cancel ends its auto-delete queue before it commits into a full one."""
    v.declare("results", ROOM_FOR_ONE)
    v.c.queue_declare("jobs", durable=True, auto_delete=True)
    v.put("results", ["old"])
    v.put("jobs", ["job"])
    worker = v.channel(mode="tx")
    method, *_ = next(worker.consume("jobs", inactivity_timeout=30))
    worker.cancel()
    worker.basic_publish("", "results", "result")
    worker.basic_ack(method.delivery_tag)
    found = [ending(worker.tx_commit), v.take("amq.quarantine", count=1, within=15), v.take("results")]
    v.expect("what ends the commit, the quarantine, and the results", found, [406, ["job"], ["old"]])


def get_breaks_off(v):
    """The answer is larger than the sockets' buffers, and its client reads only the head."""
    v.declare("orders")
    v.put("orders", names(4), size=4 * MiB)
    connection = http.client.HTTPConnection(v.s.any().ip, 15672, timeout=60)
    connection.request("POST", f"/api/queues/{v.name}/orders/get", json.dumps({"count": 4, "ackmode": "ack_requeue_false", "encoding": "base64"}),
                       {"Content-Type": "application/json", "Authorization": "Basic " + base64.b64encode(f"admin:{PASSWORD}".encode()).decode()})
    with connection.getresponse() as response:
        need(response.status == 200, f"the get got {response.status}")
    connection.close()
    v.expect("the messages after a get whose client hung up", sorted(v.take("orders", count=4)), names(4))


def later_queue(v):
    """RabbitMQ's quorum queues skip a policy that has ha-mode."""
    v.must("PUT", "policies/{}/short", {"pattern": ".*", "apply-to": "queues", "definition": {"ha-mode": "all", "max-length": 1}})
    v.declare("orders", {"x-queue-type": "quorum"})
    v.put("orders", names(5))
    v.expect("the messages of a queue that is newer than such a policy", v.take("orders"), names(5))


def unbind_exact(v):
    """Two bindings differ only in bytes that are not UTF-8."""
    def keys():
        return {b["properties_key"] for b in node.must_get("/api/" + path.format(v.name))}

    node, path = v.s.any(), "bindings/{}/e/amq.headers/q/orders"
    v.c = v.channel(node)
    v.declare("orders")
    v.c.queue_bind("orders", "amq.headers", "", {"mark": Latin1("þ")})
    first = keys()
    v.c.queue_bind("orders", "amq.headers", "", {"mark": Latin1("ÿ")})
    v.must("DELETE", f"{path}/{urllib.parse.quote(min(keys() - first or first), safe='')}")
    for body, mark in ("bound", "þ"), ("unbound", "ÿ"):
        v.c.basic_publish("amq.headers", "", body, pika.BasicProperties(headers={"mark": Latin1(mark)}))
    v.expect("what arrives after the second was deleted over HTTP", v.take("orders"), ["bound"])


def policymaker(v):
    v.add_user("policymaker")
    permit(v, *[r"^team\."] * 3)
    v.declare("orders")
    v.put("orders", names(5))
    v.must("PUT", "policies/{}/kept", {"pattern": "^orders$", "definition": {"max-length": 100}})

    def ask(method, name, pattern=None):
        body = pattern and {"pattern": pattern, "priority": 5, "definition": {"max-length": 1}}
        return v.s.any().http(f"/api/policies/{v.name}/{name}", method, body, timeout=40, user=v.name)[0]

    v.expect("the answer to a policy on its own names", ask("PUT", "own", r"^team\.jobs$"), 201)
    v.expect("the answer to a limit on another's queue", ask("PUT", "theirs", "^orders$"), 401, 403)
    v.expect("the answer to a delete of that queue's policy", ask("DELETE", "kept"), 401, 403)
    v.expect("that queue's messages", v.take("orders"), names(5))


def passive_declare(v):
    v.add_user()
    permit(v, "^$", "^$", "^own$")
    for queue, wanted in ("own", None), ("theirs", 403):
        v.declare(queue)
        v.expect(f"what ends a passive declare of {queue}", ending(lambda queue=queue: v.channel(user=v.name).queue_declare(queue, passive=True)), wanted)


def older_route(v):
    """A user's routing keys are limited after it has made two routes."""
    v.add_user()
    v.declare("watched")
    v.c.queue_bind("watched", "amq.topic", "#")
    channel, keys = v.channel(user=v.name), ["us.1", "eu.1"]
    for key in keys:
        channel.queue_declare(key, durable=True, arguments={"x-message-ttl": 0, "x-dead-letter-exchange": "amq.topic", "x-dead-letter-routing-key": key})
    v.must("PUT", "topic-permissions/{0}/{0}", {"exchange": "amq.topic", "write": r"^eu\.", "read": r"^eu\."})
    for key in keys:
        v.channel(user=v.name).basic_publish("", key, key)
    v.expect("the letters in quarantine, and those that arrived", [v.take("amq.quarantine", count=1), v.take("watched", count=1)], [["us.1"], ["eu.1"]])


@act("refusals", load=0.2)
def refusals(s):
    s.boot(3, 3)
    play(s, refusal_charges, orphaned_result, get_breaks_off, later_queue, unbind_exact, policymaker, passive_declare, older_route)


def unawaited_result(v):
    """A worker on AMQP 1.0 accepts its job without waiting for its result's outcome, while the results' queue has no majority for 40 s."""
    s = v.s
    v.declare("jobs", FIVE)
    v.declare("results")
    s.lab.settle()
    away = [s.lab.node(name) for name in s.must(s.placement)["results"]["desired"][:2]]
    node = s.any(*away)
    v.put("jobs", ["job"])
    session = Session(v, node)
    session.send_to("/queues/results")
    session.send("earlier")
    need(session.wait(DISPOSITION, 1), "staging: the first message got no outcome")
    s.kill(*away)
    time.sleep(5)
    session.receive_from("jobs")
    session.grant(1)
    need(session.wait(TRANSFER, 1), "staging: the job did not come")
    session.send("result")
    session.accept_last()
    time.sleep(40)
    await_ready(s)
    session.wait(DISPOSITION, 2)
    time.sleep(3)
    session.socket.close()
    v.c = v.channel()
    v.expect("the job or its result is there", bool({"job", "result"} & set(v.take("jobs", "results", count=2))), True)


@act("long-outage-1.0", load=0.1)
def long_outage(s):
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5, tmpfs=500 * MiB)
    play(s, unawaited_result)
