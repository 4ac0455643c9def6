"""Acts for a machine that hangs or slows down, and goes on answering."""
import contextlib
import re
import subprocess
import threading
import time
from collections.abc import Iterator

from acts import act, begin_drain, end_drain, in_mid_move
from acts_operations import steady
from harness import Node, names, need, wait_for
from stage import Stage

SYNCS, READS = "fsync,fdatasync", "pread64,preadv,preadv2"
FOR_EVER = "delay_enter=600000000"
# Each is the calls that strace changes, and how. It counts the calls of each thread, so the stalls come unevenly.
TRACED = {
    "hung disk": (SYNCS, FOR_EVER),
    "failing disk": (SYNCS, "error=EIO"),
    "slow syncs": (SYNCS, "delay_exit=1200000"),
    "stalls": (SYNCS, "delay_exit=1500000:when=20+60"),
    "hung reads": (READS, FOR_EVER),
    "hung system disk": ("openat", FOR_EVER),
}
FAULTS = [*TRACED, "stutter"]


@contextlib.contextmanager
def traced(s: Stage, node: Node, fault: str) -> Iterator[None]:
    calls, how = TRACED[fault]
    anchors = [f for f in (s.lab.work / "anchors" / node.ip).rglob("*") if f.is_file()]
    only = [word for f in anchors for word in ("-P", f)] if fault == "hung system disk" else []
    need(only or fault != "hung system disk", f"staging: {node.name} has no anchor")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.process.pid), *only,
                               "-e", f"trace={calls}", "-e", f"inject={calls}:{how}"])
    try:
        time.sleep(0.5)
        need(tracer.poll() is None, "strace has exited")
        yield
    finally:
        tracer.terminate()
        tracer.wait()


@contextlib.contextmanager
def stuttering(s: Stage, node: Node) -> Iterator[None]:
    over, length = threading.Event(), s.r.uniform(0.3, 0.7)

    def stutter() -> None:
        while not over.wait(0.3):
            s.pause(node)
            time.sleep(length)
            s.resume(node)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def half_dead(s: Stage, node: Node, fault: str) -> Iterator[None]:
    """The record has it as a cut of no link, and no command goes through that node."""
    s.impair([], "")
    s.severed = {node}
    s.record("half-dead", node=node.name, fault=fault)
    with stuttering(s, node) if fault == "stutter" else traced(s, node, fault):
        yield
    s.heal()


def with_anchors(s: Stage, nodes: list[Node], fault: str) -> list[Node]:
    """Only a node that has voted in the metadata writes to its system disk."""
    return [n for n in nodes if fault != "hung system disk" or any(f.is_file() for f in (s.lab.work / "anchors" / n.ip).rglob("*"))]


def is_named(s: Stage, node: Node) -> bool:
    warnings = (s.status() or {"warnings": []})["warnings"]
    return any(w["severity"] != "ok" and (node.name in w.get("nodes", []) or re.search(rf"\b{node.name}\b", w["message"])) for w in warnings)


@act("half-dead", load=0.7)
def alone(s: Stage) -> None:
    """One node after another has one of seven faults, and leads a backlog that is being read. The other nodes' clients are served."""
    s.boot(5, 5)
    deep = s.declare(names(10, "deep"), single=True)
    s.fill(deep, 400, size=20000)
    steady(s)
    for fault in s.r.sample(FAULTS, len(FAULTS)):
        queues = s.must(s.placement)
        leaders = with_anchors(s, [s.lab.node(queues[q]["leader"]) for q in deep if queues[q]["leader"]], fault)
        sick = s.r.choice(leaders)
        with half_dead(s, sick, fault):
            for queue in deep:
                got = s.order("consume", queue=queue, node=s.any(sick).name, count=50, prefetch=10, limit=60)
                s.expect("half-dead-served", f"deliveries from {queue} in a minute of {fault} on {sick.name}", got, 50)
            s.probe("half-dead-served", s.streams, limit=20, node=s.any(sick))
            if fault not in ("hung system disk", "hung reads"):  # Those show only if the node has had to use them.
                s.expect("half-dead-named", f"status names {sick.name} within 30 s of {fault}", wait_for(lambda sick=sick: is_named(s, sick), 30), True)
        s.rest()


@act("half-dead-target", load=0.8, role="target")
@act("half-dead-bystander", load=0.8, role="bystander")
@act("half-dead-leaver", load=0.8, role="leaver")
def in_a_drain(s: Stage, role: str) -> None:
    """Each of those faults strikes in the middle of a drain, which must end while the fault lasts."""
    s.boot(6, 6)
    s.fill(s.declare(names(10, "deep"), single=True), 150, size=20000)
    steady(s)
    for fault in s.r.sample(FAULTS, len(FAULTS)):
        leaver = s.r.choice(with_anchors(s, [n for n in s.members() if s.replicas(n)], fault))
        s.throttle("1MiB/s")
        need(begin_drain(s, leaver), f"the drain was refused: {s.output[:200]}")
        queues, target = in_mid_move(s, but=[leaver])
        staying = {n for q in queues.values() if leaver.name in q["voters"] for n in q["voters"]} - {leaver.name}
        choices = {"target": [target] if target else [], "bystander": [s.lab.node(n) for n in sorted(staying)], "leaver": [leaver]}[role]
        sick = s.r.choice(with_anchors(s, choices, fault) or with_anchors(s, s.up(leaver), fault))
        s.record("round", change="drain", mover=leaver.name, fault=fault, victim=sick.name, moving=bool(target))
        with half_dead(s, sick, fault):
            s.throttle("off")
            unerasable = leaver if sick is leaver and fault in ("hung disk", "failing disk") else None
            end_drain(s, "half-dead-drain", leaver, untouched=[leaver] * (sick is not leaver), limit=90, unerasable=unerasable)
            s.probe("half-dead-served", s.streams, limit=20, node=s.any(sick, leaver))
        s.rest()
        need(s.insist("undrain", leaver.name) == 0, "undrain was refused")
        s.rest()
