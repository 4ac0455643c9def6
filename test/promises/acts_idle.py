"""An act for thousands of queues that are idle most of the time. However a node stores and moves those, nobody may see a difference."""
import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from acts import act, end_drain, inflict
from acts_combined import dying_to
from acts_moves import await_arrivals
from harness import names, need
from judge import DEADLINE
from workloads import ranked, straight

IDLE = 20  # seconds between one round's faults and the next, and at least between a slow client's steps
COUNTS_AGE = 8  # The documents say "a few seconds".
LISTING = "/api/queues?columns=name,messages,messages_ready,messages_unacknowledged,consumers"


class Idlers:
    def __init__(self, s):
        self.s, self.attended, self.batches, self.counted_since = s, [], 0, 0

    def declare(self, *groups):
        """Each group is (queues, arguments, traits)."""
        parts = [(queues[i:i + 50], arguments, traits) for queues, arguments, traits in groups for i in range(0, len(queues), 50)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda part: self.s.declare(part[0], part[1], stream=False, rule="idle-lost", **part[2]), parts))

    def run(self, do, queues, slow=False, **fields):
        """A slow client holds what it is given, and takes one step after each long pause."""
        for queue in queues:
            self.s.order(do, group="load", queue=queue, pause=0.5, rate=slow / self.s.r.uniform(IDLE, 2 * IDLE), size=[20, 300], **fields)

    def populate(self):
        s, single = self.s, {"single": True}
        plain, empty, self.held, ledgers = names(1200, "plain"), names(100, "empty"), names(160, "held"), names(60, "ledger")
        prompt, slow, active, tenanted = names(120, "prompt"), names(120, "slow"), names(60, "active"), names(40, "tenanted")
        lasting, ranks, rejecting = names(60, "lasting"), names(200, "ranked"), names(40, "rejecting")
        ttls = {queue: s.r.randint(IDLE, IDLE + 5) if i % 2 else s.r.randint(30, 110) for i, queue in enumerate(names(120, "timed"))}
        self.declare((plain + empty + self.held + prompt + slow, None, single), (ledgers, None, {"single": True, "ledger": True}),
                     (active, {"x-single-active-consumer": True}, {"active": True}), (tenanted, {"x-expires": 45_000}, single),
                     (lasting, {"x-expires": 3_600_000, "x-message-ttl": 3_600_000}, single), (ranks, {"x-max-priority": 5}, {"single": True, "ranks": [0, 5]}),
                     *[([f"dead-{q}"], None, {"single": True, "source": q}) for q in [*ttls, *rejecting]],
                     *[([q], dying_to(f"dead-{q}"), {"single": True, "sweep": "reject"}) for q in rejecting],
                     *[([q], dying_to(f"dead-{q}") | {"x-message-ttl": ttl * 1000}, {"ttl": ttl, "sweep": "wait"}) for q, ttl in ttls.items()])
        s.streams = plain[:10]  # A probe would wake the others.
        s.fill(plain + self.held + prompt + lasting + tenanted + ledgers + [*ttls], 3, size=200)
        s.fill(slow + active + rejecting, 8, size=200)
        by_rank = [route for queue in ranks for route in ranked(queue, None, 2, 5)]
        s.fill(ranks, 5, size=200, routes=by_rank)
        self.attended = prompt + tenanted + [f"dead-{q}" for q in ttls][:40]
        self.run("consumer", self.attended, prefetch=5)
        self.run("consumer", slow + 2 * active + ranks[:40], slow=True, prefetch=2)
        self.run("consumer", rejecting, slow=True, prefetch=2, settle="reject")
        self.run("ledger", ledgers, slow=True)
        # On average a message comes to each queue every 100 s, or every 40 s if it has a prompt consumer.
        trickles = [("load", straight(*plain, *empty, *self.held, *slow, *active, *lasting, *rejecting), 17), ("load", straight(*prompt, *tenanted), 4),
                    ("load", by_rank, 2), ("timed", straight(*[q for q, ttl in ttls.items() if ttl < 30]), 1)]
        for group, routes, rate in trickles:
            for _ in range(2):
                s.order("publisher", group=group, routes=routes, rate=rate / 2, size=[20, 300], window=64, impatient=True, leave=0.02)

    def add_batch(self):
        """More queues from which a get holds a message, and more that nobody uses, and which must expire."""
        s, batch = self.s, self.batches
        self.batches += 1
        s.order("take", group="load", queues=self.held[batch::4], pause=0.5)
        for seconds in 10, IDLE:
            queues, t0 = names(15, f"expiring{batch}-{seconds}-"), time.time()
            with s.connect(s.any()) as connection:
                channel = connection.channel()
                for queue in queues:
                    channel.queue_declare(queue, durable=True, arguments={"x-expires": seconds * 1000})
            s.fill(queues, 2)
            s.record("expiring", t0=t0, queues=queues, seconds=seconds)

    def list(self, node, at_rest=False):
        """Records the counts, which must have been true at some time since the last listing at rest."""
        t0, since = time.time(), self.counted_since
        code, body = node.http(LISTING, timeout=20 if at_rest else 3)
        need(code == 200 or not at_rest, f"{node.name} answered a listing with {code}")
        if code == 200:
            counts = {q["name"]: [q.get(k) for k in ("messages", "messages_ready", "messages_unacknowledged", "consumers")] for q in json.loads(body)}
            self.s.record("listing", t0=t0, since=since, node=node.name, at_rest=at_rest, counts=counts)

    def watch_listings(self):
        while not self.s.ending:
            for node in self.s.members():
                if node.process and node not in self.s.paused and not self.s.ending:
                    self.list(node)
                    time.sleep(3)
            time.sleep(0.1)

    def idle(self, seconds=IDLE):
        """Ends every fault, leaves the queues alone, and then requires exact counts."""
        s, healed = self.s, time.time()
        s.rest(catch_up=False)
        t0 = time.time()
        time.sleep(max(COUNTS_AGE + 4, healed + seconds - t0))
        s.record("undisturbed", rule="idle-wakes", what="among idle queues", t0=t0)
        s.record("attended", t0=time.time() - COUNTS_AGE, queues=[q for q in self.attended if "source" not in s.queues[q]])
        self.counted_since = time.time() - COUNTS_AGE
        self.list(s.any(), at_rest=True)
        s.rest(since=healed)  # An idle copy can take a minute to apply its last entry, so this wait comes last.

    @contextlib.contextmanager
    def claims(self, leavers, rolled_back=()):
        """Asks for the status without a pause. The first time that it says drained, and converged, every node is at once asked for its copies."""
        s = self.s

        def watch():
            unsaid, end = {"converged", *["drained"] * bool(leavers)}, time.time() + DEADLINE
            while unsaid and time.time() < end and not s.ending:
                for node in s.up():
                    t0, status = time.time(), node.get("/v1/status") or {"nodes": [], "converged": False}
                    drained = {n["name"]: n["live"] for n in status["nodes"] if n["state"] == "drained"}
                    said = unsaid & {status["converged"] and "converged", all(n.name in drained for n in leavers) and "drained"}
                    if said:
                        asked = s.up()
                        with ThreadPoolExecutor(len(asked) + 1) as pool:
                            copies = dict(zip((n.name for n in asked), pool.map(s.replicas, asked)))
                        s.record("claim", t0=t0, at=node.name, said=sorted(said), leavers={n.name: drained.get(n.name) for n in leavers},
                                 rolled_back=[n.name for n in rolled_back], copies=copies)
                        unsaid -= said
                    time.sleep(0.02)
                time.sleep(0.01)

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        yield
        watcher.join()

    @contextlib.contextmanager
    def drain(self, leaver, target, rolled_back=()):
        """Its body runs once copies have begun to arrive at the target. The leaver is taken back afterwards."""
        s = self.s
        s.bodies(leaver)
        before = len(s.must(lambda: s.replicas(target)))
        need(s.insist("drain", leaver.name, "--detach", but=[leaver]) == 0, f"the drain was refused: {s.output[:200]}")
        with self.claims([leaver], rolled_back):
            arrived = await_arrivals(s, target, before + s.r.randint(1, 40)) - before
            s.record("round", change="drain", mover=leaver.name, target=target.name, arrived=arrived)
            s.record("hazard", rule="lost-in-change")
            yield
            end_drain(s, "idle-drain", leaver)
        s.rest(catch_up=False)
        need(s.insist("undrain", leaver.name) == 0, "undrain was refused")
        with self.claims([]):
            pass


