"""Acts for answers that the metadata has given, for non-durable queues, and for drains and elections beside a dead node."""
import time

from acts import act, end_drain, inflict
from acts_settings import DONE, metadata_leader, together
from client import ending
from harness import MiB, names, need, wait_for
from scene import await_ready, play


def policy_new_queue(v, rounds=100):
    """Each queue is declared while the policy that spares it from a TTL is being set."""
    s, chief = v.s, metadata_leader(v.s)
    v.must("PUT", "policies/{}/all", {"pattern": ".*", "apply-to": "queues", "definition": {"message-ttl": 1000}})

    def race(node, prefix):
        channel, queues = v.channel(node), names(rounds, prefix)
        for queue in queues:
            sparing = {"pattern": f"^{queue}$", "priority": 5, "definition": {"max-length": 1000}}
            together(lambda queue=queue, sparing=sparing: v.must("PUT", "policies/{}/" + queue, sparing, chief),
                     lambda queue=queue: (time.sleep(s.r.uniform(0, 0.004)), channel.queue_declare(queue, durable=True)))
            channel.basic_publish("", queue, b"kept", mandatory=True)
        time.sleep(3)
        v.expect(f"of {rounds} queues, those that lost a message to a TTL that was not theirs", [q for q in queues if not channel.basic_get(q)[0]], [])

    together(*[lambda node=node, i=i: race(node, f"raced{i}-") for i, node in enumerate(s.members() * 2)])
    v.must("DELETE", "vhosts/{}")


def policy_alternate(v):
    """A policy gives an exchange its alternate while a node is cut off. The operator loses patience, and asks again."""
    s, chief = v.s, metadata_leader(v.s)
    apart, other = s.r.sample(s.up(chief), 2)
    channel = v.channel(apart)
    channel.exchange_declare("events", "direct", durable=True)
    v.declare("unrouted")
    v.c.queue_bind("unrouted", "amq.fanout")
    time.sleep(1)
    channel.basic_publish("events", "none", b"before")
    s.isolate(apart)
    request = "PUT", "policies/{}/rest", {"pattern": "^events$", "apply-to": "exchanges", "definition": {"alternate-exchange": "amq.fanout"}}, other
    v.ask(*request, timeout=1)
    v.must(*request)
    expect_kept(v, lambda: channel, "events", "unrouted")


def expect_kept(v, connect, exchange, queue):
    """Publishes through a node that is cut off, and heals the cut meanwhile."""
    other, confirmed = v.s.any(), []

    def publish():
        channel = connect()
        for body in names(50):
            channel.basic_publish(exchange, queue, body)
            confirmed.append(body)

    together(lambda: ending(publish), lambda: (time.sleep(2), v.s.heal()))
    v.c = v.channel(other)
    v.expect(f"of {len(confirmed)} messages that were confirmed after the answer, those that {queue} lacks", len(set(confirmed) - set(v.take(queue))), 0)


def vhost_successor(v):
    """A vhost is deleted and made again while the node that declared its non-durable queue is cut off."""
    apart = v.s.any(metadata_leader(v.s))
    channel = v.channel(apart)
    channel.queue_declare("orders")
    channel.basic_publish("", "orders", "before")
    channel.connection.close()
    v.s.isolate(apart)
    v.wipe()
    v.declare("orders")
    expect_kept(v, lambda: v.channel(apart), "", "orders")


def abandoned_delete(v):
    """A delete of the vhost gets no answer from a node that is cut off. The vhost is deleted elsewhere, made again and used."""
    s = v.s
    apart = s.any(metadata_leader(s))
    s.isolate(apart)
    need(v.ask("DELETE", "vhosts/{}", node=apart, timeout=2) not in DONE, "staging: the delete went through")
    v.wipe()
    v.c.exchange_declare("later", "x-delayed-message", durable=True, arguments={"x-delayed-type": "fanout"})
    v.put("", names(20), "later", lambda _: {"x-delay": 20000})
    s.heal()
    time.sleep(8)
    v.expect("the answers for the new vhost and its permission", [v.ask("GET", path) for path in ("vhosts/{}", "permissions/{}/admin")], [200, 200])
    v.make_vhost()
    v.declare("due")
    v.delay_into("due")
    v.expect("the new vhost's messages", v.take("due", count=20), names(20))


@act("answered", load=0.5)
def answered(s):
    s.boot(3, 3)
    for scene in policy_alternate, abandoned_delete, vhost_successor, policy_new_queue:
        play(s, scene)
        await_ready(s)


