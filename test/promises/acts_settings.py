"""Acts in which a queue's own settings could drop a message that they should not: policies, imports, delivery limits and timeouts.
With them are gets over HTTP, temporary queues at a stop, auto-delete exchanges, and letters that are moved back."""
import collections
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pika

from acts import act, inflict, storm
from acts_combined import Applications, at_rest, dying_to
from acts_features import leader_of, take_all
from client import Client, ending, poll
from harness import PASSWORD, names, need, wait_for
from workloads import add_user, straight

DONE = 200, 201, 204


def traffic(s, node=None):
    """Ordinary queues that are written and read all along."""
    a, where = Applications(s, 1), {"node": node.name} if node else {}
    for queue in s.declare(names(4, "busy"), single=True):
        a.publish(straight(queue), 25, **where)
        a.consume(queue, **where)


def together(*jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        return [future.result() for future in [pool.submit(job) for job in jobs]]


def foresee(s, queue, **traits):
    """Tells the judge of a queue that something else declares."""
    s.queues[queue] = traits
    s.record("queue", q=queue, **traits)


def bind(s, exchange, kind, queues):
    """Declares the exchange, and binds each queue by its key."""
    with Client(s, s.any()) as c:
        c.channel.exchange_declare(exchange, kind, durable=True)
        for queue, key in queues.items():
            c.channel.queue_bind(queue, exchange, key)


def metadata_leader(s):
    return s.lab.node(s.must(lambda: (s.status() or {}).get("metadata_leader") or None))


def weakest_pair(s, queues):
    """Two nodes, neither of which leads the metadata, and the many queues that have no majority without them."""
    placement, leader, shared = s.rest()["queues"], metadata_leader(s).name, collections.defaultdict(list)
    for queue in queues:
        for pair in itertools.combinations(sorted(set(placement[queue]["voters"]) - {leader}), 2):
            shared[pair].append(queue)
    pair = max(sorted(shared), key=lambda pair: len(shared[pair]))
    return [s.lab.node(n) for n in pair], shared[pair]


# Policies

def ask_policy(s, node, name, pattern=None, definition=None):
    """Sets the policy, or deletes it if there is no pattern. Returns the status."""
    request = ["PUT", {"pattern": pattern, "definition": definition, "apply-to": "queues"}] if pattern else ["DELETE"]
    t0, (status, _) = time.time(), node.http(f"/api/policies/%2F/{name}", *request, timeout=40)
    s.record("policy", t0=t0, at=node.name, name=name, pattern=pattern, definition=definition, status=status)
    return status


def change_policy(s, node, name, pattern, definition):
    need(wait_for(lambda: ask_policy(s, node, name, pattern, definition) in DONE, 60), f"the policy {name} was not confirmed")


def changes_in_a_stall(s):
    """A limit is lifted, or set, while a node stalls for a moment. Once that has succeeded, a client of that node publishes."""
    for i, how in enumerate(["delete", "raise", "set"] * 4):
        name, at = f"stall{i}-", metadata_leader(s)
        queues, slow = names(12, name), s.any(at)
        with Client(s, slow) as c:
            if how == "set":
                for queue in queues:
                    c.channel.queue_declare(queue, durable=True)
            else:
                s.declare(queues, stream=False, single=True, rule="policy-lifted")
                change_policy(s, at, name, f"^{name}", {"max-length": 1})
            bind(s, name, "fanout", dict.fromkeys(queues, ""))
            if how == "set":
                c.channel.basic_publish(name, "", b"first")
                need(wait_for(lambda: all(c.length(q) == 1 for q in queues), 30), "staging: the first message did not arrive")
            else:
                c.channel.tx_select()
                c.commit(name, "", queues, 1)
            s.pause(slow)
            thaw = threading.Timer(s.r.uniform(0.3, 0.5), s.resume, [slow])
            thaw.start()
            definition = {"raise": {"max-length": 1000}, "set": {"max-length": 1, "overflow": "reject-publish"}}.get(how)
            done = ask_policy(s, at, name, definition and f"^{name}", definition) in DONE
            if done and how == "set":
                for _ in range(10):
                    c.channel.basic_publish(name, "", b"too many")
                time.sleep(1)
                s.expect("policy-set", "queues that passed a limit after it had been set", [q for q in queues if c.length(q) > 1], [])
            elif done:
                c.commit(name, "", queues, 10)
            thaw.join()


def edits_among_declares(s):
    """A policy changes its pattern and its definition at once, while queues are declared that only its harmless form matches."""
    edited = threading.Event()

    def declare(node):
        with Client(s, node) as c:
            c.channel.confirm_delivery()
            made = []
            while not edited.is_set() and len(made) < 300:
                made.append(f"job-{node.name}-{len(made)}")
                c.channel.queue_declare(made[-1], durable=True)
                c.channel.basic_publish("", made[-1], b"kept", mandatory=True)
            edited.wait()
            time.sleep(2)
            s.expect("policy-scope", f"of {len(made)} queues, those that lost a message to a TTL that was never theirs", [q for q in made if not c.length(q)], [])
            for queue in made:
                c.channel.queue_delete(queue)

    def edit():
        try:
            for _ in range(30):
                change_policy(s, s.any(), "edited", "^job-", {"consumer-timeout": 3_600_000})
                change_policy(s, s.any(), "edited", "^scratch-", {"message-ttl": 1})
        finally:
            edited.set()

    together(edit, *[lambda node=node: declare(node) for node in s.members()])


def rescue_in_an_outage(s, fault, ttl=20):
    """Queues with a TTL have no majority. They are given a dead-letter exchange before their messages are due, and return afterwards."""
    name = f"rescued-{fault}"
    queues = names(12, name)
    for queue in queues:
        s.declare([f"dead-{queue}"], stream=False, spilled=queue, once="spilled")
        s.declare([queue], {"x-message-ttl": ttl * 1000}, stream=False, spills=f"dead-{queue}", rule="policy-in-outage")
    bind(s, name, "direct", {f"dead-{queue}": queue for queue in queues})
    away, _ = weakest_pair(s, queues)
    due = time.time() + ttl
    s.fill(queues, 5)
    for node in away:
        inflict(s, fault, node)
    time.sleep(3)
    at = s.any()
    asking = threading.Thread(target=ask_policy, args=[s, at, name, f"^{name}", {"dead-letter-exchange": name}])  # A 503 says that it is saved.
    asking.start()
    need(wait_for(lambda: at.get(f"/api/policies/%2F/{name}"), due - time.time() - 5), "staging: the policy was not saved in time")
    asking.join()
    time.sleep(max(0, due + 3 - time.time()))
    s.rest()


@act("policies", load=0.5)
def policies(s):
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5)
    traffic(s)
    edits_among_declares(s)
    for fault in "kill", "pause":
        rescue_in_an_outage(s, fault)
    changes_in_a_stall(s)
    s.rest()


