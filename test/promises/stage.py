"""One cluster, its faults, and the record of all that is done to it and seen of it. Runs inside an act's namespaces."""
import collections
import fcntl
import itertools
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pika

from harness import PASSWORD, MiB, Node, need, shell, wait_for
from judge import DEADLINE, unrest

warnings.simplefilter("ignore", DeprecationWarning)
MAGIC = "WITNESS:"  # with which every body starts
COUNTED = {"x-delivery-limit": 10**9}  # for queues whose attempts are judged: an untyped one shows them only if it has a limit


class Unsettled(Exception):
    """The cluster did not come to rest. The record says how, and the act can go no further."""


class Stage:
    def __init__(self, lab, witness, folder, seed):
        self.lab, self.r = lab, random.Random(f"{folder.name}/{seed}")
        self.file, self.lock = open(folder / "cluster.jsonl", "w", buffering=1), threading.Lock()
        self.witness = subprocess.Popen([witness, f"-password={PASSWORD}", f"-record={folder / 'clients.jsonl'}", f"-seed={seed}"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.queues, self.streams, self.disks = {}, [], {}
        self.others, self.churn, self.delaying, self.tools = {}, [], [], Path(witness).parent
        self.paused, self.severed, self.retired, self.removed, self.held_bodies = set(), set(), set(), set(), set()
        self.given_up = {}  # node: the queues whose copies there the operator gave up
        self.doubled = {}  # node: the queues of which it last listed several copies
        self.amqp10 = 0  # the share of connections that speak AMQP 1.0, among the applications that can
        self.survey_pause = 1  # seconds between two looks at every queue's members
        self.throttled = self.ending = self.over = False
        # A connection keeps its owner's mark, so a cut also stops what the kernel sends for a socket that was closed.
        self.nft("table ip owners { chain out { type filter hook output priority -1; }; }")
        threading.Thread(target=self.watch_machine, daemon=True).start()

    def record(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps({"e": kind, "t": time.time(), **fields}, separators=(",", ":")) + "\n")

    def expect(self, rule, what, got, *wanted):
        """Records an observation beside the answers that keep the promise."""
        self.record("expect", rule=rule, what=what, got=got, wanted=wanted)

    def nft(self, text):
        shell("nft", "-f", "-", stdin=text + "\n")

    # Nodes

    def boot(self, count, racks, **disks):
        """The disks are ext4=SIZE, which lose unsynced writes in a power cut, or tmpfs=SIZE."""
        self.disks = disks or {"ext4": 1000 * MiB}
        for i in range(count):
            self.make(i % racks + 1)
        nodes, lab = self.lab.nodes, self.lab
        after = lab.env.get("DROVER_REPAIR_AFTER", "60s")
        self.record("boot", repair_after=int(after[:-1]) * {"s": 1, "m": 60}[after[-1]])
        self.found()
        for watch in self.watch_status, self.watch_members:
            threading.Thread(target=watch, daemon=True).start()
        return list(nodes)

    def found(self):
        """Starts the nodes, and makes a new cluster of them."""
        nodes, lab = self.members(), self.lab
        self.start(*nodes)
        need(wait_for(lambda: all(n.http("/healthz", login=False)[0] for n in nodes), 60), "the nodes did not start")
        need(lab.run("init", "--at", nodes[0].peer, "--secret-file", lab.secret, "--user", "admin", "--password-file", lab.password) == 0, "init failed")
        lab.settle()

    def make(self, rack):
        node = Node(self.lab, len(self.lab.nodes) + 1, rack)
        node.mount_tmpfs(self.disks["tmpfs"]) if "tmpfs" in self.disks else node.mount_ext4(self.disks["ext4"])
        self.nft(f"add rule ip owners out meta skgid {node.gid} tcp dport 7672 ct state new ct mark set {node.gid}")
        self.lab.nodes.append(node)
        self.announce()
        return node

    def announce(self):
        self.lab.nodes = sorted(self.lab.nodes, key=self.retired.__contains__)  # Each node is told to join the first six.
        self.order("nodes", nodes={n.name: n.ip for n in self.members()}, others=self.others)

    def members(self):
        return [n for n in self.lab.nodes if n not in self.retired]

    def up(self, *but):
        """The nodes that run, are not frozen or cut from any other, and have not been removed."""
        return [n for n in self.members() if n.process and n not in {*but, *self.paused, *self.severed, *self.removed}]

    def any(self, *but):
        return self.r.choice(self.up(*but) or [n for n in self.members() if n.process and n not in self.paused | self.removed] or self.members())

    def start(self, *nodes):
        for node in nodes:
            self.record("back", node=node.name)
            node.start()

    def kill(self, *nodes, how="kill"):
        """how: kill, term, reboot (an orderly one) or power."""
        orderly = how in ("term", "reboot")
        processes = [node.process for node in nodes]
        for node, process in zip(nodes, processes):
            node.process = None
            process.send_signal(signal.SIGTERM if orderly else signal.SIGKILL)
            if node in self.paused:
                self.paused.discard(node)
                if orderly:
                    self.record("back", node=node.name)
                    process.send_signal(signal.SIGCONT)
        for node, process in zip(nodes, processes):
            try:
                process.wait(90)
                stopped = True
            except subprocess.TimeoutExpired:
                process.kill()
                stopped = not process.wait()
            if orderly:
                self.expect("exit", f"{node.name} stopped within 90 s of SIGTERM", stopped, True)
            self.record("away", node=node.name, how=how)
        if how in ("reboot", "power"):
            for node in nodes:
                node.forget()
        if how == "power" and "ext4" in self.disks:
            for node in nodes:
                self.lose_unsynced(node)
            if set(self.members()) == set(nodes):
                self.record("hazard", rule="power-loss")

    def lose_unsynced(self, node):
        """Stops the file system without flushing anything, and mounts it again."""
        disk = os.open(node.disk, os.O_RDONLY)
        need(os.major(os.fstat(disk).st_dev) == 7 and os.path.ismount(node.disk), "not a loop device of this node's own")
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
        os.close(disk)
        need(wait_for(lambda: subprocess.run(["umount", node.disk], capture_output=True).returncode == 0, 20), "umount failed")
        shell("mount", "-o", "loop,discard", node.disk / "image", node.disk)

    def retire(self, node, keep_disk=False):
        """Switches it off for good, or until an act brings it back on the disk that it has kept."""
        if node.process:
            self.kill(node)
        self.retired.add(node)
        self.announce()
        for _ in range(0 if keep_disk else 2):
            subprocess.run(["umount", node.disk], capture_output=True)

    def pause(self, node):
        self.paused.add(node)
        node.process.send_signal(signal.SIGSTOP)
        tasks = Path(f"/proc/{node.process.pid}/task")
        while not all(t.read_text().rpartition(") ")[2][0] in "TZ" for t in tasks.glob("*/stat")):
            time.sleep(0.002)
        self.record("away", node=node.name, how="pause")

    def resume(self, *nodes):
        for node in nodes:
            self.record("back", node=node.name)
            node.process.send_signal(signal.SIGCONT)
            self.paused.discard(node)

    def cut(self, links, both=True):
        """Drops the connections that a dials to b, for each (a, b); and those of b to a, if both."""
        self.heal()
        links = [*links, *[link[::-1] for link in links] * both]
        rules = "".join(f"ct mark {a.gid} ip daddr {b.ip} tcp dport 7672 drop; ct mark {a.gid} ip saddr {b.ip} tcp sport 7672 drop; " for a, b in links)
        self.nft("table ip cut { chain out { type filter hook output priority 0; " + rules + "}; }")
        self.severed = {a for a, _ in links if sum(a is x for x, _ in links) >= len(self.members()) / 2} or {None}
        self.record("cut", links=[[a.name, b.name] for a, b in links])

    def isolate(self, *side, both=True):
        self.cut([(a, b) for a in side for b in self.members() if b not in side], both)
        self.severed = set(side)

    def impair(self, nodes, rule, both=False):
        """Applies a rule of nftables to the packets that other nodes send to these; and to those that these send, if both.

        It acts on arrival. TCP is told of a packet that is dropped on its way out, and sends it again at once."""
        self.heal()
        rules = "".join(f"ip daddr {n.ip} tcp dport 7672 {rule}; ct mark {n.gid} tcp sport 7672 {rule}; " for n in nodes)
        rules += both * "".join(f"ip saddr {n.ip} tcp sport 7672 {rule}; ct mark {n.gid} tcp dport 7672 {rule}; " for n in nodes)
        self.nft("table ip cut { chain arrivals { type filter hook input priority 0; " + rules + "}; }")
        self.severed = {None}
        self.record("cut", links=[], nodes=[n.name for n in nodes], rule=rule)

    def heal(self):
        if self.severed:
            self.record("heal")
            self.nft("delete table ip cut")
            self.severed = set()

    # Disks. The node is stopped, except for a snapshot.

    def snapshot(self, node):
        shutil.rmtree(node.disk / "snapshot", ignore_errors=True)
        need(wait_for(node.data.exists, 10), f"{node.name} has made no data directory")  # It may have only just started.
        self.pause(node)
        shell("cp", "-a", "--sparse=always", node.data, node.disk / "snapshot")
        self.resume(node)
        shell("sync", "-f", node.disk)

    def restore(self, node):
        node.restore()
        shell("sync", "-f", node.disk)
        self.record("hazard", rule="old-disk", node=node.name)

    def wipe(self, node):
        shutil.rmtree(node.data)
        shell("sync", "-f", node.disk)
        self.record("hazard", rule="empty-disk", node=node.name)

    def bodies(self, node):
        """The files in which some message's body lies."""
        found = subprocess.run(["grep", "-rlaF", MAGIC, "."], cwd=node.data, capture_output=True, text=True).stdout.split() if node.data.exists() else []
        if found:
            self.held_bodies.add(node.name)
        return found

    def flip(self, node, message):
        """Flips a bit of this message's body, wherever it lies on this disk. Returns in how many places."""
        mark, flipped = f"{MAGIC}{message}:".encode(), 0
        for file in [f for f in node.data.rglob("*") if f.is_file()]:
            try:
                with open(file, "r+b") as f:
                    content, at = f.read(), -1
                    while (at := content.find(mark, at + 1)) >= 0:
                        os.pwrite(f.fileno(), bytes([content[at + len(mark) - 1] ^ 1]), at + len(mark) - 1)
                        flipped += 1
            except FileNotFoundError:
                pass
        self.record("flip", node=node.name, id=message, places=flipped)
        return flipped

    # The operator

    def cli(self, *words, at=None, timeout=DEADLINE + 30):
        at, t0 = at or self.any(), time.time()
        try:
            done = subprocess.run([self.lab.drover, *words, "--url", at.url()],
                                  capture_output=True, text=True, env=self.lab.env, timeout=timeout)
            code, self.output = done.returncode, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            code, self.output = None, ""
        self.record("cli", t0=t0, words=words, at=at.name, code=code, text=self.output[-1500:])
        need(code != 2, f"this binary does not know `drover {' '.join(words)}`")
        return code

    def begin(self, *words, at=None):
        """Starts a command in the background. `end` waits for it."""
        at = at or self.any()
        with open(self.lab.work / "commands.log", "a") as log:
            process = subprocess.Popen([self.lab.drover, *words, "--url", at.url()], stdout=log, stderr=log, env=self.lab.env)
        process.account = {"t0": time.time(), "words": words, "at": at.name}
        return process

    def end(self, process, timeout=DEADLINE):
        try:
            code = process.wait(timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            code = None
        self.record("cli", code=code, text="", **process.account)
        return code

    def insist(self, *words, but=()):
        """Repeats a command that found no cluster to talk to."""
        for _ in range(8):
            if (code := self.cli(*words, at=self.any(*but), timeout=40)) not in (1, None):
                break
            time.sleep(1)
        return code

    def throttle(self, rate):
        self.throttled = rate != "off"
        return self.insist("moves", "limit", rate)

    def status(self, node=None):
        node, t0 = node or random.choice(self.up() or self.members()), time.time()
        code, body = node.http("/v1/status", timeout=3)
        if code == 200:
            s = json.loads(body)
            self.record("status", t0=t0, at=node.name, converged=s["converged"], health=s["health"], warnings=[w["code"] for w in s["warnings"]],
                        nodes={n["name"]: [n["state"], n["live"], n["copies"]] for n in s["nodes"]},
                        moves=s["moves"]["pending"] + s["moves"]["running"], blocked=len(s["blocked"]))
            return s

    def placement(self, node=None):
        code, body = (node or random.choice(self.up() or self.members())).http("/v1/queues", timeout=3)
        if code == 200:
            queues = {q["name"]: {k: q[k] for k in ("leader", "desired", "voters", "learners")} for q in json.loads(body)["queues"]}
            self.record("placement", queues=queues)
            return queues

    def must(self, ask):
        for _ in range(60):
            if (answer := ask()) is not None:
                return answer
            time.sleep(0.5)
        need(False, f"no node answered {ask.__name__}")

    def replicas(self, node, timeout=3):
        code, body = node.http("/v1/replicas", timeout=timeout)
        if code == 200:
            listed = sorted(json.loads(body)["replicas"], key=lambda r: r["role"] == "leader")  # Of two cells' copies, the leader's counts.
            copies = {r["queue"]: [r["role"], r["voters"], r["applied"]] for r in listed}
            self.doubled[node.name] = [q for (_, q), count in collections.Counter((r.get("vhost"), r["queue"]) for r in listed).items() if count > 1]
            self.record("replicas", node=node.name, copies=copies)
            return copies

    def watch_machine(self):
        """Records when the check itself stood still, as it does while its virtual machine is suspended."""
        while True:
            t0 = time.time()
            time.sleep(0.25)
            if time.time() > t0 + 5:
                self.record("standstill", t0=t0)

    def watch_status(self):
        while not self.over:
            for node in self.lab.nodes:
                if (process := node.process) and process.poll() is not None and node.process is process:
                    node.process = None
                    self.record("away", node=node.name, how="exit")
                    self.record("exit", node=node.name, code=process.returncode, removed=node in self.removed)
            self.status(random.choice([n for n in self.members() if n.process and n not in self.paused] or self.members()))
            time.sleep(0.3)

    def watch_members(self):
        while not self.over:
            self.placement()
            for node in self.members():
                if node.process and node not in self.paused:
                    self.replicas(node, timeout=1)
            time.sleep(self.survey_pause)

    def survey(self):
        """The metadata's view, each running node's own, and what is on the disks of those that have left."""
        status, queues = self.status(), self.placement()
        states = {n["name"]: n["state"] for n in status["nodes"]} if status else {}
        running = [n for n in self.members() if n.process]
        left = [n for n in running if states.get(n.name) == "drained" or n in self.removed]
        return {"converged": bool(status and status["converged"]), "queues": queues, "states": states,
                "racks": {n.name: n.rack for n in running}, "wanted": {q: o["copies"] for q, o in self.queues.items() if "copies" in o},
                "replicas": {n.name: self.replicas(n) for n in running}, "bodies": {n.name: self.bodies(n) for n in left},
                "doubled": {n.name: self.doubled.get(n.name, []) for n in running},
                "aside": {n.name: self.set_aside(n, status) for n in left if status}, "held": sorted(self.held_bodies)}

    def set_aside(self, node, status):
        """The queues in each of its set-aside folders, what status says of those folders, and the queues whose copies on it were given up."""
        def queues(folder):
            listing = subprocess.run([self.lab.drover, "inspect", folder, "--json"], capture_output=True, text=True, env=self.lab.env).stdout
            return [r["queue"] for r in json.loads(listing or "{}").get("replicas", [])]

        reports = [n for n in status["nodes"] + status.get("former_nodes", []) if n["name"] == node.name]
        return {"folders": {f.name: queues(f) for f in node.data.glob("set-aside-*")}, "given_up": self.given_up.get(node.name, []),
                "listed": [a["name"] for n in reports for a in n.get("set_aside") or []], "total": sum(n.get("set_aside_total", 0) for n in reports)}

    def mend(self, but=()):
        self.heal()
        self.resume(*list(self.paused))
        self.start(*[n for n in self.members() if not n.process and n not in but])

    def rest(self, but=(), since=None, catch_up=True):
        """Ends every fault, and waits for all that is promised after a heal. Without catch_up it does not look at how far the copies are."""
        self.mend(but)
        self.order("stop", group="churn", limit=0)
        if self.throttled:
            self.throttle("off")
        since, goal = since or time.time(), {}
        while True:
            survey = self.survey()
            for copies in filter(None, survey["replicas"].values()):
                goal.update({q: c[2] for q, c in copies.items() if c[0] == "leader" and q in self.queues and q not in goal and catch_up})
            restless = any(unrest(survey, goal).values())
            if not restless or time.time() > since + DEADLINE:
                break
            time.sleep(1)
        self.record("rest", since=since, survey=survey, goal=goal)
        silent = self.probe("resumes", self.streams, limit=max(20, since + DEADLINE - time.time()))
        if restless or silent:
            self.cli("status", timeout=20)
            raise Unsettled
        for do, fields in self.churn:
            self.order(do, group="churn", **fields)
        return survey

    # Applications

    def order(self, do, limit=3600, **fields):
        if do in ("publisher", "publish", "consumer", "worker", "probe") and not fields.get("tx"):
            fields["amqp10"] = self.amqp10
        self.witness.stdin.write(json.dumps({"do": do, "limit": limit, **fields}) + "\n")
        self.witness.stdin.flush()
        answer = self.witness.stdout.readline()
        need(answer, "the witness has exited")
        return json.loads(answer)

    def connect(self, node, user="admin", password=PASSWORD, vhost="/"):
        return pika.BlockingConnection(pika.ConnectionParameters(node.ip, 5672, vhost, pika.PlainCredentials(user, password), heartbeat=0, stack_timeout=25))

    def declare(self, queues, arguments=None, stream=True, **traits):
        """The traits tell the judge how the queue is used. Anybody may publish to a stream."""
        if traits.get("faithful"):
            arguments = COUNTED | (arguments or {})
        with self.connect(self.any()) as connection:
            channel = connection.channel()
            for queue in queues:
                channel.queue_declare(queue, durable=True, arguments=arguments)
                self.queues[queue] = traits
                self.record("queue", q=queue, **traits)
        self.streams += queues * stream
        return queues

    def fill(self, queues, count, size=100, node=None, **fields):
        confirmed = self.order("publish", queues=queues, count=count, size=[size, size], window=64, node=(node or self.any()).name, limit=120, **fields)
        need(confirmed == count * len(queues), f"staging: {confirmed} of {count * len(queues)} publishes were confirmed")

    def probe(self, rule, queues, limit, node=None):
        """Each queue must confirm a publish within the limit. Returns those that do not."""
        t0 = time.time()
        silent = self.order("probe", queues=queues, limit=limit, node=node.name if node else "", impatient=True)
        self.record("probe", rule=rule, t0=t0, queues=queues, silent=silent, node=node and node.name)
        return silent

    def await_due(self, exchange, limit):
        self.await_empty(f"amq.delayed.{exchange}", limit)

    def await_empty(self, queue, limit):
        """Waits until a queue has neither messages nor dead letters. Counts may be 5 s old, so it must say so for longer."""
        end, since = time.time() + limit, time.time()
        while time.time() < end:
            counts = self.any().get(f"/api/queues/%2F/{queue}") or {}
            if counts.get("messages") != 0 or counts.get("messages_dlx"):
                since = time.time()
            if time.time() > since + 6:
                return self.record("swept", q=queue)
            time.sleep(0.5)

    def finish(self, limit):
        """Stops the applications, and consumes all that is left."""
        self.mend()
        self.ending = True
        self.record("stopping")
        for group in "churn", "load":
            self.order("stop", group=group, limit=15)
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(lambda exchange: self.await_due(exchange, limit + 60), self.delaying))
        for queue, traits in self.queues.items():
            if "fed_by" in traits:  # Its letters wait at their source while it is full.
                self.order("consumer", group="last", queue=queue, prefetch=200)
                self.await_empty(traits["fed_by"], limit)
        self.order("stop", group="last", limit=15)
        self.queues.update({q: {} for q in self.order("adopted")})
        for patience in limit, 20:  # twice, for what was on its way
            for settle, node in itertools.product(["wait", "reject", "ack"], ["", *self.others]):
                queues = [q for q, traits in self.queues.items() if (traits.get("sweep", "ack"), traits.get("at", "")) == (settle, node)]
                self.order("sweep", group="sweep", queues=queues, node=node, settle=settle, limit=patience)
            self.order("await", group="sweep", limit=patience + 5)
            time.sleep(3)
        self.over = True
        self.record("finished")
