"""Acts for de-duplication, atomic transactions, retries, order by key, backups and tokens."""
import base64
import json
import subprocess
import time

from acts import act, begin_drain, end_drain, in_mid_move, inflict
from acts_layouts import flow
from acts_settings import bind, metadata_leader
from client import ending
from crew import FAILURES, STUCK, Crew, Hand, declare, read_out, send_id, stock
from harness import fresh_secret, names, need, shell, wait_for

REFUSING = {"x-max-length": 10, "x-overflow": "reject-publish"}


def boot_under_load(s):
    s.boot(5, 5)
    queues = s.declare(names(4), single=True)
    s.fill(s.declare(names(4, "idle"), single=True), 100, size=10000)
    flow(s, queues, 50)


def leader_of(s, queue):
    return s.lab.node(s.must(lambda: (s.placement() or {}).get(queue, {}).get("leader") or None))


def undrain(s, node):
    """The cluster can be at rest a moment before the node is ready, and only then does it listen."""
    need(s.insist("undrain", node.name) == 0, "undrain was refused")
    s.expect("port-open", f"{node.name} is ready after undrain", wait_for(lambda: node.http("/readyz", login=False)[0] == 200, 60), True)
    s.rest()


def ordeal(s, queues):
    """Each fault strikes the leader of one of these queues. Two strike in the middle of a drain of such a leader."""
    for i, fault in enumerate(s.r.sample(["kill", "pause", "isolate", "power", "blackout", "term", "old", "empty"], 8)):
        victim, mover = leader_of(s, s.r.choice(queues)), leader_of(s, s.r.choice(queues)) if i % 4 == 1 else None
        if fault == "old":
            s.snapshot(victim)
        time.sleep(3)
        if mover:
            s.throttle("1MiB/s")
            need(begin_drain(s, mover), f"the drain was refused: {s.output[:200]}")
            in_mid_move(s, but=[mover])
        s.record("round", fault=fault, victim=victim.name, mover=mover and mover.name)
        inflict(s, fault, victim)
        time.sleep(8 if fault in ("pause", "isolate") else 2)
        s.rest()
        if mover:
            end_drain(s, None, mover)
            undrain(s, mover)


@act("repeats", load=0.6)
def repeats(s):
    """Publishers race to send the same IDs through different nodes. One queue is consumed meanwhile, one is mostly full, and one has a short window."""
    boot_under_load(s)
    once, confirmed, admitted = {"x-message-deduplication": True, "x-message-deduplication-window": 3600000}, set(), set()
    fanned = [declare(s, "unread", once, window=3600), declare(s, "read", once, window=3600),
              declare(s, "brief", once | {"x-message-deduplication-window": 5000}, window=5)]
    tight = declare(s, "tight", once | REFUSING, window=3600)
    bind(s, "orders", "fanout", dict.fromkeys(fanned, ""))
    with Crew(s) as crew:
        for _ in range(3):
            crew.start(crew.repeater, fanned, "orders", confirmed, 60)
            crew.start(crew.repeater, [tight], "", admitted, 15)
        crew.start(crew.worker, "read", 20)
        crew.start(crew.worker, tight, 1, hold=0.1)
        ordeal(s, [*fanned, tight])
    with Hand(s, s.any()) as hand:
        hand.channel.confirm_delivery()
        need(not all(send_id(hand, [tight], -n) for n in range(1, 40)), "staging: the queue did not fill")
        for to, exchange, known in (fanned, "orders", confirmed), ([tight], "", admitted):
            for number in s.r.sample(sorted(known), min(100, len(known))):
                s.expect("repeat-confirmed", f"a repeat of ID {number} for {to} is confirmed at rest", send_id(hand, to, number, exchange), True)
    for queue in *fanned, tight:
        read_out(s, queue)