# Imports

def policy(name, definition, priority=0, kind="queues"):
    return {"vhost": "/", "name": name, "pattern": f"^{name}$", "apply-to": kind, "priority": priority, "definition": definition}


def shedding_file(case, queue):
    """Definitions that limit a queue which exists, and say that the rest is kept in a new one. Some have a part that Drover refuses."""
    dead, exchange, between = f"{queue}-dead", f"{queue}-last", f"{queue}-between"
    limit, refused = {"max-length": 20}, {"federation-upstream-set": "all"} if "refused" in case else {}
    file = {"exchanges": [{"vhost": "/", "name": exchange, "type": "fanout", "durable": True}], "queues": [{"vhost": "/", "name": dead, "durable": True}],
            "bindings": [{"vhost": "/", "source": exchange, "destination": dead, "destination_type": "queue", "routing_key": ""}]}
    if case.startswith("straight"):
        file["policies"] = [policy(queue, limit | {"dead-letter-exchange": exchange})]
    elif case.startswith("operator"):
        file["policies"] = [policy(queue, {"dead-letter-exchange": exchange} | refused)]
        file["parameters"] = [{"component": "operator_policy", "vhost": "/", "name": queue, "value": policy(queue, limit, 5)}]
    elif case.startswith("alternate"):
        file["exchanges"].append({"vhost": "/", "name": between, "type": "direct", "durable": True})
        file["policies"] = [policy(queue, limit | {"dead-letter-exchange": between}, 5), policy(between, {"alternate-exchange": exchange} | refused, kind="all")]
    else:
        file["queues"].append({"vhost": "/", "name": between, "durable": True, "arguments": {"x-message-ttl": 100}})
        file["policies"] = [policy(queue, limit | {"dead-letter-exchange": "", "dead-letter-routing-key": between}, 5),
                            policy(between, {"dead-letter-exchange": exchange} | refused)]
    if "crowded" in case:  # More policies than one batch rank between the limit and its safeguard.
        file["policies"] += [policy(f"{queue}-unused{i}", {"max-length": 5}, 1) for i in range(500)]
    return file


