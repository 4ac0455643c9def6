"""Acts for the runbooks, for sick disks and hostile clients, and for requests and queues that outlive their time."""
import contextlib
import json
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
from pathlib import Path

import pika

from acts import act, begin_drain, end_drain, inflict, states, storm, workload
from harness import ATTACKER, PASSWORD, GiB, MiB, Node, fresh_secret, names, need, shell, wait_for
from workloads import add_user, features, mishaps, ranked, revoke, straight, try_login


def steady(s, count=12):
    """Publishers on every node that stay connected, and a consumer for each queue."""
    for queue in s.declare(names(count), single=True):
        s.order("consumer", group="load", queue=queue, prefetch=20)
    for node in s.members():
        s.order("publisher", group="load", node=node.name, routes=straight(*s.streams), rate=40, size=[20, 3000], window=64)
    return s.rest()


@act("roll", load=1)
def roll(s):
    """`drover roll` restarts six nodes in three racks under every kind of application. Then it meets a dead node, a power cut and an empty disk."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    nodes = s.boot(6, 3)
    features(s, scale=1)
    workload(s)
    asked = s.lab.work / "restart"
    asked.mkdir()

    def rolled(*more, meanwhile=lambda step: None):
        """Restarts the nodes that the roll asks for. Returns its exit code, and its steps."""
        process, steps = s.begin("roll", "--restart", f"touch {asked}/$NODE", "--pause", "2s", "--timeout", "90s", *more), []
        while process.poll() is None:
            time.sleep(0.1)
            if any(asked.iterdir()):
                time.sleep(0.5)
                step, t0 = [s.lab.node(f.name) for f in sorted(asked.iterdir())], time.time()
                for node in step:
                    (asked / node.name).unlink()
                s.kill(*step, how="term")
                meanwhile(step)
                s.start(*step)
                steps.append((t0, step))
        return s.end(process), steps

    s.expect("roll", "the exit code and the steps of a dry run", list(rolled("--dry-run")), [0, []])
    before = {q: sorted(where["desired"]) for q, where in s.rest()["queues"].items() if q in s.queues}
    code, steps = rolled()
    for (t0, step), (end, _) in zip(steps, [*steps[1:], (time.time(), None)]):
        s.record("calm", rule="roll", t0=t0, t=end - 1, but=[n.name for n in step])
        s.expect("roll", f"the number of racks in the step {[n.name for n in step]}", len({n.rack for n in step}), 1)
    s.expect("roll", "the exit code, and the nodes that were restarted", [code, sorted(n.name for _, step in steps for n in step)], [0, [n.name for n in nodes]])
    after = s.must(s.placement)
    s.expect("roll", "the queues whose copies moved", [q for q in before if sorted(after[q]["desired"]) != before[q]], [])
    s.rest()

    s.kill(s.any())
    time.sleep(3)
    code, steps = rolled("--timeout", "20s")
    s.expect("roll-stops", "the exit code and the number of steps, with a node dead", [code, len(steps)], [3, 0])
    s.rest()
    for what, trouble in {"another node loses power": lambda step: s.kill(s.any(*step), how="power"), "a node returns with an empty disk": lambda step: s.wipe(step[0])}.items():
        code, steps = rolled("--timeout", "20s", meanwhile=trouble)
        s.expect("roll-stops", f"the exit code and the number of steps, when {what} in the first", [code, len(steps)], [1, 1])
        s.rest()
    s.expect("roll", "a dry run exits with 0 within a minute of the last restart", wait_for(lambda: rolled("--dry-run")[0] == 0, 60), True)


@act("unanswered", load=0.8)
def unanswered(s):
    """Long cuts, freezes and kills behind cuts, while purges and deletes wait for their answers and short-lived queues are in use."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    nodes = s.boot(3, 3)
    s.declare(names(3), single=True)
    mishaps(s)
    for node in nodes:
        s.churn += [("abandoner", {"queue": f"left-{request}", "settle": request, "rate": 3, "node": node.name}) for request in ("purge", "delete")]
        s.churn += [("tenant", {"queue": kind, "settle": kind, "node": node.name}) for kind in ("auto-delete", "expires")]
    s.rest()
    for fault, seconds in [("pause", 8), ("isolate", 8), *s.r.sample([("pause", 12), ("isolate", 22), ("isolate", 22), ("one-way", 8), ("dies", 3), ("dies", 6)], 6)]:
        time.sleep(3)
        node = s.any()
        inflict(s, "isolate" if fault == "dies" else fault, node)
        if fault == "dies":  # What it had written to its sockets arrives after the heal.
            time.sleep(0.6)
            s.kill(node)
        time.sleep(seconds)
        s.mend()
        time.sleep(6)
        s.rest()
    s.churn.clear()
    s.rest()

    def length(queue):
        try:
            with s.connect(s.any()) as connection:
                return connection.channel().queue_declare(queue, passive=True).method.message_count
        except pika.exceptions.ChannelClosedByBroker as e:
            return f"refused with {e.reply_code}"

    for kind in "if-empty", "auto-delete", "exclusive":
        source, target, count = f"rejecting-{kind}", f"rejected-{kind}", 5000
        with s.connect(s.any()) as connection:
            c, tags = connection.channel(), []
            c.queue_declare(target, durable=True)
            c.queue_declare(source, durable=True, auto_delete=kind == "auto-delete", exclusive=kind == "exclusive",
                            arguments={"x-dead-letter-exchange": "", "x-dead-letter-routing-key": target})
            consumer = c.basic_consume(source, lambda _channel, method, *_: tags.append(method.delivery_tag))
            for _ in range(count):
                c.basic_publish("", source, b"letter")
            need(wait_for(lambda: connection.sleep(0.2) or len(tags) == count, 60), "staging: the messages were not delivered")
            c.basic_nack(tags[-1], multiple=True, requeue=False)
            c.basic_cancel(consumer)
            if kind == "if-empty":
                with contextlib.suppress(pika.exceptions.ChannelClosedByBroker):
                    c.queue_delete(source, if_empty=True)
        wait_for(lambda: length(target) == count, 30)
        s.expect("orphaned", f"the dead letters of a source that then went ({kind})", length(target), count)

    c = s.connect(s.any()).channel()
    c.queue_declare("kept", durable=True, arguments={"x-expires": 20000})
    c.basic_consume("kept", print)
    s.kill(*nodes, how="term")
    time.sleep(25)
    s.mend()
    wait_for(s.lab.converged, 10)
    time.sleep(2)
    s.expect("in-use", "the length of a queue with x-expires of 20 s, which had a consumer until all nodes stopped for 25 s", length("kept"), 0)
    s.rest()