@act("commits", load=0.6)
def commits(s):
    """Competing workers turn each job into two results, in transactions. The workers of one source also write to a queue that is mostly full."""
    boot_under_load(s)
    sources = [declare(s, name, source=True) for name in ("orders", "returns")]
    invoices, labels, tight = declare(s, "invoices"), declare(s, "labels"), declare(s, "tight", REFUSING)
    with Crew(s) as crew:
        for source, targets, rate, staff in (sources[0], [invoices, labels], 40, 6), (sources[1], [invoices, tight], 5, 2):
            for _ in range(2):
                crew.start(crew.publisher, source, rate)
            for _ in range(staff):
                crew.start(crew.transactor, source, targets)
        crew.start(crew.worker, tight, 1, hold=0.15)
        ordeal(s, [sources[0], *sources, invoices, labels])
    for source in sources:
        read_out(s, source)
        s.await_empty(source, 60)
    for queue in invoices, labels, tight:
        read_out(s, queue)


def crash_with_ten(s, fault):
    """A consumer holds ten messages while their queue's leader fails, and then goes without settling any."""
    queue = declare(s, f"blamed-{fault}", {"x-crash-blames": "oldest"}, kept="retry-lost")
    stock(s, queue, 10)
    s.rest()
    leader, end = leader_of(s, queue), time.time() + 30
    with Hand(s, s.any(leader)) as hand:
        for take in hand.deliveries(queue, 10):
            need(time.time() < end, "staging: the ten messages did not come")
            if take and take["tag"] == 10:
                break
        inflict(s, fault, leader)
        time.sleep(s.r.uniform(0, 3))
    s.rest()
    charged = [take["attempts"] for take in sorted(read_out(s, queue), key=lambda take: take["id"])]
    s.expect("crash-blames", f"the attempts of ten messages whose consumer went after a {fault}", charged, [1] + [0] * 9)


@act("keys", load=0.6)
def keys(s):
    """Competing workers give back some messages, which pause. One key always fails, and has a backlog ahead of all others."""
    boot_under_load(s)
    keyed, pauses = {"x-group-header": "key"}, [0.2, 0.4, 0.8, 1.6, 3.2, 5]
    retrying = {"x-delayed-retry-type": "all", "x-delayed-retry-min": 200, "x-delayed-retry-multiplier": 2, "x-delayed-retry-max": 5000}
    slow = {"x-delayed-retry-type": "all", "x-delayed-retry-min": 4000, "x-delayed-retry-max": 8000}
    failing = {declare(s, "scans", keyed | retrying, together=1, pauses=pauses, kept="key-lost"): 0.05,
               declare(s, "batches", keyed | {"x-group-prefetch": 5}, together=5, kept="key-lost"): 0,
               declare(s, "calls", slow, pauses=[4, 8], kept="retry-lost"): 0.3}
    stock(s, "scans", 300, headers={"key": STUCK}, key=STUCK)
    with Crew(s) as workers:
        with Crew(s) as publishers:
            for queue, share in failing.items():
                for _ in range(2):
                    publishers.start(publishers.publisher, queue, 20, names(40, "key"))
                for prefetch in 1, 5, 20, 20:
                    workers.start(workers.worker, queue, prefetch, share)
            ordeal(s, ["scans", *failing])
        time.sleep(20)
        s.record("passed", q="scans", but=STUCK)
    for queue in failing:
        read_out(s, queue)
    for fault in "kill", "power":
        crash_with_ten(s, fault)


def backup_store(s):
    """The arguments that name an encrypted store."""
    key = s.lab.work / "backup.key"
    key.touch(0o600)
    key.write_text(fresh_secret())
    return [str(s.lab.work / "backups"), "--key-file", str(key)]