@act("imports", load=0.4)
def imports(s):
    """Files set limits on backlogs that are still being written to. Some imports are interrupted, and repeated."""
    s.boot(4, 4)
    traffic(s)
    path = s.lab.work / "definitions.json"
    cases = ["straight", "operator", "alternate", "hop", "operator-refused", "alternate-refused", "hop-refused"]
    faults = [(s.r.choice(cases[:4]), fault) for fault in ("kill", "power", "pause", "blackout")]
    change_policy(s, s.any(), "retry", "^retry$", {"message-ttl": 300, **{key[2:]: value for key, value in dying_to("retry-dead").items()}})
    s.declare(["retry-dead"], stream=False, spilled="retry", once="spilled")
    s.declare(["retry"], stream=False, spills="retry-dead")
    s.order("publisher", group="retries", routes=straight("retry"), rate=300, size=[20, 20], window=16)
    for ttl in 400, 500, 600:
        path.write_text(json.dumps({"policies": [policy("retry", {"message-ttl": ttl, "dead-letter-exchange": "", "dead-letter-routing-key": "retry-dead"}),
                                                 policy("other", {"max-length": ttl})]}))
        s.expect("import-ttl", "the exit code of an import that changes a TTL", s.cli("definitions", "import", str(path)), 0)
    s.order("stop", group="retries", limit=15)
    with Client(s, s.any()) as c:
        s.expect("import-ttl", "a queue that had a TTL before and after each import runs empty", wait_for(lambda: not c.length("retry"), 30), True)
    for i, (case, fault) in enumerate([(case, None) for case in cases] + faults + [("alternate-crowded", None), ("hop-crowded", None)]):
        queue = f"{case}{i}"
        s.fill(s.declare([queue], stream=False, spills=f"{queue}-dead", rule="import-keeps"), 300)
        foresee(s, f"{queue}-dead", spilled=queue, once="spilled")
        path.write_text(json.dumps(shedding_file(case, queue)))
        s.order("publisher", group="importing", routes=straight(queue), rate=100, size=[20, 20], window=16)
        if fault:
            node = s.any()
            first = s.begin("definitions", "import", str(path), at=node)
            time.sleep(s.r.uniform(0.02, 0.25))
            inflict(s, fault, node)
            time.sleep(2)
            s.mend()
            s.end(first, 90)
            s.rest()
        code = s.insist("definitions", "import", str(path))
        s.expect("import-listed", f"the exit code of the import {case}", code, 3 if "refused" in case else 0)
        s.order("stop", group="importing", limit=15)
        if code == 0:
            with Client(s, s.any()) as c:
                s.expect("import-listed", f"the limit of the import {case} is in force", wait_for(lambda: c.length(queue) <= 20, 30), True)
    s.rest()