@act("slow-consumers", load=0.2)
def slow_consumers(s):
    """Consumers on every node always hold their whole prefetch, while nodes freeze or are cut off for just long enough to be given up."""
    nodes = s.boot(3, 3)
    queues = s.declare(names(6, "slow"), single=True) + s.declare(names(3, "ranked"), {"x-max-priority": 5}, single=True, ranks=[0, 5])
    active = s.declare(["active"], {"x-single-active-consumer": True}, active=True)
    s.fill(queues + active, 600, routes=straight(*queues[:6], *active) * 3 + [route for q in queues[6:] for route in ranked(q, 1, 2, 5)])
    for queue, node in [*zip(queues, nodes * 3), *zip(active * 3, nodes)]:
        s.order("consumer", group="load", node=node.name, queue=queue, prefetch=5, rate=s.r.choice([0.3, 1, 3]), requeue=0.1)
    s.rest()
    for fault, node in s.r.sample([(fault, node) for fault in ("pause", "isolate", "one-way") for node in nodes], 9):
        inflict(s, fault, node)
        time.sleep(s.r.uniform(5.5, 9))
        s.mend()
        time.sleep(s.r.uniform(3, 7))
    s.rest()


@act("founding", load=0.8)
def founding(s):
    """Two of three nodes are down, and one returns while hundreds of queues are being declared. In the end the node that stayed loses its disk."""
    s.boot(3, 3)
    s.declare(["first"], single=True)
    for turn in range(3):
        stayer = s.lab.node(s.must(s.status).get("metadata_leader") or "n1")
        early, late = s.r.sample(s.up(stayer), 2)
        for node in early, late:
            s.kill(node)
            time.sleep(2)
        s.order("founder", group="founders", node=stayer.name, queue="founded", count=250, rate=400)
        s.start(early)
        s.order("await", group="founders", limit=70)
        s.replicas(stayer)
        if turn < 2:
            s.rest()
    s.start(late)
    wait_for(s.lab.converged, 60)
    inflict(s, "empty", stayer)
    s.rest()


