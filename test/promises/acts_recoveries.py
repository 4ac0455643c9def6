"""Acts in which the metadata is recovered from a voter that has missed something."""
import time

from acts import act
from acts_settings import metadata_leader
from harness import MiB, names, need, wait_for
from scene import play


def recover_from(s, survivor):
    s.start(survivor)
    time.sleep(3)
    words = "recover", "--metadata", "--at", survivor.peer, "--secret-file", s.lab.secret, "--accept-loss"
    need(wait_for(lambda: s.lab.run(*words) == 0, 60) and wait_for(lambda: survivor.get("/api/policies") is not None, 60), "the recovery was refused")
    time.sleep(10)


def homes(v, count):
    """Declares so many queues. Returns the nodes of each."""
    for queue in names(count):
        v.declare(queue)
    v.s.lab.settle()
    return {queue: {v.s.lab.node(n) for n in where["desired"]} for queue, where in v.s.must(v.s.placement).items()}


def recovery_settings(v):
    """The survivor has missed that one queue stopped de-duplicating, and that another began to order by key. Both keep their majorities."""
    s, placed = v.s, homes(v, 100)
    (voters, plain), chief = s.lab.voters_and_plain(), metadata_leader(s)
    apart = {n: [q for q, nodes in placed.items() if set(plain) <= nodes and n not in nodes] for n in voters if n is not chief}
    survivor = max(apart, key=lambda n: len(apart[n]))
    need(len(apart[survivor]) > 1, "staging: too few queues are away from the metadata's voters")
    repeating, keyed = apart[survivor][:2]
    v.must("PUT", "policies/{}/only", {"pattern": f"^{repeating}$", "definition": {"message-deduplication": True}})
    s.kill(survivor)
    v.must("PUT", "policies/{}/only", {"pattern": f"^{keyed}$", "definition": {"group-header": "key"}})
    s.kill(*(dead := [n for n in voters if n is not survivor]))
    for node in dead:
        s.retire(node)
    recover_from(s, survivor)
    for queue in repeating, keyed:
        v.put(queue, names(10), headers=lambda _: {"x-deduplication-header": 7, "key": "a"})
    v.c = v.channel()
    v.expect("the messages of a queue that no longer de-duplicates", v.take(repeating), names(10))
    v.expect("how many of three workers hold the same key", sum(bool(v.channel().basic_get(keyed)[0]) for _ in range(3)), 1)


@act("forgotten-policy", load=0.2)
def forgotten_policy(s):
    s.boot(7, 7, tmpfs=500 * MiB)
    play(s, recovery_settings)


def recovery_waits(v):
    """The survivor has missed that a node joined. That node is frozen, with the last copy of a queue."""
    s, placed = v.s, homes(v, 12)
    survivor, queue = next((n, q) for n in s.lab.voters_and_plain()[0] for q, nodes in placed.items() if n not in nodes)
    doomed = s.up(survivor)
    v.put(queue, names(50))
    s.kill(survivor)
    s.start(late := s.make(5))
    need(wait_for(lambda: late.http("/v1/drain", "POST", {"nodes": [doomed[2].name]})[0] in (200, 202), 60), "the drain was refused")
    wanted = {n.name for n in (late, *doomed[:2])}
    need(wait_for(lambda: set((s.replicas(late) or {}).get(queue, [0, []])[1] or []) == wanted, 60), "staging: the queue did not move")
    s.kill(*doomed)
    s.pause(late)
    for node in doomed:
        s.retire(node)
    recover_from(s, survivor)
    code = s.cli("recover", "--all-blocked", "--accept-loss", "--recreate-empty", timeout=90)
    s.resume(late)
    need(wait_for(lambda: any(n["name"] == late.name and n["live"] for n in (s.status(survivor) or {"nodes": []})["nodes"]), 60), "the node did not rejoin")
    time.sleep(8)
    s.cli("recover", queue, "--vhost", v.name, "--accept-loss", at=survivor, timeout=90)
    v.c = v.channel(survivor)
    v.expect("whether --recreate-empty succeeded, and the queue's messages once the node was back", [code == 0, v.take(queue)], [False, names(50)])


@act("forgotten-node", load=0.1)
def forgotten_node(s):
    s.boot(4, 4, tmpfs=500 * MiB)
    play(s, recovery_waits)