# Delivery attempts, consumer timeouts, and gets over HTTP

@act("blameless", load=0.4)
def blameless(s, held=20):
    """Two nodes are away for longer than any request waits. Workers that hold messages with no attempt to spare meet that outage
    in other queues. Then workers lose their user, and their node."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5)
    away, unreached = weakest_pair(s, s.declare(names(8, "unreached"), stream=False))
    requests = {"get": lambda c: c.channel.basic_get(unreached[0]), "consume": lambda c: c.channel.basic_consume(unreached[0], print),
                "purge": lambda c: c.channel.queue_purge(unreached[0]), "commit": lambda c: (c.channel.tx_select(), c.commit("", unreached[0], unreached[:1], 1))}
    sound = s.declare([f"held-{name}" for name in [*requests, "user", "term", "kill"]], {"x-delivery-limit": 0, "x-quorum-initial-group-size": 5},
                      stream=False, single=True, copies=5, rule="blameless")
    s.fill(sound, held, size=0)

    def holder(name, node, **login):
        c = Client(s, node, **login)
        need(c.hold(f"held-{name}", held), "staging: a worker did not get its messages")
        return c

    workers = {name: holder(name, s.any(*away)) for name in requests}
    s.kill(*away)
    codes = together(*[lambda name=name: ending(lambda: requests[name](workers[name])) for name in requests])
    for name, code in zip(requests, codes):
        s.expect("blameless", f"what ends a {name} on a queue without a majority", code, 406 if name == "commit" else 541)
    s.rest()
    need(add_user(s.any(), "worker"), "the user was refused")
    c = holder("user", s.any(), user="worker")
    together(lambda: ending(lambda: c.wait(30)), lambda: s.any().http("/api/users/worker", "DELETE", timeout=40))
    for fault in "term", "kill":
        node = s.any()
        c = holder(fault, node)
        together(lambda: ending(lambda: c.wait(100)), lambda: inflict(s, fault, node))
        s.rest()


@act("polling", load=0.3)
def polling(s):
    """Clients take messages over HTTP from a node that stays up, while the other two are away for longer than a get waits."""
    s.boot(3, 3)
    queues = s.declare(names(24, "polled"), stream=False, polled=True)
    for fault in "kill", "pause":
        s.fill(queues, 300, size=0)
        node, over = s.any(), threading.Event()

        def keep_polling(queue):
            while not over.is_set():
                time.sleep(0 if poll(s, node, queue, 1) else 0.5)

        def strike():
            time.sleep(2)
            for other in s.up(node):
                inflict(s, fault, other)
            time.sleep(35)
            over.set()
            s.mend()

        together(strike, *[lambda queue=queue: keep_polling(queue) for queue in queues])
        s.rest()


def punctual(s, timeout=3):
    """Consumers that ack well within their queue's timeout, and never leave."""
    a = Applications(s, 1)
    for queue, prefetch in zip(s.declare(names(10, "punctual"), {"x-consumer-timeout": timeout * 1000}, single=True, faithful=True, timeout=timeout), itertools.cycle([1, 3])):
        a.publish(straight(queue), 6)
        a.consume(queue, 8, prefetch=prefetch, requeue=0, leave=0, bursty=False)


