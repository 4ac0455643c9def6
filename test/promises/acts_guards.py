"""Acts for what keeps an operator's step from doing harm: an import's hold, stop leases, closed ports, conditions, and the limits that `migrate` respects."""
import base64
import http.client
import json
import socket
import time

import pika
from acts import act, end_drain, inflict
from acts_features import RABBIT, RabbitMQ, take_all
from acts_movers import mover
from acts_settings import DONE, bind, change_policy, foresee, policy, together, traffic
from client import Client, ending
from harness import PASSWORD, names, need, wait_for
from workloads import straight

# The hold on a vhost


def wide_file(name, bindings=30000):
    """It raises one limit, sets another, and makes an exchange whose first and last bindings have one key. Those between make it slow."""
    def binding(source, queue, key):
        return {"vhost": "/", "source": source, "destination": queue, "destination_type": "queue", "routing_key": key}

    return {"policies": [policy(f"{name}-capped", {"max-length": 30, "overflow": "reject-publish"}),
                         policy(f"{name}-shed", {"max-length": 20, "dead-letter-exchange": f"{name}-letters"})],
            "queues": [{"vhost": "/", "name": f"{name}-{part}", "durable": True} for part in ("a", "m", "z", "dead")],
            "exchanges": [{"vhost": "/", "name": x, "type": kind, "durable": True} for x, kind in [(name, "direct"), (f"{name}-letters", "fanout")]],
            "bindings": [binding(name, f"{name}-a", "key"), *[binding(name, f"{name}-m", f"unused{i}") for i in range(bindings)],
                         binding(name, f"{name}-z", "key"), binding(f"{name}-letters", f"{name}-dead", "")]}


def is_warned(s):
    return "import_unfinished" in [w["code"] for w in s.must(s.status)["warnings"]]


def limits_of(s, name):
    """The lengths that the two policies of a wide file allow now, as one answer shows them."""
    found = {p["name"]: p["definition"].get("max-length") for p in s.must(lambda: s.any().get("/api/policies"))}
    return [found.get(f"{name}-capped"), found.get(f"{name}-shed")]


def stop_an_import(s, name, fault):
    """Publishers write to all that the file touches. The import's node is struck once the new exchange exists."""
    capped, path = f"{name}-capped", s.lab.work / f"{name}.json"
    s.declare([capped], stream=False, single=True, cap=30)
    change_policy(s, s.any(), capped, f"^{capped}$", {"max-length": 20, "overflow": "reject-publish"})
    s.fill(s.declare([f"{name}-shed"], stream=False, spills=f"{name}-dead", rule="import-keeps"), 300)
    foresee(s, f"{name}-dead", spilled=f"{name}-shed", once="spilled")
    path.write_text(json.dumps(wide_file(name)))
    s.order("publisher", group=name, routes=straight(capped, f"{name}-shed"), rate=60, size=[20, 20], window=16)
    node = s.any()
    watcher, importer = s.any(node), s.begin("definitions", "import", str(path), at=node)
    while importer.poll() is None and not watcher.get(f"/api/exchanges/%2F/{name}"):
        time.sleep(0.002)
    inflict(s, fault, node)
    importer.kill()
    need(s.end(importer) != 0, "staging: the import ended before it could be stopped")
    s.mend()
    need(wait_for(lambda: all(n.http("/readyz", login=False)[0] == 200 for n in s.members()), 60), "the nodes did not return")
    time.sleep(5)
    status = s.must(s.status)
    s.expect("hold-reported", f"the warning, and whether health is ok, after an import met a {fault}", [is_warned(s), status["health"] == "ok"], [True, False])
    s.expect("hold-policies", "the limits after an import has stopped", limits_of(s, name), [20, None])
    with Client(s, s.any()) as c:
        s.expect("hold-policies", "the length of a queue whose limit is to rise from 20 to 30, and whether another has shed nothing",
                 [c.length(capped), c.length(f"{name}-shed") >= 300], [20, True])
    return path