@act("idle", load=3)
def idle(s):
    """2,440 queues of every kind hold a few messages each, and a trickle wakes them at random. Three drains meet faults, with idle times between them."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.survey_pause = 5
    nodes, idlers = s.boot(5, 5), Idlers(s)
    idlers.populate()
    idlers.add_batch()
    idlers.idle(IDLE + COUNTS_AGE + 1)
    threading.Thread(target=idlers.watch_listings, daemon=True).start()

    dead, frozen, old, leaver, gateway = s.r.sample(nodes, 5)
    s.snapshot(old)
    idlers.add_batch()
    s.kill(dead)
    with idlers.drain(dead, frozen):
        s.pause(frozen)
        time.sleep(5)
        s.resume(frozen)
    idlers.idle()

    idlers.add_batch()
    s.order("publisher", group="gateway", node=gateway.name, routes=straight(*names(1200, "plain")), rate=100, size=[20, 300], window=64)
    with idlers.drain(leaver, old, rolled_back=[old]):
        s.kill(gateway)
        s.order("stop", group="gateway", limit=0)
        inflict(s, "old", old)
        time.sleep(3)
        s.start(gateway)
    idlers.idle()

    idlers.add_batch()
    s.order("stop", group="timed", limit=15)  # Their TTLs must end before the act does.
    with idlers.drain(*s.r.sample(nodes, 2)):
        inflict(s, "blackout", None)
        s.mend()
    idlers.idle(IDLE + COUNTS_AGE + 1)