@act("timeouts", load=0.4)
def timeouts(s, timeout=3):
    """Outages outlast the consumer timeout. After each, a consumer that really is late must still be timed out."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5)
    punctual(s, timeout)
    s.fill(s.declare(["control"], stream=False, faithful=True), 1)
    for _ in range(2):
        s.order("consume", queue="control", settle="requeue", limit=20)
    s.record("given-back", q="control")
    s.rest()
    for i, faults in enumerate(s.r.sample([["kill", "kill"], ["pause", "pause"], ["kill"], ["pause", "kill"], ["isolate"], ["blackout"], ["term", "power"]], 7)):
        for fault, node in zip(faults, s.r.sample(s.members(), 2)):
            inflict(s, fault, node)
        time.sleep(s.r.uniform(timeout + 1, timeout + 5))
        s.rest()
        s.fill(s.declare([f"late{i}"], {"x-consumer-timeout": timeout * 1000}, stream=False, single=True), 1, size=0)
        with Client(s, s.any()) as c:
            t0 = time.time()
            need(c.hold(f"late{i}", 1), "staging: the late consumer got nothing")
            code = ending(lambda: c.wait(timeout + 20))
            s.expect("timeout-comes", "what ends a channel that never acks, and whether its time was up", [code, time.time() - t0 > timeout - 0.1], [406, True])


def polled_and_punctual(s):
    def keep_polling(queue):
        while not s.ending:
            time.sleep(0.1 if (up := s.up()) and poll(s, random.choice(up), queue, 3) else 0.5)

    punctual(s)
    for queue in s.declare(names(4, "polled"), stream=False, polled=True):
        Applications(s, 1).publish(straight(queue), 10, size=(0, 0))
        threading.Thread(target=keep_polling, args=[queue], daemon=True).start()
    return at_rest(s)


act("storm-timeouts", load=0.5, nodes=5, racks=5, applications=polled_and_punctual, seconds=120)(storm)


# Subscribers, whose queues and exchanges go with them

KINDS = {"exclusive": {"exclusive": True}, "non-durable": {}, "auto-delete": {"auto_delete": True}}


def subscribe(c, exchange, queue, **kind):
    c.channel.exchange_declare(exchange, "fanout", auto_delete=True)
    c.channel.queue_declare(queue, **kind)
    c.channel.queue_bind(queue, exchange)
    c.channel.basic_consume(queue, lambda *_: None, auto_ack=True)


def stop_under_subscribers(s, node, kind, steady):
    """A subscriber's node is stopped in good order. Its exchange also leads to a durable queue, whose publisher is elsewhere."""
    durable, plain = f"beside-{kind}", f"plain-{kind}"
    s.declare([durable], stream=False, single=True)
    bind(s, durable, "fanout", {durable: ""})
    with Client(s, node) as c:
        c.channel.confirm_delivery()
        c.channel.queue_declare(plain)
        c.channel.basic_publish("", plain, b"kept")
        c.channel.queue_declare(f"subscribed-{kind}", **KINDS[kind])
        c.channel.queue_bind(f"subscribed-{kind}", durable)
        c.channel.basic_consume(f"subscribed-{kind}", lambda *_: None, auto_ack=True)
        s.order("publisher", group="stopping", node=steady.name, routes=[{"exchange": durable, "key": "", "to": [durable]}], rate=30, size=[20, 200], window=64)
        t0 = time.time()
        together(lambda: ending(lambda: c.wait(100)), lambda: (time.sleep(1), inflict(s, "term", node)))
    time.sleep(11)
    s.order("stop", group="stopping", limit=15)
    s.record("undisturbed", rule="stop-holds-nobody", t0=t0, what=f"a stop under a subscriber whose queue is {kind}")
    with Client(s, steady) as c:
        lengths = []
        s.expect("stop-moves", "the length of a non-durable queue whose node has stopped", ending(lambda: lengths.append(c.length(plain))) or lengths[0], 1)
    s.rest()