@act("held", load=0.5)
def held(s):
    """One import stops, and is repeated after another file and a blackout. A second stops, and is given up."""
    s.boot(4, 4)
    traffic(s)
    path = stop_an_import(s, "repeated", s.r.choice(["kill", "power"]))
    for queue in "repeated-a", "repeated-z":
        foresee(s, queue, rule="hold-bindings")
    for node in s.members():
        route = {"exchange": "repeated", "key": "key", "to": ["repeated-a", "repeated-z"]}
        s.order("publisher", group="repeated", node=node.name, routes=[route], rate=10, size=[20, 20], window=1)
    other = s.lab.work / "other.json"
    other.write_text(json.dumps({"queues": [{"vhost": "/", "name": "intruding", "durable": True}]}))
    code = s.cli("definitions", "import", str(other), timeout=90)
    s.expect("hold-turns", "whether another file is refused, and the answer for its queue",
             [code in (1, 3), s.any().http("/api/queues/%2F/intruding")[0]], [True, 404])
    inflict(s, "blackout", None)
    s.mend()
    s.probe("resumes", s.streams, limit=60)
    s.expect("hold-reported", "the warning outlasts a blackout", wait_for(lambda: is_warned(s), 15), True)
    importer, seen = s.begin("definitions", "import", str(path)), []
    while importer.poll() is None:
        seen.append(limits_of(s, "repeated"))
    s.expect("hold-policies", "the mixtures of old and new policies that were shown", [x for x in seen if x not in ([20, None], [30, 20])], [])
    s.expect("hold-ends", "the exit code of the repeated import, and the limits after it", [s.end(importer), limits_of(s, "repeated")], [0, [30, 20]])
    s.expect("hold-ends", "the warning goes after the repeat", wait_for(lambda: not is_warned(s), 15), True)
    time.sleep(3)
    s.order("stop", group="repeated", limit=15)
    with Client(s, s.any()) as c:
        s.expect("hold-ends", "the lengths under the new limits", [c.length("repeated-capped"), c.length("repeated-shed")], [30, 20])
    s.rest()

    stop_an_import(s, "released", "blackout")
    code = s.insist("definitions", "release", "/")
    s.expect("hold-ends", "the exit code of a release, whether the warning goes, and the limits",
             [code, wait_for(lambda: not is_warned(s), 15), limits_of(s, "released")], [0, True, [20, None]])
    s.expect("hold-turns", "the exit code for another file after the release", s.cli("definitions", "import", str(other), timeout=90), 0)
    s.order("stop", group="released", limit=15)
    s.rest()


@act("import-binds", load=0.2)
def import_binds(s):
    """A file raises a queue's limit, and binds it to an exchange that exists and is being published to."""
    s.boot(3, 3)
    s.declare(["small"], stream=False, rule="import-keeps")
    change_policy(s, s.any(), "small", "^small$", {"max-length": 5})
    file, path = wide_file("events"), s.lab.work / "events.json"
    file["policies"] = [policy("small", {"max-length": 100_000})]
    file["bindings"][0] |= {"destination": "small", "routing_key": "small"}
    path.write_text(json.dumps(file))
    bind(s, "events", "direct", {})
    route = {"exchange": "events", "key": "small", "to": ["small"], "changing": True}
    s.order("publisher", group="load", routes=[route], rate=200, size=[20, 20], window=16)
    s.expect("import-listed", "the exit code of an import that raises a limit", s.cli("definitions", "import", str(path)), 0)
    time.sleep(1)
    s.rest()


# Stop leases and closed ports

def listens(node):
    with socket.socket() as probe:
        probe.settimeout(2)
        return probe.connect_ex((node.ip, 5672)) == 0


def closes_and_opens(s, what, node, close, reopen, within):
    close()
    s.expect("port-closed", f"{node.name} refuses TCP within {within} s, and runs, when it is {what}",
             [wait_for(lambda: not listens(node), within), node.http("/healthz", login=False)[0] is not None], [True, True])
    reopen()
    ready = wait_for(lambda: node.http("/readyz", login=False)[0] == 200, 60)
    s.expect("port-open", f"{node.name} is ready again after it was {what}, and then listens", [ready, listens(node)], [True, True])
    s.rest()


