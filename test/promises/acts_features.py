"""Acts for priorities, delays, the hash exchange, and the commands that move messages."""
import base64
import contextlib
import http.client
import json
import os
import signal
import subprocess
import time

import pika

from acts import act, begin_drain, damaged, end_drain, inflict
from harness import PASSWORD, MiB, names, need, wait_for
from stage import COUNTED
from workloads import DELAYS, ranked, straight

RABBIT = "10.99.0.100"


def leader_of(s, queue):
    need(wait_for(lambda: (s.placement() or {}).get(queue, {}).get("leader"), 30), f"{queue} has no leader")
    return s.lab.node(s.must(s.placement)[queue]["leader"] or s.any().name)


def upheavals(s, queue):
    """Drains the queue's leader, kills the next one, and then cuts all power. It yields in the middle of each."""
    node = leader_of(s, queue)
    need(begin_drain(s, node), "the drain was refused")
    yield
    end_drain(s, None, node)
    s.insist("undrain", node.name)
    s.rest()
    s.kill(leader_of(s, queue))
    yield
    s.rest()
    inflict(s, "blackout", None)
    s.mend()
    yield
    s.rest()


def refusal(s, do):
    """The reply code with which a request is refused, or None."""
    try:
        with s.connect(s.any()) as connection:
            channel = connection.channel()
            channel.confirm_delivery()
            do(channel)
    except pika.exceptions.ChannelClosedByBroker as e:
        return e.reply_code


def take_all(channel, queue):
    return [body.decode() for _, _, body in iter(lambda: channel.basic_get(queue, auto_ack=True), (None, None, None))]


@act("deep-features", load=1)
def deep_features(s):
    """Tens of thousands of messages wait by priority and by delay, and flow, through a drain, a kill and a power cut."""
    s.boot(4, 4)
    priorities = [None, *range(0, 256, 15)]
    s.declare(["ranked"], {"x-max-priority": 255}, stream=False, single=True, ranks=[0, 255])
    s.declare(["due"], single=True, prompt=True)
    s.declare(["due-unread"], stream=False, single=True, once="delay-once")
    with s.connect(s.any()) as connection:
        channel = connection.channel()
        channel.exchange_declare("later", "x-delayed-message", durable=True, arguments={"x-delayed-type": "direct"})
        for queue in "due", "due-unread":
            channel.queue_bind(queue, "later", queue)
    s.delaying.append("later")
    delays = DELAYS + [s.r.randrange(5000, 70000) for _ in range(30)]
    later = [{"exchange": "later", "key": q, "to": [q], "delay": d} for d in delays for q in ("due", "due-unread")]
    s.fill(["ranked"], 20000, size=1000, routes=ranked("ranked", *priorities))
    s.order("consumer", group="load", queue="due", prefetch=200, requeue=0.001, leave=0.0005)
    s.fill(["due"], 20000, size=1000, routes=later)
    s.order("consumer", group="load", queue="ranked", prefetch=20, rate=250, bursty=True, requeue=0.01, leave=0.002)
    for routes in later, ranked("ranked", *priorities):
        s.order("publisher", group="load", routes=routes, rate=150, size=[20, 3000], window=64, bursty=True)
    for queue in "amq.delayed.later", "ranked":
        for _ in upheavals(s, queue):
            time.sleep(4)