def back_up(s, store, fault):
    """Makes a backup through a drain and a fault. Returns its ID and when it ran, or None if it is not complete."""
    mover = s.any()
    victim, t0 = leader_of(s, "flowing"), time.time()
    command = s.begin("backup", *store, "--max-rate", "2MiB", "--also", ",".join(f"{n.ip}:15672" for n in s.members()), at=victim)
    need(begin_drain(s, mover), f"the drain was refused: {s.output[:200]}")
    time.sleep(s.r.uniform(0, 1))
    s.record("round", fault=fault, victim=victim.name, mover=mover.name, running=command.poll() is None)
    inflict(s, fault, victim)
    time.sleep(4)
    s.mend()
    code, t1 = s.end(command), time.time()
    s.expect("backup-ends", f"the exit code of a backup through a drain and a {fault}", code, 0)
    s.rest()
    undrain(s, mover)
    listing = subprocess.run([s.lab.drover, "backup", "list", *store, "--json"], capture_output=True, check=True, env=s.lab.env).stdout
    return {"backup": json.loads(listing)["backups"][-1]["id"], "began": t0, "ended": t1} if code == 0 else None


def restore(s, store, backup, fault):
    """The command is killed twice, once with a fault, and is repeated once more after it has succeeded."""
    words = "restore", *store, "--id", backup["backup"]
    for strike in None, fault:
        command = s.begin(*words, "--max-rate", "2MiB")
        time.sleep(s.r.uniform(1.5, 3))
        s.record("round", fault=strike, running=command.poll() is None)
        if strike:
            inflict(s, strike, leader_of(s, "flowing"))
            time.sleep(1)
        command.kill()
        s.end(command)
    s.rest()
    for _ in range(2):
        s.expect("restore-ends", f"the exit code of a restore that is repeated after a {fault}", s.cli(*words), 0)


@act("backups", load=0.6)
def backups(s):
    """Three backups, each building on the last, of a queue that nobody reads, one that flows, and one whose consumer holds 100 messages."""
    s.boot(5, 5)
    store, made = backup_store(s), []
    queues = [declare(s, name) for name in ("unread", "flowing", "held")]
    with Crew(s) as crew:
        for queue in queues:
            crew.start(crew.publisher, queue, 30, size=200)
        crew.start(crew.worker, "flowing", 2, hold=0.03)
        crew.start(crew.worker, "held", 100, hold=1000)
        for fault in s.r.choice(["pause", "isolate"]), s.r.choice(["kill", "power"]), "blackout":
            for queue in queues:
                stock(s, queue, 300, size=16000)
            made.append(back_up(s, store, fault))
    for backup, fault in zip(made, s.r.sample(["kill", "power", "blackout"], 3), strict=True):
        if backup:
            with Hand(s, s.any()) as hand:
                for queue in queues:
                    hand.channel.queue_delete(queue)
            restore(s, store, backup, fault)
            for queue in queues:
                read_out(s, queue, **backup)