@act("subscribers", load=0.3)
def subscribers(s):
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    steady, *others = s.boot(4, 4)
    traffic(s, steady)
    for kind in KINDS:
        stop_under_subscribers(s, s.r.choice(others), kind, steady)
    for i in range(60):
        with Client(s, s.any()) as c:
            s.expect("resubscribe", "the refusal of a subscriber that begins again", ending(lambda: subscribe(c, "news", f"reader{i}", auto_delete=True, durable=i % 2 == 0)), None)
    for kind, flags in KINDS.items():
        node, name = s.r.choice(others), f"recovering-{kind}"
        with Client(s, node) as c:
            subscribe(c, name, name, **flags)
            time.sleep(1)
            s.kill(node)
        for _ in range(40):  # Its exclusive queue may be locked until the node is known to be down.
            with Client(s, s.any()) as c:
                if (code := ending(lambda: subscribe(c, name, name, **flags))) != 405:
                    break
            time.sleep(0.5)
        s.expect("resubscribe", f"the refusal of a subscriber that recovers elsewhere, with a queue that is {kind}", code, None)
        s.rest()
    s.fill(s.declare(["given-back"], stream=False), 1, size=0)
    with Client(s, steady) as watcher:
        for i in range(30):
            with Client(s, s.r.choice(others)) as c:
                need(c.channel.basic_get("given-back")[0], "staging: the message was not there")
                t0 = time.time()
                [c.channel.close, c.connection.close, lambda: c.channel.basic_recover(requeue=True)][i % 3]()
                if time.time() - t0 < 2.5:  # A close waits for 3 s at most.
                    s.expect("count-after-close", "the count at another node once a message has been given back", watcher.length("given-back"), 1)
        with Client(s, s.r.choice(others)) as c:
            need(c.channel.basic_get("given-back")[0], "staging: the message was not there")
            for node in s.members():
                s.expect("held-not-deleted", "the answer to a delete over HTTP, if unused and empty, of a queue whose message is held",
                         node.http("/api/queues/%2F/given-back?if-unused=true&if-empty=true", "DELETE", timeout=40)[0], 400)
                s.expect("held-not-deleted", "`drover queue delete` deletes that queue", s.cli("queue", "delete", "given-back", at=node) == 0, False)
        s.expect("held-not-deleted", "its message is there once it is given back", wait_for(lambda: watcher.length("given-back") == 1, 10), True)
        s.expect("held-not-deleted", "the refusal of a delete over AMQP, if unused and empty, once the message is ready",
                 ending(lambda: watcher.channel.queue_delete("given-back", if_unused=True, if_empty=True)), 406)
    with Client(s, steady) as c:
        c.channel.confirm_delivery()
        c.channel.queue_declare("fetched", durable=True)
        c.channel.basic_publish("", "fetched", b"held")
        need(c.channel.basic_get("fetched")[0], "staging: the message was not there")
        s.expect("held-amqp-delete", "the refusal of a delete over AMQP, if unused and empty, of a queue whose message is held",
                 ending(lambda: c.channel.queue_delete("fetched", if_unused=True, if_empty=True)), None)


# The operator's smaller tools