@act("revoked-beyond-cut", load=0.1)
def revoked_beyond_cut(s):
    """Two of five nodes are cut off with a queue's majority, so they stay open. Users are revoked on the other side."""
    s.boot(5, 5, tmpfs=500 * MiB)
    s.declare(["orders"], single=True)
    chief, users = s.lab.node(s.must(s.status).get("metadata_leader") or "n1"), ["delete", "password"]
    apart = [s.lab.node(n) for n in s.rest()["queues"]["orders"]["voters"] if n != chief.name][:2]
    for user in users:
        need(add_user(chief, user) and all(wait_for(lambda: try_login(s, node, user), 10) for node in apart), "a new user was refused")
    s.isolate(*apart)
    time.sleep(5)
    for user in users:
        s.expect("revoked-in-fault", f"the revocation of {user} is answered within 40 s", revoke(s, chief, user, user) is not None, True)
    time.sleep(61)
    for node in s.members():
        for user in users:
            try_login(s, node, user)
    s.rest()


def recovered(s, *words):
    s.expect("after-recovery", f"recover {' '.join(words[-3:])} exits with 0 within a minute", wait_for(lambda: s.cli("recover", *words, timeout=60) == 0, 60), True)


def recover_twice_at_once(s, queues, *flags):
    """A second operator gives the same command a moment later. Either may be refused what the other has done, but one of them must recover each queue."""
    done = set()

    def attempt(at):
        t0 = time.time()
        with contextlib.suppress(subprocess.TimeoutExpired):
            run = subprocess.run([s.lab.drover, "recover", *queues, *flags, "--json", "--url", at.url()], capture_output=True, text=True, env=s.lab.env, timeout=60)
            answers = json.loads(run.stdout or "{}").get("queues") or []
            recovered = {q["name"] for q in answers if q["recovered"]}
            s.record("cli", t0=t0, words=["recover", *queues, *flags], at=at.name, code=run.returncode, text=run.stderr[-1500:], recovered=sorted(recovered))
            s.expect("after-recovery", f"recover exits with 0 if, and only if, it has recovered all {len(queues)} queues", run.returncode == 0, recovered == set(queues))
            done.update(recovered)
        return done >= set(queues)

    second = threading.Timer(s.r.choice([0.1, 0.4, 1.5]), attempt, [s.any()])
    second.start()
    wait_for(lambda: attempt(s.any()), 60)
    s.expect("after-recovery", "the queues that neither command has recovered within a minute", sorted(set(queues) - done), [])
    return second