@act("lost-site", load=0.5)
def lost_site(s, delay=45):
    """A backup is made while dead letters and delayed messages flow. Every machine is then lost, and a new cluster of another size takes the restore."""
    old, store = s.boot(5, 5), backup_store(s)
    declare(s, "flowing", {"x-message-ttl": 1000, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
    dead, soon, late = (declare(s, name, letters=True) for name in ("dead", "soon", "late"))
    stock(s, declare(s, "unread"), 800, size=16000)
    bind(s, "dying", "fanout", {"flowing": ""})
    with Hand(s, s.any()) as hand:
        hand.channel.exchange_declare("later", "x-delayed-message", durable=True, arguments={"x-delayed-type": "direct"})
        for queue in soon, late:
            hand.channel.queue_bind(queue, "later", queue)
    with Crew(s) as crew:
        for route in ("dying", dead), ("later", soon, 1), ("later", late, delay):
            crew.start(crew.sender, *route)
        time.sleep(5)
        backup = back_up(s, store, s.r.choice(["kill", "pause", "isolate", "power"]))
    need(backup, "there is no backup to restore")
    for rack in range(1, 7):
        s.make(rack)
    for node in old:
        s.retire(node)
    s.lab.secret.write_text(fresh_secret())
    s.found()
    restore(s, store, backup, s.r.choice(["power", "blackout"]))
    for queue in late, soon, dead, "unread":
        read_out(s, queue, until=backup["began"] + delay + 20, **backup)


def sign(s, expiry, scope="drover.read:*/* drover.write:*/* drover.tag:monitoring", subject="ann"):
    """A token that has the scope until then."""
    def encode(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    claims = {"sub": subject, "aud": "drover", "exp": expiry, "scope": scope}
    text = b".".join(encode(json.dumps(part).encode()) for part in ({"alg": "RS256", "typ": "JWT", "kid": "own"}, claims))
    signature = subprocess.run(["openssl", "dgst", "-sha256", "-sign", s.lab.work / "token.key"], input=text, capture_output=True, check=True).stdout
    return (text + b"." + encode(signature)).decode()


def hold_token(hand, role, expiry, renewal):
    """Only publishes, without waiting for confirms, or only consumes, until its connection ends or 20 s after its token has."""
    def work():
        if renewal:
            hand.connection.update_secret(renewal, "renewed")
        while role == "publisher" and time.time() < expiry + 20:
            hand.send(["posted"])
            hand.connection.sleep(0.05)
        for take in hand.deliveries(role, 2) if role != "publisher" else ():
            if take and role == "news":
                hand.give(take)
            if time.time() > expiry + 20:
                break

    with hand:
        hand.s.record("token", s=hand.session, expiry=expiry, code=ending(work))


def try_token(s, node, token, expiry):
    t0 = time.time()
    try:
        s.connect(node, password=token).close()
        amqp = True
    except FAILURES:
        amqp = False
    status, _ = node.http("/api/overview", token=token)
    s.record("token-login", t0=t0, node=node.name, expiry=expiry, amqp=amqp, http=status)


@act("tokens", load=0.4)
def tokens(s):
    """Tokens expire on every node while one is frozen, cut off or without power. Their holders publish, consume, or hold messages with no attempt to spare."""
    private, public, settings = (s.lab.work / name for name in ("token.key", "token.pem", "oauth.conf"))
    shell("openssl", "genrsa", "-out", private, 2048)
    shell("openssl", "rsa", "-in", private, "-pubout", "-out", public)
    settings.write_text(f"auth_oauth2.resource_server_id = drover\nauth_oauth2.signing_keys.own = {public}\n")
    s.lab.env["DROVER_OAUTH_SETTINGS"] = str(settings)
    nodes = s.boot(3, 3)
    flow(s, s.declare(names(3), single=True), 50)
    queues = [declare(s, "posted"), declare(s, "news"), declare(s, "held", {"x-delivery-limit": 0}, kept="token-returns")]
    stock(s, "held", 20)
    with Crew(s) as crew:
        for _ in range(3):
            crew.start(crew.publisher, "news", 20)
        for fault in s.r.sample(["pause", "isolate", "power"], 3):
            s.rest()
            victim, expiry = metadata_leader(s), int(time.time()) + 10
            token, renewal = sign(s, expiry), sign(s, expiry + 3)
            with Crew(s) as holders:
                for node in nodes:
                    try_token(s, node, token, expiry)
                    for role in "publisher", "news", "held":
                        holders.spawn(hold_token, Hand(s, node, password=token), role, expiry, None)
                    holders.spawn(hold_token, Hand(s, node, password=token), "publisher", expiry + 3, renewal)
                time.sleep(max(0, expiry - 0.5 - time.time()))
                inflict(s, fault, victim)
                time.sleep(max(0, expiry + 2 - time.time()))
                s.resume(*list(s.paused))
                for node in s.lab.running():
                    try_token(s, node, token, expiry)
            s.rest()
            try_token(s, victim, token, expiry)
    for queue in queues:
        read_out(s, queue)