@act("exchanges", load=0.2)
def exchanges(s):
    """What a delayed exchange does when a message is due, and which keys of a hash exchange move when a binding comes or goes."""
    s.boot(4, 4)
    hashed, keys = names(5, "hashed"), [f"key{k}" for k in range(200)]

    def spread():
        with s.connect(s.any()) as connection:
            c = connection.channel()
            c.confirm_delivery()
            for key in keys:
                c.basic_publish("hash", key, key)
            where = {key: q for q in hashed for key in take_all(c, q)}
        time.sleep(2)  # An ack may wait a second, and a crash before that would bring the messages back.
        return where

    with s.connect(s.any()) as connection:
        c = connection.channel()
        c.confirm_delivery()
        for exchange in "later", "brief":
            c.exchange_declare(exchange, "x-delayed-message", durable=True, arguments={"x-delayed-type": "direct"})
        c.exchange_declare("hash", "x-consistent-hash", durable=True)
        for queue in ["early", "late", "brief", *hashed]:
            c.queue_declare(queue, durable=True)
        c.queue_declare("capped", durable=True, arguments={"x-max-length": 1, "x-overflow": "reject-publish"})
        for queue in hashed[:4]:
            c.queue_bind(queue, "hash", "1")
        c.basic_publish("", "capped", "first")
        for queue, exchange, key in ("early", "later", "key"), ("capped", "later", "capped"), ("brief", "brief", "key"):
            c.queue_bind(queue, exchange, key)
            c.basic_publish(exchange, key, "waited", pika.BasicProperties(headers={"x-delay": 20000}))
        due = time.time() + 20
        c.queue_unbind("early", "later", "key")
        c.queue_bind("late", "later", "key")
        c.exchange_delete("brief")
        c.exchange_declare("brief", "x-delayed-message", durable=True, arguments={"x-delayed-type": "direct"})
        c.queue_bind("brief", "brief", "key")
    own = "amq.delayed.later"
    for what, do in {"get": lambda c: c.basic_get(own), "consume": lambda c: c.basic_consume(own, print), "purge": lambda c: c.queue_purge(own),
                     "bind": lambda c: c.queue_bind(own, "amq.fanout")}.items():
        s.expect("delay-hidden", f"the answer to a {what} of {own}", refusal(s, do), 403, 404, 405, 406)
    refusal(s, lambda c: c.queue_delete(own))  # It may be answered as for a queue that is not there. The messages must stay.
    for method, path, body in ("POST", "/get", {"count": 1, "ackmode": "ack_requeue_false", "encoding": "auto"}), ("DELETE", "/contents", None):
        s.expect("delay-hidden", f"{method} {path} of {own}", s.any().http(f"/api/queues/%2F/{own}{path}", method, body)[0], 400, 401, 403, 404, 405, 409)
    before = spread()
    for _ in upheavals(s, own):
        pass
    s.expect("hash-stable", "keys that go elsewhere after a drain, a kill and a power cut", sorted(before.items() ^ spread().items())[:6], [])
    refusal(s, lambda c: c.queue_bind(hashed[4], "hash", "1"))
    s.expect("hash-minimal", "the queues that gained keys when one was bound", sorted({q for _, q in spread().items() - before.items()}), hashed[4:])
    refusal(s, lambda c: (c.queue_unbind(hashed[4], "hash", "1"), c.queue_unbind(hashed[0], "hash", "1")))
    s.expect("hash-minimal", "the queues that lost keys when one was unbound", sorted({q for _, q in before.items() - spread().items()}), hashed[:1])
    time.sleep(max(0, due - time.time()))
    s.await_due("later", 90)
    with s.connect(s.any()) as connection:
        c = connection.channel()
        for queue, wanted in {"early": [], "late": ["waited"], "capped": ["first", "waited"], "brief": []}.items():
            s.expect("delay-due", f"what {queue} holds", take_all(c, queue), wanted)