@act("leases", load=0.2)
def leases(s):
    """The three nodes of a queue ask together for leave to stop, as hooks do. Then one keeps its leave, while the metadata's leader changes."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(4, 4)
    traffic(s)
    trio = [s.lab.node(n) for n in s.rest()["queues"]["busy0"]["voters"]]
    outside = s.any(*trio)
    asking = {node: s.begin("safe-to-stop", node.name, "--wait", at=node) for node in trio}
    while asking:
        wait_for(lambda: any(process.poll() is not None for process in asking.values()), 50)
        time.sleep(4)
        codes = {node: s.end(asking.pop(node)) for node, process in list(asking.items()) if process.poll() is not None}
        s.expect("lease-exclusive", f"the exit codes of those that were let go together, {[n.name for n in codes]}", list(codes.values()), [0])
        need(codes, "nobody was let go")
        s.kill(*codes, how="term")
        s.mend()
    s.rest()
    holder, other = trio[:2]
    need(s.cli("safe-to-stop", holder.name, "--wait", timeout=60) == 0, "no lease was given")
    t0, chief = time.time(), s.lab.node(s.must(s.status).get("metadata_leader") or outside.name)
    s.pause(chief)
    time.sleep(6)
    s.rest()
    answers = set()
    while time.time() < t0 + 50:
        answers.add(s.cli("safe-to-stop", other.name, timeout=8))
        time.sleep(1)
    s.expect("lease-exclusive", "a yes for a second node, within 50 s of a lease and after the metadata's leader froze", 0 in answers, False)
    s.expect("lease-ends", "a lease that is not used ends within two minutes", wait_for(lambda: s.cli("safe-to-stop", other.name) == 0, 70), True)


@act("ports", load=0.1)
def ports(s):
    """A balancer that checks only TCP looks at a node in each state in which it takes no clients."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    node = s.r.choice(s.boot(4, 4))
    traffic(s)

    def command(*words):
        return lambda: need(s.insist(*words, node.name, but=[node]) == 0, f"{words[0]} was refused")

    closes_and_opens(s, "in maintenance", node, command("maintenance", "on"), command("maintenance", "off"), 15)
    closes_and_opens(s, "drained", node, lambda: end_drain(s, None, node), command("undrain"), 5)
    closes_and_opens(s, "cut off", node, lambda: s.isolate(node), s.heal, 30)
    with Client(s, node):  # It does not read, so the node waits for it.
        _, seen = together(lambda: s.kill(node, how="term"),
                           lambda: [wait_for(lambda: not listens(node), 30), node.http("/healthz", login=False)[0] is not None])
    s.expect("port-closed", f"{node.name} refuses TCP, and still runs, while it stops", seen, [True, True])
    s.rest()


# Conditions, a vhost's defaults, and what consumers and exchanges may ask for

def request(node, method, path, body=None, condition=None):
    """Returns the status and the ETag."""
    connection = http.client.HTTPConnection(node.ip, 15672, timeout=40)
    headers = {"Content-Type": "application/json", "Authorization": "Basic " + base64.b64encode(f"admin:{PASSWORD}".encode()).decode()}
    connection.request(method, path, body and json.dumps(body), headers | (condition or {}))
    response = connection.getresponse()
    return response.status, response.getheader("ETag")


def race_to_edit(s, path, turn, condition):
    """Every node is asked at once for another value, under the same condition."""
    values = [100 * turn + i for i in range(len(s.up()))]
    codes = together(*[lambda node=node, n=n: request(node, "PUT", path, {"pattern": "^nothing$", "definition": {"max-length": n}}, condition)[0]
                       for node, n in zip(s.up(), values, strict=True)])
    winners = [n for n, code in zip(values, codes, strict=True) if code in DONE]
    s.expect("conditional", f"the edits that went ahead under {condition}, and the number that got 412",
             [winners, codes.count(412)], [[s.any().must_get(path)["definition"]["max-length"]], len(codes) - 1])


def given_back(c, queue, times):
    """Gives a message back until it is gone. Returns the x-delivery-count of each delivery."""
    c.channel.basic_publish("", queue, b"again")
    counts = []
    while len(counts) < times and (got := c.channel.basic_get(queue))[0]:
        counts.append((got[1].headers or {}).get("x-delivery-count", 0))
        c.channel.basic_nack(got[0].delivery_tag)
    return counts


def spread_by(s, exchange, kind):
    """Every node publishes the same keys to an exchange that is to choose one of three queues."""
    queues, keys, places = names(3, exchange), names(30, "key"), []
    for node in s.members():
        with Client(s, node) as c:
            c.channel.confirm_delivery()
            c.channel.exchange_declare(exchange, kind, durable=True)
            for queue in queues:
                c.channel.queue_declare(queue, durable=True)
                c.channel.queue_bind(queue, exchange, "")
            for key in keys:
                c.channel.basic_publish(exchange, key, key)
            places.append(sorted((key, queue) for queue in queues for key in take_all(c.channel, queue)))
        s.expect("one-queue", f"the messages that {kind} routed through {node.name}", [key for key, _ in places[-1]], sorted(keys))
    if kind == "x-modulus-hash":
        s.expect("one-queue", "all nodes send a key to the same queue", all(p == places[0] for p in places), True)