def move_back(s):
    with Client(s, s.any()) as client:
        c = client.channel
        c.confirm_delivery()

        def declare(queue, **arguments):
            c.queue_declare(f"{queue}-dead", durable=True)
            c.queue_declare(queue, durable=True, arguments={"x-dead-letter-exchange": "dead", **arguments})
            for key in queue, f"{queue}-corrected":
                c.queue_bind(queue, "amq.direct", key)
                c.queue_bind(f"{queue}-dead", "dead", key)

        def get(queue):
            need(wait_for(lambda: client.length(queue), 20), f"staging: {queue} stayed empty")
            return c.basic_get(queue)

        def reject(queue, letters=1):
            c.basic_reject(get(queue)[0].delivery_tag, requeue=False)
            return wait_for(lambda: client.length(f"{queue}-dead") == letters, 20)

        c.exchange_declare("dead", "direct", durable=True)
        for overflow in "drop-head", "reject-publish", "reject-publish-dlx":
            declare(overflow, **{"x-max-length": 5, "x-overflow": overflow})
            for i in range(5):
                c.basic_publish("", overflow, f"dead{i}")
                need(reject(overflow, i + 1), "staging: a letter did not arrive")
            for i in range(5):
                c.basic_publish("", overflow, f"live{i}")
            s.cli("move-back", f"{overflow}-dead", timeout=60)
            time.sleep(2)
            s.expect("move-back-full", f"a full queue with {overflow}, and its letters, after move-back",
                     [take_all(c, overflow), take_all(c, f"{overflow}-dead")], [names(5, "live"), names(5, "dead")])
        declare("hidden")
        c.basic_publish("amq.direct", "nowhere", "letter", pika.BasicProperties(headers={"BCC": ["hidden"]}))
        need(reject("hidden"), "staging: a letter did not arrive")
        s.cli("move-back", "hidden-dead", timeout=60)
        s.expect("move-back-address", "a letter that was routed by BCC arrives when it dies again", reject("hidden"), True)
        declare("twice")
        c.basic_publish("amq.direct", "twice", "letter", pika.BasicProperties(expiration="600000"))
        need(reject("twice"), "staging: a letter did not arrive")
        method, properties, body = get("twice-dead")
        c.basic_ack(method.delivery_tag)
        c.basic_publish("amq.direct", "twice-corrected", body, pika.BasicProperties(headers=properties.headers))
        need(reject("twice"), "staging: a letter did not arrive")
        s.cli("move-back", "twice-dead", timeout=60)
        method, properties, _ = get("twice")
        s.expect("move-back-address", "the key and the expiration of a letter that died twice", [method.routing_key, properties.expiration], ["twice-corrected", None])
        declare("mixed")
        for i in range(2):
            c.basic_publish("", "mixed", f"letter{i}")
            need(reject("mixed", 2 * i + 1), "staging: a letter did not arrive")
            c.basic_publish("", "mixed-dead", f"other{i}")
        for flags, wanted in ([], ["letter0"]), (["--pass-others"], ["letter1"]):
            s.cli("move-back", "mixed-dead", *flags, timeout=60)
            s.expect("move-back-stops", f"what move-back {flags} takes from letters and other messages by turns", take_all(c, "mixed"), wanted)
        s.expect("move-back-stops", "what stays", take_all(c, "mixed-dead"), names(2, "other"))


def revocations(s):
    """A new password overlaps a demotion. Then a user's connections are closed while their node is frozen."""
    for i in range(8):
        path, (first, second) = f"/api/users/demoted{i}", s.r.sample(s.members(), 2)
        need(first.http(path, "PUT", {"password": "an-old-password", "tags": "administrator"}, timeout=40)[0] in DONE, "the user was refused")
        changing = s.begin("user", "set", f"demoted{i}", "--password-file", str(s.lab.password), at=first)
        time.sleep(s.r.uniform(0.01, 0.04))
        code = s.cli("user", "set", f"demoted{i}", "--role", "none", at=second)
        if s.end(changing, 60) == 0 == code:
            s.expect("revocation-stays", "a user is an administrator after its demotion", "administrator" in s.any().must_get(path)["tags"], False)
    need(add_user(s.any(), "leaked"), "the user was refused")
    node = s.any(leader_of(s, "busy0"))
    with Client(s, node, user="leaked", password=PASSWORD) as c:
        s.pause(node)
        need(wait_for(lambda: any(n["name"] == node.name and not n["live"] for n in (s.status() or {"nodes": []})["nodes"]), 30), "the node was not called down")
        code = s.cli("connection", "close", "--user", "leaked", timeout=60)
        s.resume(node)
        time.sleep(3)
        s.expect("revocation-stays", "a connection outlives a close that succeeded", code == 0 and not ending(lambda: c.length("busy0")), False)
    for _ in range(2):
        s.expect("repeat", "the exit code of a user's delete", s.insist("user", "delete", "leaked"), 0)


@act("small-tools", load=0.2)
def small_tools(s):
    s.boot(4, 4)
    traffic(s)
    move_back(s)
    revocations(s)
    s.rest()
