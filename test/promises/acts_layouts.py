"""Acts about where copies are: cells, zones, a node with a bad link, and placement groups."""
import time

from acts import act, begin_drain, end_drain, in_mid_move, inflict, workload
from acts_combined import FIVE
from acts_settings import metadata_leader
from harness import names, need, wait_for
from workloads import straight


def flow(s, queues, rate, **fields):
    """Gives each queue a publisher and a consumer."""
    for queue in queues:
        s.order("publisher", group="load", routes=straight(queue), rate=rate, size=[20, 3000], window=32, **fields)
        s.order("consumer", group="load", queue=queue, prefetch=20, requeue=0.02, **fields)


def await_cells(s, node, count):
    def runs_them():
        return any(n["name"] == node.name and n["cells"] >= count for n in (s.status() or {"nodes": []})["nodes"])

    need(wait_for(runs_them, 60), f"staging: {node.name} does not run {count} cells")


def leave_alone(s, node):
    """Freezes every other machine, while a client of this one publishes to every queue."""
    s.order("publisher", group="alone", node=node.name, routes=straight(*s.streams), rate=100, size=[20, 20], window=2000)
    time.sleep(1)
    for other in s.up(node):
        s.pause(other)
    t0 = time.time()
    time.sleep(5)
    s.record("alone", t0=t0, node=node.name)
    s.mend()
    s.order("stop", group="alone", limit=15)


@act("cells", load=0.7)
def cells(s):
    """Three machines share one rack, so that only the rule for cells keeps copies apart. Some queues ask for five copies.

    Each in turn changes its number of cells. While copies move between those, it is left alone, and then loses its power or its disk."""
    s.lab.env.update(DROVER_CELLS="3", DROVER_REPAIR_AFTER="20s")
    nodes = s.boot(3, 1)
    queues = s.declare(names(18), single=True, rule="cells-lost") + s.declare(names(6, "five"), FIVE, single=True, copies=5, rule="cells-lost")
    s.fill(queues, 60, size=10000)
    flow(s, queues[::3], 15)
    for node in nodes:
        await_cells(s, node, 3)
    s.rest()
    leave_alone(s, s.any())
    faults = s.r.sample(["power", "empty", "old", "blackout"], 4)
    for node, count, fault in zip([*nodes, nodes[0]], [4, 2, 1, 2], faults, strict=True):
        s.snapshot(node)
        s.throttle("1MiB/s")
        s.kill(node)
        s.lab.env["DROVER_CELLS"] = str(count)
        s.start(node)
        await_cells(s, node, count)
        _, target = in_mid_move(s)
        s.record("round", change=f"{count} cells", mover=node.name, fault=fault, victim=node.name, moving=bool(target))
        leave_alone(s, node)
        inflict(s, fault, node)
        s.rest()


@act("zone", load=0.8)
def zone(s):
    """One zone of three loses power and stays away. Other machines then reboot or lose power, one at a time."""
    s.lab.zones = 3
    nodes = s.boot(6, 6)
    placement = workload(s)["queues"]
    narrow = [q for q in s.streams if len({s.lab.node(n).zone for n in placement[q]["voters"]}) < 3]
    s.expect("zones-apart", "the queues that lack a copy in some zone", narrow, [])
    lost = s.r.choice([metadata_leader(s), s.any()]).zone
    s.record("hazard", rule="zone-lost")
    s.kill(*[n for n in nodes if n.zone == lost], how="power")
    t0 = time.time()
    s.probe("zone-serves", s.streams, limit=10, node=s.any())
    time.sleep(max(0, t0 + 10 - time.time()))
    for i, fault in enumerate(s.r.sample(["reboot", "power", "power"], 3)):
        node = s.any() if i else metadata_leader(s)
        inflict(s, fault, node)
        time.sleep(3)
        s.start(node)
        s.probe("zone-reboot", s.streams, limit=45, node=s.any(node))
        status, _ = s.any(node).http(f"/api/queues/%2F/after{i}", "PUT", {"durable": True}, timeout=45)
        s.expect("zone-reboot", f"the status of a declare after the {fault} of {node.name}, without {lost}", status, 201)
    s.rest()


@act("lossy", load=0.5)
def lossy(s):
    """A node loses a tenth of the packets that it is sent, and then a fifth each way. All queues are busy, and their clients are elsewhere."""
    s.boot(5, 5)
    queues = s.declare(names(15), single=True, rule="lossy-lost")
    before, node = s.rest()["queues"], metadata_leader(s)
    need(any(q["leader"] == node.name for q in before.values()), "staging: the node leads no queue")
    gateway = s.any(node)
    flow(s, queues, 40, node=gateway.name)
    time.sleep(5)

    def is_reported():
        return any(w["code"] == "links_slow" and node.name in str(w) for w in s.must(lambda: s.status(gateway))["warnings"])

    def leads_nothing():
        leaders = [q["leader"] for q in s.must(lambda: s.placement(gateway)).values()] + [(s.status(gateway) or {}).get("metadata_leader")]
        return all(leaders) and node.name not in leaders

    t0 = time.time()
    s.impair([node], "numgen random mod 100 < 10 drop")  # That need not cause the waits of 150 ms by which a link counts as slow.
    time.sleep(15)
    s.impair([node], "numgen random mod 100 < 20 drop", both=True)
    end = time.time() + 30
    s.expect("lossy-reported", f"links_slow names {node.name} within 20 s", wait_for(is_reported, 20), True)
    s.expect("lossy-leaders", f"{node.name} leads nothing within 30 s", wait_for(leads_nothing, end - time.time()), True)
    time.sleep(10)
    during = s.must(lambda: s.placement(gateway))
    s.expect("lossy-leaders", "the queues whose voters have changed", [q for q in queues if set(during[q]["voters"]) != set(before[q]["voters"])], [])
    s.record("undisturbed", rule="lossy-served", t0=t0, what=f"{node.name} lost packets")
    s.heal()
    s.expect("lossy-reported", "the warning ends within 150 s of the heal", wait_for(lambda: not is_reported(), 150), True)
    s.rest()


@act("groups", load=1.2)
def groups(s):
    """Drains of so many queues that they share placements in fours. Queues come and go meanwhile, and each drain meets a fault."""
    s.boot(5, 5)
    queues = s.declare(names(1100), single=True, rule="groups-lost")
    s.fill(queues, 3, size=5000)
    flow(s, queues[:8], 30)
    s.order("publisher", group="load", routes=straight(*queues), rate=150, size=[20, 3000], window=256, impatient=True)
    s.churn.append(("lifecycle", {"queue": "life", "rate": 4}))
    s.rest()
    for fault in s.r.sample(["kill", "power", "blackout"], 3):
        mover = s.any()
        s.throttle("1MiB/s")
        need(begin_drain(s, mover), f"the drain was refused: {s.output[:200]}")
        _, target = in_mid_move(s, but=[mover])
        victim = metadata_leader(s) if fault == "kill" else target or mover
        s.record("round", change="drain", mover=mover.name, fault=fault, victim=victim.name, moving=bool(target))
        inflict(s, fault, victim)
        time.sleep(3)
        s.mend()
        s.throttle("off")
        end_drain(s, "groups-drain", mover)
        s.rest()
        need(s.insist("undrain", mover.name) == 0, "undrain was refused")
        s.expect("share", f"{mover.name} has copies after undrain", wait_for(lambda node=mover: bool(s.replicas(node)), 60), True)
        s.rest()