def yield_to_priority(s, queue):
    """An active consumer holds three messages when one of a higher priority comes, at another node. It acks two, and gives one back."""
    first, second = s.r.sample(s.members(), 2)
    with Client(s, first) as old, Client(s, second) as new:
        old.channel.confirm_delivery()
        old.channel.queue_declare(queue, durable=True, arguments={"x-queue-type": "quorum", "x-single-active-consumer": True})
        for body in names(8):
            old.channel.basic_publish("", queue, body)
        had, has = [], []

        def serve():
            old.connection.sleep(0.1)
            new.connection.sleep(0.1)

        old.channel.basic_qos(prefetch_count=3)
        old.channel.basic_consume(queue, lambda _, method, *rest: had.append(method.delivery_tag))
        need(wait_for(lambda: serve() or len(had) == 3, 20), "staging: the first consumer got nothing")
        new.channel.basic_consume(queue, lambda *delivery: has.append(delivery[-1].decode()), arguments={"x-priority": 5})
        old.channel.basic_ack(had[1], multiple=True)
        s.expect("yield", "either consumer gets more while the first holds a message", wait_for(lambda: serve() or has or len(had) > 3, 2), False)
        old.channel.basic_nack(had[2])
        wait_for(lambda: serve() or len(has) == 6, 20)
        s.expect("yield", "what the second consumer then gets, and how many the first has had", [has, len(had)], [names(8)[2:], 3])


@act("vhost-settings", load=0.1)
def vhost_settings(s):
    """Settings are made, and must hold on every node after a kill and a blackout."""
    s.boot(3, 3)
    traffic(s)
    for words in ["add", "shop"], ["set", "shop", "--default-delivery-limit", "2"], ["protect", "shop"]:
        need(s.insist("vhost", *words) == 0, f"vhost {words[0]} was refused")
    need(s.any().http("/api/permissions/shop/admin", "PUT", dict.fromkeys(("configure", "write", "read"), ".*"), timeout=40)[0] in DONE, "no permission")
    quorum = {"x-queue-type": "quorum"}
    kinds = {"quorum": (quorum, [0, 1, 2]), "untyped": ({}, [0, 1, 2]), "classic": ({"x-queue-type": "classic"}, [0] * 5),
             "unlimited": (quorum | {"x-delivery-limit": -1}, [0, 1, 2, 3, 4])}
    for fault in "kill", "blackout":
        inflict(s, fault, s.any())
        s.rest()
        path = f"/api/policies/%2F/raced-{fault}"
        race_to_edit(s, path, 1, {"If-None-Match": "*"})
        for turn in range(2, 12):
            race_to_edit(s, path, turn, {"If-Match": request(s.any(), "GET", path)[1]})
        for node in s.members():
            s.expect("vhost-protected", "the answers to the delete of a protected vhost, and to a look at it",
                     [request(node, method, "/api/vhosts/shop")[0] for method in ("DELETE", "GET")], [412, 200])
        with Client(s, s.any(), vhost="shop") as c:
            c.channel.confirm_delivery()
            for kind, (arguments, wanted) in kinds.items():
                c.channel.queue_declare(f"{kind}-{fault}", durable=True, arguments=arguments)
                s.expect("vhost-limit", f"the counts of a message that is given back to a queue that is {kind}", given_back(c, f"{kind}-{fault}", 5), wanted)
        for kind in "x-modulus-hash", "x-local-random":
            spread_by(s, f"{kind}-{fault}", kind)
        yield_to_priority(s, f"yielding-{fault}")
        for of_queue, own, wanted in (60, 2, 406), (1, 60, None):
            with Client(s, s.any()) as c:
                queue = f"timed-{fault}{own}"
                c.channel.queue_declare(queue, durable=True, arguments={"x-consumer-timeout": of_queue * 1000})
                c.channel.basic_publish("", queue, b"held")
                c.channel.basic_consume(queue, lambda *_: None, arguments={"x-consumer-timeout": own * 1000})
                s.expect("own-timeout", f"what ends a consumer with a timeout of {own} s, where its queue has {of_queue} s",
                         ending(lambda c=c, wanted=wanted: c.wait(22 if wanted else 5)), wanted)
    s.rest()