def non_durable(v):
    s = v.s
    for fault in "pause", "isolate", "empty", "blackout":
        node, queues = s.any(), {f"plain-{fault}": False, f"auto-delete-{fault}": True}
        channel = v.channel(node)
        for queue, auto_delete in queues.items():
            channel.queue_declare(queue, auto_delete=auto_delete)
            for body in names(30):
                channel.basic_publish("", queue, body)
        inflict(s, fault, node)
        time.sleep(15 * (fault in ("pause", "isolate")))
        s.mend()
        time.sleep(5)
        await_ready(s)
        v.c = v.channel()
        for queue in queues:
            v.expect(f"the messages of {queue}", v.take(queue), names(30))


def non_durable_serves(v):
    """A requester's node dies. Its responder is elsewhere."""
    s = v.s
    for fault in "kill", "power":
        node = s.any()
        requester, responder = v.channel(node), v.channel(s.any(node))
        queues = {f"replies-{fault}": False, f"subscribed-{fault}": True}
        for queue, auto_delete in queues.items():
            requester.queue_declare(queue, auto_delete=auto_delete)
            requester.basic_consume(queue, print)
        inflict(s, fault, node)
        t0 = time.time()
        codes = [ending(lambda responder=responder, queue=queue: responder.basic_publish("", queue, "reply", mandatory=True)) for queue in queues]
        v.expect(f"the refusals of two replies after a {fault}, and whether they took under 20 s", [codes, time.time() - t0 < 20], [[None, None], True])
        await_ready(s)


@act("non-durable", load=0.1)
def non_durable_queues(s):
    """Non-durable queues hold confirmed messages while the node that declared them fails."""
    s.boot(3, 3)
    play(s, non_durable)
    play(s, non_durable_serves)


@act("replacement", load=0.1)
def replacement(s):
    """On three nodes a queue asks for five copies. A machine dies, and one with another name replaces it."""
    dead = s.r.choice(s.boot(3, 3))
    s.fill(s.declare(["greedy"], {"x-quorum-initial-group-size": 5}, single=True), 50)
    s.retire(dead)
    s.start(new := s.make(int(dead.rack[1:])))
    need(wait_for(lambda: new.http("/readyz", login=False)[0] == 200, 60), "the new node did not join")
    need(wait_for(lambda: any(n["name"] == dead.name and not n["live"] for n in s.must(s.status)["nodes"]), 30), "the node was not called down")
    codes = [s.cli("drain", dead.name, "--timeout", "90s"), s.cli("remove", dead.name)]
    s.expect("replace-dead", "the exit codes of the dead machine's drain and removal", codes, [0, 0])


@act("zone-votes", load=0.2)
def zone_votes(s):
    """Zones have 3, 2 and 2 nodes. With 3, 1 and 1 the first would have three of the metadata's five votes."""
    s.lab.zones = 3
    nodes = s.boot(7, 7, tmpfs=500 * MiB)
    s.fill(s.declare(names(6), single=True), 20)
    s.rest()
    need(s.insist("maintenance", "on", "--zone", "z3") == 0, "maintenance was refused")
    for queue in names(12, "new"):
        need(nodes[0].http(f"/api/queues/%2F/{queue}", "PUT", {"durable": True}, timeout=40)[0] in DONE, "a declare was refused")
    gathered = [q for q, where in s.must(s.placement).items() if len({s.lab.node(n).zone for n in where["desired"]}) < 3]
    s.expect("maintenance-zones", "the queues with two copies in one zone, while another is in maintenance", gathered, [])
    need(s.insist("maintenance", "off", "--zone", "z3") == 0, "the end of maintenance was refused")
    s.rest()
    second, third = (s.r.choice([n for n in nodes if n.zone == zone]) for zone in ("z2", "z3"))
    code = s.cli("drain", second.name, third.name, "--timeout", "60s", at=nodes[0])
    s.expect("drain-votes", "the exit code of a drain that gives one zone the metadata's majority", code, 3)
    end_drain(s, "drain-votes", second)


@act("stale-frames", load=0.3)
def stale_frames(s):
    """Beside a dead node, another is frozen. When it thaws it reads what waited in its sockets, and for a second nothing newer."""
    s.lab.env["DROVER_REPAIR_AFTER"] = "10m"
    s.boot(5, 5, tmpfs=500 * MiB)
    s.fill(s.declare(names(100), single=True), 1)
    s.rest()
    gateway = metadata_leader(s)
    dead, frozen = s.r.sample(s.up(gateway), 2)
    s.kill(dead)
    time.sleep(3)
    for _ in range(3):
        s.pause(frozen)
        time.sleep(25)
        s.impair([frozen], "drop")
        s.resume(frozen)
        time.sleep(1)
        s.heal()
        if s.probe("thaw-elects", s.streams, limit=45, node=gateway):
            break
    s.rest()