@act("daily", load=0.4)
def daily(s, count=3000):
    """Peeks at deep queues, and dead letters that are moved back, through a drain, a kill and a power cut."""
    s.boot(4, 4)
    s.fill(s.declare(["deep"], COUNTED, stream=False, single=True), count, size=500)
    s.fill(s.declare(["ranked"], COUNTED | {"x-max-priority": 9}, stream=False, single=True, ranks=[0, 9]), count, size=500, routes=ranked("ranked", 0, 1, 5, 9))
    work = s.declare(names(2, "work"), {"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "failed"}, stream=False, single=True, copied="move-back")
    with s.connect(s.any()) as connection:
        channel = connection.channel()
        channel.queue_declare("failed", durable=True)
        for queue in work:
            channel.queue_bind(queue, "amq.direct", f"to-{queue}")
    policy = {"pattern": "^work", "definition": {"message-ttl": 0}, "apply-to": "queues"}
    need(s.any().http("/api/policies/%2F/die", "PUT", policy, timeout=30)[0] in (201, 204), "the policy was refused")
    s.rest()
    s.fill(work[:1], count, routes=[{"exchange": "amq.direct", "key": f"to-{q}", "to": [q]} for q in work])
    need(wait_for(lambda: (s.any().get("/api/queues/%2F/failed") or {}).get("messages") == count, 60), "the messages did not die")
    need(s.any().http("/api/policies/%2F/die", "DELETE", timeout=30)[0] == 204, "the policy stayed")
    s.rest()

    def peek(at_rest=False):
        for queue in "deep", "ranked":
            n = s.r.choice([1, 10, 300, 1000])
            status, body = s.any().http(f"/api/queues/%2F/{queue}/peek", "POST", {"count": n, "truncate": 0}, timeout=20)
            if status == 200:
                s.record("peek", q=queue, count=n, at_rest=at_rest, ids=[m["properties"].get("message_id") for m in json.loads(body)])

    for fault in "kill", "power", "blackout", "term", "drain":
        node = s.any()
        mover = s.begin("move-back", "failed", "--count", str(count // 6), at=node)
        time.sleep(s.r.uniform(0.3, 0.8))
        s.record("interruption", queues=work, repeats=1)
        need(begin_drain(s, node), "the drain was refused") if fault == "drain" else inflict(s, fault, node)
        s.mend()
        peek()
        s.end(mover, 120)
        if fault == "drain":
            end_drain(s, None, node)
            s.insist("undrain", node.name)
        s.rest()
        peek(at_rest=fault != "drain")
    s.expect("move-back-lost", "the exit code of move-back", s.cli("move-back", "failed"), 0)
    for _ in upheavals(s, "ranked"):
        for _ in range(4):
            peek()


@act("wreck", load=0.3)
def wreck(s):
    """One message is damaged on every copy. The operator gives it up, through a kill; then come a drain and a power cut."""
    holders, victim = damaged(s, 4, ext4=1000 * MiB), s.r.randrange(2000, 3000)
    s.kill(*holders, how="term")
    victim = next((m for m in range(victim, victim + 3) if s.flip(holders[0], f"m{m}")), None)
    need(victim and all(s.flip(node, f"m{victim}") for node in holders[1:]), "found no body to damage")
    s.mend()
    s.order("consumer", group="load", queue="deep", prefetch=50)
    s.order("publisher", group="load", routes=straight("deep"), rate=100, size=[200, 200], window=16)

    def wrecked():
        return "queues_wrecked" in [w["code"] for w in (s.status() or {"warnings": []})["warnings"]]

    s.expect("wreck", "status warns of queues_wrecked within two minutes", wait_for(wrecked, 120), True)
    saved = s.lab.work / "salvaged.jsonl"
    s.expect("wreck", "the exit code of salvage without --accept-loss", s.cli("salvage", "deep", "--save", str(saved), timeout=60), 3)
    s.expect("wreck", "the queue is still wrecked after it", wait_for(wrecked, 10), True)
    s.order("stop", group="load", limit=15)
    words = "salvage", "deep", "--accept-loss", "--save", str(saved), "--timeout", "60s"
    first = s.begin(*words)
    time.sleep(s.r.choice([0.01, 0.03, 0.1, 0.3]))
    s.kill(s.r.choice(holders), how="power")
    s.mend()
    s.end(first, 70)
    s.expect("wreck", "salvage, repeated after a power cut, ends the wreck", wait_for(lambda: s.cli(*words) == 0 and not wait_for(wrecked, 8), 120), True)
    s.record("wrecked", id=f"m{victim}", reach=64, lines=len(set(saved.read_text().splitlines())) if saved.exists() else 0)
    s.record("hazard", rule="wreck")
    s.rest()
    s.fill(["deep"], 200)
    for _ in upheavals(s, "deep"):
        pass


class RabbitMQ:
    """Debian's, at an address of its own, with the same login as the cluster."""
    name, ip = "rabbit", RABBIT

    def __init__(self, s, settings=""):
        self.home, self.log = s.lab.work / "rabbitmq", s.lab.work / "rabbitmq.log"
        self.home.mkdir()
        (self.home / "plugins").write_text("[rabbitmq_management].")
        (self.home / "rabbitmq.conf").write_text(f"listeners.tcp.1 = {RABBIT}:5672\nmanagement.tcp.ip = {RABBIT}\ndefault_user = admin\ndefault_pass = {PASSWORD}\n{settings}")
        s.others[self.name] = RABBIT
        self.start()

    def start(self):
        env = {"PATH": os.environ["PATH"], "HOME": self.home, "LANG": "C.UTF-8", "RABBITMQ_NODENAME": "rabbit@localhost",
               "RABBITMQ_MNESIA_BASE": self.home, "RABBITMQ_LOG_BASE": self.home, "RABBITMQ_CONFIG_FILE": self.home / "rabbitmq.conf",
               "RABBITMQ_ENABLED_PLUGINS_FILE": self.home / "plugins", "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS": "+S 2:2 +sbwt none +sbwtdcpu none +sbwtdio none"}
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(["/usr/lib/rabbitmq/bin/rabbitmq-server"], env=env, cwd=self.home, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        need(wait_for(lambda: "completed with" in self.log.read_text(), 120), "RabbitMQ did not start")

    def crash(self):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        time.sleep(1)
        self.start()

    def url(self):
        return f"http://admin:{PASSWORD}@{RABBIT}:15672"

    def set_policy(self, queue, definition):
        login = base64.b64encode(f"admin:{PASSWORD}".encode()).decode()
        with contextlib.closing(http.client.HTTPConnection(RABBIT, 15672, timeout=30)) as connection:
            connection.request("PUT", f"/api/policies/%2F/{queue}", json.dumps({"pattern": f"^{queue}$", "definition": definition}),
                               {"Content-Type": "application/json", "Authorization": f"Basic {login}"})
            need(connection.getresponse().status < 300, "RabbitMQ refused the policy")


@act("migrate-in", load=1, inward=True)
@act("migrate-out", load=1, inward=False)
def migrate(s, inward, window=16, count=700):
    """Backlogs move from RabbitMQ, or back to it. In mid-move the mover is stopped or killed, or a node is killed, drained or loses power."""
    rabbit = RabbitMQ(s)
    s.boot(4, 4)
    traits = {"single": True, "copied": "migrate"} | ({} if inward else {"at": "rabbit"})
    kinds = {"quorum": ({"x-queue-type": "quorum"}, {}), "plain": ({}, {}), "ranked": ({"x-max-priority": 5}, {"ranks": [0, 5]})}

    def source():
        return rabbit if inward else s.any()

    def lengths(node, queues):
        with s.connect(node) as connection:
            return sum(connection.channel().queue_declare(q, passive=True).method.message_count for q in queues)

    def mover(*more):
        nodes = s.r.sample(s.up(), len(s.up()))
        if inward:
            ends = "--from", f"amqp://admin:{PASSWORD}@{RABBIT}", "--from-http", f"http://{RABBIT}:15672", "--to", ",".join(f"amqp://{n.ip}" for n in nodes)
        else:
            ends = "--from", ",".join(f"amqp://admin:{PASSWORD}@{n.ip}" for n in nodes), "--from-http", f"http://{nodes[0].ip}:15672", "--to", f"amqp://{RABBIT}"
        return s.begin("migrate", *ends, "--window", str(window), *more, at=nodes[0] if inward else rabbit), nodes[0]

    faults = ["interrupt", "follow", "mover", "kill", "power", "blackout", "drain", "pause", "isolate"]
    for fault in s.r.sample(faults, len(faults)) + ["crash"] * inward:
        queues = [f"{fault}-{kind}" for kind in kinds]
        with s.connect(source()) as connection:
            channel = connection.channel()
            for queue, (arguments, more) in zip(queues, kinds.values()):
                channel.queue_declare(queue, durable=True, arguments=arguments)
                channel.queue_bind(queue, "amq.topic", f"{queue}.*")
                s.queues[queue] = traits | more
                s.record("queue", q=queue, **traits, **more)
        routes = [{"exchange": "amq.topic", "key": f"{q}.{p}", "to": [q], "priority": p if "ranked" in q else None} for q in queues for p in (1, 2, 5)]
        s.fill(queues, count, size=300, node=source(), routes=routes + straight(*queues))
        time.sleep(3 * (fault == "crash"))  # RabbitMQ itself loses a queue if it is killed just after the declare.
        if inward:
            known = sorted(s.must(s.placement))
            s.expect("migrate-dry-run", "the exit code of a dry run", s.end(mover("--dry-run")[0]), 0)
            s.expect("migrate-dry-run", "the source's messages and the target's queues after it", [lengths(rabbit, queues), sorted(s.must(s.placement))], [3 * count, known])

        def under_way():
            try:
                return abs(lengths(rabbit, queues) - 3 * count * inward) > 100
            except pika.exceptions.ChannelClosedByBroker:
                return False

        process, node = mover(*["--follow"] * (fault in ("interrupt", "follow")))
        while not under_way() and process.poll() is None:
            time.sleep(0.01)
        if fault in ("interrupt", "mover"):
            process.send_signal(signal.SIGINT if fault == "interrupt" else signal.SIGKILL)
        elif fault == "follow":  # Publishers go on at the source, and then comes Ctrl-C.
            for _ in range(2):
                s.order("publisher", group="source", node=source().name, routes=routes, rate=150, size=[20, 300], window=32, bursty=True)
            time.sleep(10)
            process.send_signal(signal.SIGINT)
            s.order("stop", group="source", limit=15)
        elif fault == "crash":
            rabbit.crash()
            s.record("interruption", queues=queues[1:], repeats=3 * count)  # A classic queue repeats whatever it had not saved.
        elif fault == "drain":
            need(begin_drain(s, node), "the drain was refused")
        else:
            for victim in s.r.sample(s.up(node), 1) * (fault == "power") + [node]:
                inflict(s, fault, victim)
            time.sleep(s.r.uniform(1, 8))
        failures = {"interrupt": 0, "follow": 0, "power": 2, "blackout": 4}.get(fault, 1)
        s.record("interruption", queues=queues, repeats=window * failures, fault=fault)
        s.mend()
        code = s.end(process, 150)
        if fault == "drain":
            end_drain(s, None, node)
            s.insist("undrain", node.name)
        s.rest()
        if code != 0 or fault in ("interrupt", "follow"):
            s.expect("migrate-ends", f"the exit code of migrate, repeated after {fault}, when it had ended with {code}", s.end(mover()[0]), 0)
        time.sleep(3 * (fault == "crash"))  # RabbitMQ's counts are wrong for a moment after its start.
        s.expect("migrate-ends", f"the messages left at the source after migrate exited with 0 ({fault})", lengths(source(), queues), 0)
    time.sleep(3)  # An ack is not confirmed, and may wait a second.
    inflict(s, "blackout", None)
    s.rest()
    if not inward:
        s.expect("migrate-ends", "the messages at the source after a power cut", lengths(source(), list(s.queues)), 0)