def recoveries(s):
    """Queues are recovered, twice over, and go on confirming. The disks that were given up return, one of them with a deletion. Then the power goes."""
    s.fill(s.declare(names(120), single=True), 2)
    indirect = []  # Sources of dead letters and delayed exchanges are recovered too, and so are their targets.
    with s.connect(s.any()) as connection:
        c = connection.channel()
        for i, queue in enumerate(s.streams):
            if i % 3:
                c.queue_declare(f"source{i}", durable=True, arguments={"x-message-ttl": 0, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": queue})
                indirect.append({"key": f"source{i}", "via": f"source{i}", "to": [queue]})
            else:
                c.exchange_declare(f"later{i}", "x-delayed-message", durable=True, arguments={"x-delayed-type": "fanout"})
                c.queue_bind(queue, f"later{i}")
                indirect.append({"exchange": f"later{i}", "key": "", "to": [queue], "delay": 100})
    s.fill(s.streams, 10, routes=indirect)
    time.sleep(4)
    placement = s.rest()["queues"]
    voters, _ = s.lab.voters_and_plain()
    gone = s.r.choice([trio for name, q in placement.items() if name in s.queues and len(set(trio := [s.lab.node(n) for n in q["voters"]]) & set(voters)) <= 2])
    left = {q: len(set(where["voters"]) - {n.name for n in gone}) for q, where in placement.items()}
    emptied, stuck = [q for q in s.streams if left[q] == 0], [q for q in s.streams if left[q] == 1]
    sources = [q for q in left if left[q] < 2 and q not in s.queues]
    s.isolate(*gone)
    time.sleep(3)
    for queue in emptied[:1] + stuck[:3]:  # On their side this may be committed. It is given up with them.
        s.order("ask", group="beyond", queue=queue, settle="delete-if-empty" if queue in emptied else "delete", node=gone[0].name, limit=6)
    s.order("await", group="beyond", limit=8)
    s.kill(*gone, how="power")
    s.heal()
    s.record("given-up", t0=0, queues=emptied + stuck[:3], only=True)
    time.sleep(4)
    s.record("hazard", rule="after-recovery", queues=emptied + stuck)
    lost, flags = [*sources, *emptied, *stuck], ["--accept-loss", "--recreate-empty"]
    s.given_up = {n.name: [q for q in lost if n.name in placement[q]["voters"]] for n in gone}
    second = recover_twice_at_once(s, lost, *flags)
    s.order("publisher", group="load", routes=straight(*emptied, *stuck), rate=200, size=[20, 500], window=64, impatient=True)
    s.order("publisher", group="load", routes=indirect, rate=200, size=[20, 500], window=64, impatient=True)
    second.join()
    s.cli("recover", *lost, *flags, timeout=60)
    s.probe("after-recovery", s.streams, limit=60)
    s.record("hazard", rule="after-recovery")
    need(begin_drain(s, *gone), "the drain was refused")
    end_drain(s, "drain-dead-departing", *gone)
    s.record("hazard", rule="after-recovery")
    s.mend()
    time.sleep(10)
    s.insist("undrain", *[n.name for n in gone])
    s.rest()
    s.record("hazard", rule="after-recovery")
    inflict(s, "blackout", None)
    s.rest()
    s.delaying += [r["exchange"] for r in indirect if "delay" in r]


@act("after-recovery", load=0.3)
def after_recovery(s):
    s.boot(9, 9)
    recoveries(s)


@act("salvage-stays", load=0.3)
def salvage_stays(s):
    """The nodes whose copies were given up are drained again. They keep what they have set aside, and nothing else."""
    s.boot(9, 9)
    recoveries(s)
    gone = [s.lab.node(name) for name in s.given_up]
    need(begin_drain(s, *gone), "the drain was refused")
    end_drain(s, None, *gone)
    s.rest()


@act("storm-recovered", load=0.8)
def storm_recovered(s):
    """A storm over queues that have been recovered, while publishers go on."""
    storm(s, 9, 9, seconds=100, applications=recoveries)
    s.record("hazard", rule="after-recovery")


def blackout_beside(s, dead, returning):
    """Only a queue with a copy on a dead node may wait. The wait must be reported, and end as the runbook for copies that wait says."""
    absent = {n.name for n in dead}
    copies = {q: {*where["voters"], *where["learners"]} & absent for q, where in s.must(s.placement).items()}
    inflict(s, "blackout", None)
    s.record("hazard", rule="after-recovery")
    logged = {n: (s.lab.work / f"{n.name}.log").stat().st_size for n in s.members()}
    s.mend()
    waiting = s.order("probe", queues=s.streams, limit=60, impatient=True)
    for rule in "resumes", "after-recovery":
        s.expect(rule, "the queues that confirmed nothing for 60 s, and have no copy on a dead node", [q for q in waiting if not copies[q]], [])
    awaited = sorted({name for q in waiting for name in copies[q]})
    if not awaited:
        return

    def expect_reports(when):
        for node in s.members():
            named = set(node.awaited())
            s.expect("resumes", f"{when}, the awaited nodes that the status at {node.name} leaves out, and the running ones that it names",
                     [sorted(set(awaited) - named), sorted(named - absent)], [[], []])

    expect_reports("after the blackout")
    log = "".join((s.lab.work / f"{n.name}.log").read_bytes()[size:].decode() for n, size in logged.items())
    s.expect("wait-reported", "the awaited nodes that no log names as such", [n for n in awaited if not re.search(rf"wait.*\b{n}\b", log)], [])
    for queue in waiting:
        answer = s.any().get(f"/v1/explain?vhost=%2F&queue={queue}") or {}
        reason = f"{answer.get('next')} {answer.get('remedy')}"
        s.expect("wait-reported", f"whether explain names the node that {queue} waits for, in '{reason}'", any(re.search(rf"\b{n}\b", reason) for n in copies[queue]), True)
    if returning:
        s.retired -= {s.lab.node(name) for name in awaited}
        s.announce()
        s.mend()
        s.probe("resumes", s.streams, limit=60)
    else:
        s.expect("waiver", "the exit code of proceed-without, without --accept-risk", s.cli("proceed-without", *awaited, timeout=30), 3)
        s.expect("no-timer", "the queues that went on without a waiver", sorted(set(waiting) - set(s.order("probe", queues=waiting, limit=10, impatient=True))), [])
        expect_reports("after a waiver that was not accepted")
        t0 = time.time()
        s.expect("waiver", "the exit code of proceed-without", s.cli("proceed-without", *awaited, "--accept-risk", timeout=30), 0)
        s.record("waived", t0=t0, queues=waiting)
        s.record("hazard", rule="waiver")
    s.probe("after-recovery", s.streams, limit=60)


@act("metadata-recovery", load=0.3)
@act("metadata-return", load=0.3, returning=True)
@act("metadata-runbook", load=0.3, finish=True)
def metadata_recovery(s, finish=False, returning=False):
    """The metadata's leader is cut off with declares in its log. Others declare and fill queues, and the other voters die. It is recovered from that leader.
    Then the power goes: at once, or when the operator has finished the runbook. Queues that then wait get a waiver, or their nodes back."""
    s.boot(9, 9)
    survivor = s.lab.node(s.must(s.status).get("metadata_leader") or "n1")
    voters, plain = s.lab.voters_and_plain()
    stranded = s.connect(survivor)
    channels = [stranded.channel() for _ in range(40)]
    s.isolate(survivor)
    for i, channel in enumerate(channels):
        channel._impl.queue_declare(f"reply{i}", exclusive=True)  # pika has no other way not to wait for the answer
    with contextlib.suppress(pika.exceptions.AMQPError):
        stranded.sleep(5)
    with s.connect(plain[0]) as connection:
        for queue in names(60):
            connection.channel().queue_declare(queue, durable=True)
    mine = [q for q, where in s.must(lambda: s.placement(plain[0])).items() if len(set(where["voters"]) & {n.name for n in plain}) > 1]
    s.fill(s.declare(mine, single=True), 10, node=plain[0])
    dead = [n for n in voters if n is not survivor]
    s.kill(*dead, how="power")
    for node in dead:
        s.retire(node, keep_disk=returning)
    s.heal()
    time.sleep(8)
    s.record("hazard", rule="after-recovery")
    need(wait_for(lambda: s.lab.run("recover", "--metadata", "--at", survivor.peer, "--secret-file", s.lab.secret, "--accept-loss") == 0, 60), "the recovery was refused")
    time.sleep(20)
    s.probe("after-recovery", s.streams, limit=60)
    s.record("hazard", rule="after-recovery")
    if finish:
        recovered(s, "--all-blocked", "--accept-loss", "--recreate-empty", "--no-other-nodes")
        need(begin_drain(s, *dead), "the drain was refused")
        end_drain(s, "drain-dead-departing", *dead)
    if finish or s.lab.names_anchors:  # The guarantees allow no wait.
        inflict(s, "blackout", None)
        s.mend()
        s.probe("after-recovery", s.streams, limit=60)
    else:
        blackout_beside(s, dead, returning)


@act("back-up", load=0.2)
def back_up(s):
    """The runbook for backups: definitions into the same cluster, all nodes from their archives, and then one queue's messages."""
    nodes = s.boot(3, 3)
    s.fill(s.declare(names(6), single=True, rule="restore"), 500, size=1000)
    s.fill(s.declare(["ranked"], {"x-max-priority": 5}, stream=False, single=True, ranks=[0, 5], rule="restore"), 600,
           routes=[{"key": "ranked", "to": ["ranked"], "priority": p} for p in (1, 2, 5)])
    s.fill(s.declare(["orders"], stream=False, single=True, copied="republish"), 500, size=1000)
    with s.connect(s.any()) as connection:
        channel = connection.channel()
        channel.exchange_declare("later", "x-delayed-message", durable=True, arguments={"x-delayed-type": "topic"})
        channel.queue_bind("q0", "later", "a.#")
    s.delaying.append("later")
    s.fill(["q0"], 300, routes=[{"exchange": "later", "key": "a.b", "to": ["q0"], "delay": 20000}])
    need(add_user(s.any(), "clerk") and s.cli("policy", "set", "roomy", "^q", '{"max-length": 100000}') == 0, "the definitions were refused")

    def exported():
        need(s.cli("definitions", "export") == 0, "the export failed")
        return s.output

    file = s.lab.work / "definitions.json"
    file.write_text(exported())
    for fault in "kill", "blackout":
        importer = s.begin("definitions", "import", str(file))
        time.sleep(s.r.uniform(0.01, 0.1))
        inflict(s, fault, s.any())
        s.rest()
        s.end(importer, 60)
        s.expect("import", f"the exit code of an import, repeated after a {fault}", s.cli("definitions", "import", str(file)), 0)
        s.expect("import", "the definitions are as they were", json.loads(exported()) == json.loads(file.read_text()), True)
    s.record("hazard", rule="import")

    s.kill(*nodes, how="term")
    for node in nodes:
        shell("tar", "--create", "--sparse", "--file", node.disk / "backup.tar", "--directory", node.data, ".")
    t0 = time.time()
    s.rest()
    s.fill(names(6), 50)
    s.kill(*nodes, how="reboot")
    s.record("given-up", t0=t0, queues=s.streams)
    for node in nodes:
        shutil.rmtree(node.data)
        node.data.mkdir(0o700)
        shell("tar", "--extract", "--file", node.disk / "backup.tar", "--directory", node.data)
    s.mend()
    if not wait_for(s.lab.converged, 15):
        s.insist("proceed-without", *[n.name for n in nodes], "--accept-risk")
    s.probe("restore", s.streams, limit=60)
    s.rest()

    need(s.cli("purge", "orders") == 0, "the purge was refused")
    folder, file = s.lab.work / "unpacked", s.lab.work / "messages.jsonl"
    folder.mkdir()
    shell("tar", "--extract", "--file", s.any().disk / "backup.tar", "--directory", folder)
    codes = [s.lab.run("inspect", folder, "--salvage", file, "--vhost", "/", "--queue", "orders"),
             s.lab.run("republish", file, "--amqp-url", f"amqp://admin:{PASSWORD}@{s.any().ip}:5672")]
    s.expect("republish-lost", "the exit codes of inspect --salvage and republish", codes, [0, 0])
    inflict(s, "blackout", None)
    s.rest()


@act("rotation", load=0.3)
def rotation(s):
    """The certificate and the secret are replaced by their runbooks, under load. One node is down for the second change of the secret."""
    lab = s.lab
    certificate, key, other = lab.work / "certificate.pem", lab.work / "key.pem", Path(f"{lab.secret}.other")
    lab.authority, addresses = lab.work / "trusted.pem", ",".join(f"IP:10.99.0.{n}" for n in range(11, 16))
    for n in 1, 2:
        shell("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 400 * n, "-subj", f"/CN=drover{n}",
              "-addext", f"subjectAltName={addresses}", "-keyout", f"{key}{n}", "-out", f"{certificate}{n}")
    lab.authority.write_text("".join(Path(f"{certificate}{n}").read_text() for n in (1, 2)))
    lab.env.update(DROVER_TLS_CERT=str(certificate), DROVER_TLS_KEY=str(key), DROVER_CA_FILE=str(lab.authority), DROVER_REPAIR_AFTER="10m")

    def install(n):
        shutil.copy(f"{certificate}{n}", certificate)
        shutil.copy(f"{key}{n}", key)

    def reload():
        for node in s.r.sample(s.up(), len(s.up())):
            node.process.send_signal(signal.SIGHUP)
            time.sleep(1)

    def replace_secret(new):
        old = lab.secret.read_text()
        other.touch(0o600)
        for used, accepted in (old, new), (new, old), (new, None):
            lab.secret.write_text(used)
            other.write_text(accepted) if accepted else other.unlink()
            reload()
        time.sleep(3)
        return old

    install(1)
    nodes = s.boot(4, 4)
    steady(s)
    options = pika.SSLOptions(ssl.create_default_context(cafile=lab.authority), nodes[0].ip)
    kept = pika.BlockingConnection(pika.ConnectionParameters(nodes[0].ip, 5671, credentials=pika.PlainCredentials("admin", PASSWORD), ssl_options=options, heartbeat=0))
    t0 = time.time()
    install(2)
    reload()
    for node in nodes:
        for port in 5671, 15672:
            s.expect("rotation", f"{node.name} shows the new certificate on {port}", ssl.get_server_certificate((node.ip, port)) == certificate.read_text(), True)
    old = replace_secret(fresh_secret())
    s.record("undisturbed", rule="rotation", what="a rotation", t0=t0)
    time.sleep(10)  # The last of those publishes have this long to be confirmed, before the next fault.
    s.expect("rotation", "a TLS connection from before still works", kept.channel().is_open, True)
    s.kill(s.any(), how="power")
    replace_secret(fresh_secret())
    s.rest()

    stranger, own, lab.secret = Node(lab, 50, 1), lab.secret, lab.work / "old-secret"
    lab.secret.touch(0o600)
    lab.secret.write_text(old)
    stranger.start()
    lab.secret = own
    time.sleep(8)
    s.expect("rotation", "a node with the old secret is in the status", stranger.name in states(s), False)
    stranger.kill()
    inflict(s, "blackout", None)
    s.rest()


@act("sick-disks", load=0.6)
def sick_disks(s):
    """One node after another has reads that fail, syncs that fail for a moment, and slow syncs. Then it is drained, or loses power."""
    s.boot(4, 4)
    s.fill(s.declare(names(8, "deep"), single=True), 300, size=20000)
    steady(s)
    reads, syncs = "pread64,preadv,preadv2", "fsync,fdatasync"
    for calls, fault, warning in (reads, "error=EIO", "disk_failing"), (syncs, "error=EIO", "disk_failing"), (syncs, "delay_exit=200000", "disk_slow"):
        def led(node):
            return sorted(q for q, copy in s.must(lambda: s.replicas(node)).items() if copy[0] == "leader" and q in s.queues)

        def warned():
            return any(w["code"] == warning and (sick.name in w.get("nodes", []) or re.search(rf"\b{sick.name}\b", w["message"])) for w in (s.status() or {"warnings": []})["warnings"])

        sick, trace = max(s.up(), key=lambda n: sum(q.startswith("deep") for q in led(n))), s.lab.work / "strace"
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", trace, "-p", str(sick.process.pid), "-e", f"trace={calls}", "-e", f"inject={calls}:{fault}"])
        time.sleep(1)
        for queue in names(8, "deep"):
            s.order("consume", group="readers", queue=queue, count=60, prefetch=5, limit=60)
        need(wait_for(lambda: re.search("INJECTED|DELAYED", trace.read_text()), 60), f"no call of {calls} was made")
        s.record("hazard", rule="sick-disk")
        if (calls, warning) == (syncs, "disk_failing"):  # A node whose syncs all fail counts as down, and not as failing.
            tracer.terminate()
        s.expect("sick-disk", f"status warns of {warning} on {sick.name} within a minute of {fault} in {calls}", wait_for(warned, 60), True)
        wait_for(lambda: not led(sick), 60)
        s.expect("sick-disk", f"the queues that {sick.name} leads a minute later", led(sick), [])
        s.probe("sick-disk", s.streams, limit=20)
        if calls == reads:
            end_drain(s, "sick-disk", sick)
        tracer.terminate()
        tracer.wait()
        s.order("await", group="readers", limit=60)
        s.kill(sick, how="power")
        s.insist("undrain", sick.name)
        s.rest()


@act("attacks", load=2)
def attacks(s, seconds=15):
    """A user of another vhost, or a stranger, attacks one node after another. Each has 1 GiB of memory."""
    s.lab.env["DROVER_MEMORY_LIMIT"] = "1GiB"
    nodes = s.boot(3, 3, tmpfs=2 * GiB)
    steady(s)
    kinds = ["wildcard", "wildcard-dead-letter", "header-bomb", "unfinished", "arguments", "broadcast", "dead-letter-bomb", "idle-sockets", "login-flood", "deaf-consumers"]
    for kind in s.r.sample(kinds, len(kinds)):
        for path, body in (f"vhosts/{kind}", {}), ("users/tenant", {"password": PASSWORD, "tags": ""}), (f"permissions/{kind}/tenant", dict.fromkeys(("configure", "write", "read"), ".*")):
            need(s.any().http(f"/api/{path}", "PUT", body, timeout=40)[0] in (200, 201, 204), f"PUT {path} failed")
        t0 = time.time()
        intruder = subprocess.Popen([s.tools / "intruder", f"-url=amqp://tenant:{PASSWORD}@{s.any().ip}/{kind}", f"-source={ATTACKER}", kind],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        time.sleep(seconds)
        steps = json.loads(intruder.communicate()[0] or "{}")
        need(any(steps.values()), f"the attack {kind} did not get going")
        s.record("undisturbed", rule="bystander", what=f"the attack {kind}", t0=t0, steps=steps)
        for node in nodes:
            s.expect("memory", f"{node.name} stays within its limit, with {node.peak_memory // MiB} MiB, under the attack {kind}", node.peak_memory <= GiB, True)
            s.expect("bystander", f"{node.name} runs after the attack {kind}", bool(node.process), True)
            node.peak_memory = 0
        s.mend()
        s.any().http(f"/api/vhosts/{kind}", "DELETE", timeout=60)
        s.rest()


@act("temporary", load=0.1)
def temporary(s):
    """A node is frozen or cut off, and lives on. Its non-durable queue is asked for meanwhile, and its client owns an exclusive one."""
    s.boot(3, 3)
    s.declare(["other"], single=True)
    for fault, seconds in ("pause", 5), ("isolate", 5), ("pause", 14), ("isolate", 13):
        node, plain, own = s.any(), f"plain-{fault}{seconds}", f"own-{fault}{seconds}"
        connection = s.connect(node)
        channel = connection.channel()
        channel.confirm_delivery()
        for queue in plain, own:
            channel.queue_declare(queue, exclusive=queue == own)
            channel.basic_publish("", queue, b"kept")
        time.sleep(3)
        inflict(s, fault, node)
        s.order("ask", group="asking", queue=plain, settle="count", node=s.any(node).name, limit=40)
        time.sleep(seconds)
        s.mend()
        s.order("await", group="asking", limit=40)
        time.sleep(6)

        def length(channel, queue):
            try:
                return channel.queue_declare(queue, passive=True).method.message_count
            except pika.exceptions.ChannelClosedByBroker as e:
                return f"refused with {e.reply_code}"
            except pika.exceptions.AMQPConnectionError:
                return "its connection has ended"

        s.expect("temporary", f"the length of an exclusive queue after a {fault} of {seconds} s", length(channel, own), 1, "its connection has ended")
        with s.connect(s.any()) as other:
            s.expect("temporary", f"the length of a non-durable queue after a {fault} of {seconds} s", length(other.channel(), plain), 1)
        with contextlib.suppress(pika.exceptions.AMQPError):
            connection.close()
        s.rest()


@act("died-later", load=0.2)
def died_later(s):
    """One of a queue's nodes loses power, and another dies while it is down. The first boots on its own disk."""
    s.boot(7, 7)
    s.fill(s.declare(names(40), single=True), 5)
    for _ in range(3):
        first, second = [s.lab.node(n) for n in s.r.sample(s.rest()["queues"][s.r.choice(s.streams)]["voters"], 2)]
        s.kill(first, how="power")
        time.sleep(6)
        s.fill(s.streams, 5)
        time.sleep(2)
        s.kill(second, how="power")
        time.sleep(2)
        s.start(first)
        s.probe("resumes", s.streams, limit=45)
    s.rest()