# What `migrate` leaves as it is

ODD = pika.BasicProperties(content_type="", priority=0, cluster_id="east", timestamp=0, app_id="", delivery_mode=2, message_id="odd",
                           headers={"empty": "", "large": 2 ** 62 + 1, "bytes": b"\xff\x00", "nested": {"list": [1, "two", None]}})


@act("migrate-exact", load=0.6)
def migrate_exact(s):
    """Backlogs move, either way, into queues that have room for only a part. With them go odd properties, and priorities that RabbitMQ 3 ignores."""
    rabbit = RabbitMQ(s)
    node = s.boot(3, 3)[0]

    def move(*how):
        return s.end(mover(s, *how), 150)

    def put(broker, queue, arguments, bodies, properties=lambda _: None):
        with Client(s, broker) as c:
            c.channel.confirm_delivery()
            c.channel.queue_declare(queue, durable=True, arguments=arguments)
            for i, body in enumerate(bodies):
                c.channel.basic_publish("", queue, body, properties(i))

    def take(broker, queue):
        with Client(s, broker) as c:
            return take_all(c.channel, queue)

    limits = {"count": {"x-max-length": 50}, "bytes": {"x-max-length-bytes": 350}, "quorum": {"x-max-length": 50, "x-queue-type": "quorum"}}
    own, moved = [f"own{i:04}" for i in range(30)], [f"old{i:04}" for i in range(45)]
    for source, target in (rabbit, node), (node, rabbit):
        way = "in" if source.ip == RABBIT else "out"
        for kind, arguments in limits.items():
            put(source, f"{way}-{kind}", arguments, moved)
            put(target, f"{way}-{kind}", arguments, own)
        flags = ["--allow-eviction"] * (way == "out")
        if flags:
            code = move(source, target, "out-")
            with Client(s, source) as c:
                s.expect("migrate-fits", "whether migrate out exits with 0 without --allow-eviction, and the lengths at its source",
                         [code == 0, [c.length(f"out-{kind}") for kind in limits]], [False, [len(moved)] * len(limits)])
            code = move(source, target, "out-bytes", *flags)  # No flag lets the mover evict by bytes.
            with Client(s, source) as c, Client(s, target) as d:
                s.expect("migrate-fits", "whether the move of out-bytes exits with 0, and its lengths at the source and the target",
                         [code == 0, c.length("out-bytes"), d.length("out-bytes")], [False, len(moved), len(own)])
            rabbit.set_policy("out-bytes", {"overflow": "reject-publish"})  # the refusal's remedy, while the queue is still nearly full
        s.expect("migrate-fits", f"migrate {way} exits with 0 though its messages do not fit", move(source, target, f"{way}-", *flags) == 0, False)
        found = {kind: take(target, f"{way}-{kind}") for kind in limits}
        s.expect("migrate-fits", f"the queues into which migrate {way} moved nothing, though they had some room", [k for k in limits if found[k] == own], [])
        s.expect("migrate-fits", f"the exit code of migrate {way}, once there is room", move(source, target, f"{way}-", *flags), 0)
        for kind, first in found.items():
            wanted = moved[:20] + own + moved[20:] if (way, kind) == ("in", "quorum") else own + moved  # There the moved ones rank first.
            s.expect("migrate-fits", f"what {way}-{kind} delivered", first + take(target, f"{way}-{kind}"), wanted)
        put(source, f"odd-{way}", {}, ["odd"], lambda _: ODD)
        code = move(source, target, f"odd-{way}")
        with Client(s, target) as c:
            properties = c.channel.basic_get(f"odd-{way}", auto_ack=True)[1]
        s.expect("migrate-exact", f"the exit code of migrate {way}, and the properties", [code, repr(properties)], [0, repr(ODD)])
    put(rabbit, "mixed", {"x-queue-type": "quorum"}, names(40), lambda i: pika.BasicProperties(priority=i * 7 % 10))
    code = move(rabbit, node, "mixed")
    inflict(s, "blackout", None)
    s.rest()
    put(node, "mixed", {"x-queue-type": "quorum"}, ["later"], lambda _: pika.BasicProperties(priority=31))
    s.expect("migrate-exact", "the exit code, and the order of a quorum queue with mixed priorities", [code, take(node, "mixed")], [0, [*names(40), "later"]])
