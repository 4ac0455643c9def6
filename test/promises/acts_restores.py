"""Acts for backups of queues that feed each other, and for restores among timers, routes and limits."""
import signal
import threading
import time

from acts import act
from acts_combined import dying_to
from acts_edges import ONCE, own_id
from acts_settings import together
from harness import names, need, wait_for
from mocks import Bucket
from scene import hold, play


def back_up(v, *flags, store="store"):
    need(v.s.cli("backup", str(v.file(store)), "--only-vhost", v.name, *flags) == 0, "the backup failed")


def restore(v, *flags, store="store"):
    return v.s.cli("restore", str(v.file(store)), "--vhost", v.name, *flags)


def while_working(v, backups, workers, mode, exchange, pause):
    """Makes the backups while workers turn each job into a result."""
    over, before = threading.Event(), v.length("jobs")

    def work():
        channel = v.channel(mode=mode)
        channel.basic_qos(prefetch_count=20 if mode == "tx" else 1)
        for method, properties, body in channel.consume("jobs", inactivity_timeout=1):
            if over.wait(pause):
                break
            if method:
                channel.basic_publish(exchange, "results", body.rstrip(), properties)
                channel.basic_ack(method.delivery_tag)
                if mode == "tx" and method.delivery_tag % 10 == 0:
                    channel.tx_commit()
        channel.connection.close()

    def operate():
        try:
            need(wait_for(lambda: v.length("jobs") < before - 20 * workers, 30), "staging: the workers did nothing")
            backups()
        finally:
            over.set()

    together(operate, *[work] * workers)


def expect_jobs(v, jobs, store="store"):
    v.wipe()
    code = restore(v, store=store)
    missing, reader, left = set(jobs), v.channel(), None
    for queue in "jobs", "results":
        reader.basic_consume(queue, lambda *delivery: missing.discard(delivery[-1].decode().rstrip()), auto_ack=True)
    while missing and len(missing) != left:
        left = len(missing)
        wait_for(lambda: reader.connection.sleep(1) or not missing, 15)
    reader.connection.close()
    v.expect(f"the exit code of a restore, and how many of {len(jobs)} are there neither as a job nor as a result", [code, len(missing)], [0, 0])


def backup_cut(v):
    for queue in "jobs", "results":
        v.declare(queue)
    v.put("jobs", jobs := names(1000), size=10_000)
    while_working(v, lambda: back_up(v, "--max-rate", "3MiB"), 1, "confirm", "", 0.01)
    expect_jobs(v, jobs)


def restore_results(v):
    """Transactions send their results to a delayed exchange."""
    for queue in "jobs", "results":
        v.declare(queue)
    v.delay_into("results")
    v.put("jobs", jobs := names(12_000), headers=lambda _: {"x-delay": 1000})
    stores = names(2, "store")
    while_working(v, lambda: [back_up(v, store=store) for store in stores], 12, "tx", "later", 0)
    for store in stores:
        expect_jobs(v, jobs, store)


def restore_holds(v, ttl=10):
    """The restore takes longer than a delay queue may stay unused."""
    for queue in "jobs", "backlog":
        v.declare(queue)
    v.put("backlog", names(100), size=100_000)
    v.declare("waiting", {"x-message-ttl": ttl * 1000, "x-expires": 2 * ttl * 1000} | dying_to("jobs"))
    v.put("waiting", names(50))
    back_up(v)
    v.wipe()
    v.expect("the exit code of a slow restore, and the jobs that a delay queue passed on",
             [restore(v, "--max-rate", "400KiB"), v.take("jobs", count=50, within=ttl + 20)], [0, names(50)])


def restore_no_ttl(v):
    v.declare("orders")
    v.put("orders", names(50))
    v.must("PUT", "policies/{}/fresh", {"pattern": "^orders$", "definition": {"message-ttl": 1000}})
    back_up(v)
    v.wipe()
    code = restore(v)
    time.sleep(4)
    v.expect("the exit code of a restore, and the messages that were older than their queue's TTL policy", [code, v.take("orders")], [0, names(50)])


def restore_no_repeats(v):
    v.declare("orders", ONCE)
    v.delay_into("orders")
    v.put("", names(50), "later", lambda body: own_id(body) | {"x-delay": 10_000})
    back_up(v)
    need(len(v.take("orders", count=50)) == 50, "staging: the delayed messages did not come")
    time.sleep(6)  # Counts may be 5 s old.
    v.expect("the exit code of a restore, and the delayed messages whose IDs the queue knew", [restore(v), v.take("orders", count=50)], [0, names(50)])


def restore_route(v):
    """Letters wait for a full target. Their queue is restored by itself, and then the vhost."""
    v.declare("failed", {"x-max-length": 10, "x-overflow": "reject-publish"})
    v.c.exchange_declare("dead", "fanout", durable=True)
    v.c.queue_bind("failed", "dead")
    v.declare("orders", {"x-dead-letter-exchange": "dead"})
    v.put("orders", names(40))
    for _ in range(30):
        v.c.basic_reject(hold(v.c, "orders")[0], requeue=False)
    need(wait_for(lambda: v.length("failed") == 10, 30), "staging: the target did not fill")
    back_up(v)
    v.wipe()
    first = restore(v, "--queue", "orders")
    time.sleep(3)
    v.expect("the exit codes of the restores of a queue and of its vhost, and the messages",
             [first, restore(v), sorted(v.take("orders", "failed", count=40, within=45))], [1, 0, sorted(names(40))])


def restore_repeated(v):
    """A delay queue passes its messages on, and expires, between two runs of a restore."""
    v.declare("jobs")
    v.declare("waiting", {"x-message-ttl": 6000, "x-expires": 12_000} | dying_to("jobs"))
    v.put("waiting", names(50))
    back_up(v)
    v.wipe()
    v.expect("the exit code of a restore, and the jobs", [restore(v), v.take("jobs", count=50)], [0, names(50)])
    need(wait_for(lambda: v.ask("GET", "queues/{}/waiting") == 404, 60), "staging: the queue did not expire")
    v.expect("the exit code of its repeat, and the jobs that came again", [restore(v), v.take("jobs", count=1, within=10)], [0, []])


def restore_backlog_first(v):
    """Newer jobs wait in a queue with a TTL, whose letters join the backlog."""
    v.declare("jobs", {"x-dead-letter-exchange": "amq.fanout"})
    v.declare("waiting", {"x-message-ttl": 5000} | dying_to("jobs"))
    v.put("jobs", older := names(150), size=100_000)
    v.put("waiting", newer := names(10, "newer"))
    back_up(v)
    v.wipe()
    v.expect("the exit code of a slow restore, and the jobs", [restore(v, "--max-rate", "1MiB"), v.take("jobs", count=160)], [0, older + newer])


def restore_raw_key(v):
    key = "échec".encode("latin-1")
    v.declare("failed")
    v.c.queue_bind("failed", "amq.direct", key)
    v.declare("jobs", {"x-dead-letter-exchange": "amq.direct", "x-dead-letter-routing-key": Latin1("échec")})
    v.put("jobs", ["job"])
    back_up(v)
    v.wipe()
    code = restore(v)
    v.c.basic_reject(hold(v.c, "jobs")[0], requeue=False)
    v.expect("the exit code of a restore, and a letter whose key is not UTF-8", [code, v.take("failed", count=1)], [0, ["job"]])


class Latin1(str):
    """pika sends bytes in a table as a byte array. This goes as a string."""

    def encode(self, *_):
        return super().encode("latin-1")


@act("restores", load=0.2)
def restores(s):
    s.boot(3, 3)
    play(s, restore_holds, restore_no_ttl, restore_no_repeats, restore_route, restore_repeated, restore_backlog_first, restore_raw_key)


def restore_into(v):
    """Retries have expired, and wait for room in their work queue. Their queue is restored into that one."""
    v.declare("jobs", {"x-max-length": 20, "x-overflow": "reject-publish"} | dying_to("retries"))
    v.declare("retries", {"x-message-ttl": 500} | dying_to("jobs"))
    v.put("jobs", names(20, "other"))
    v.put("retries", names(10))
    time.sleep(3)
    back_up(v)
    need(len(v.take("jobs", count=30)) == 30, "staging: the retries did not come")
    time.sleep(6)  # Counts may be 5 s old.
    v.expect("the exit code of the restore, and the jobs", [restore(v, "--queue", "retries", "--into", "jobs"), v.take("jobs", count=10)], [0, names(10)])


def flags_of(v, queue, count):
    """Takes so many messages, and returns whether each was flagged."""
    flags = []

    def enough():
        flags.extend(method.redelivered for method, _, _ in iter(lambda: v.c.basic_get(queue, auto_ack=True), (None, None, None)))
        return len(flags) >= count

    wait_for(enough, 60)
    return flags


def flag_travels(v):
    """Messages that have been consumed are restored into the first of two delay queues."""
    v.declare("jobs")
    v.declare("second", {"x-message-ttl": 500} | dying_to("jobs"))
    v.declare("first", {"x-message-ttl": 20_000} | dying_to("second"))
    v.put("first", names(10))
    back_up(v)
    need(len(v.take("jobs", count=10, within=60)) == 10, "staging: the letters did not come")
    time.sleep(6)  # Counts may be 5 s old.
    v.expect("the exit code of the restore, and the repeats' flags", [restore(v), flags_of(v, "jobs", 10)], [0, [True] * 10])


def restore_keeps_keys(v):
    """The policy that gave a queue its keys is left out, since the vhost has another queue. The operator sets it, and repeats the restore."""
    policy = "PUT", "policies/{}/keyed", {"pattern": ".*", "apply-to": "queues", "definition": {"group-header": "key"}}
    v.must(*policy)
    v.declare("jobs")
    v.put("jobs", names(5), headers=lambda _: {"key": "same"})
    back_up(v)
    v.wipe()
    v.declare("other")
    restore(v)
    v.must(*policy)
    code = restore(v)
    hold(v.c, "jobs")
    v.expect("the exit code of the repeat, and whether a second worker gets the same key", [code, bool(v.channel().basic_get("jobs")[0])], [0, False])


@act("restored-routes", load=0.1)
def restored_routes(s):
    s.boot(3, 3)
    play(s, restore_into, flag_travels, restore_keeps_keys)


def restore_full(v):
    """A worker holds more than its queue's length limit, and one delayed message is bound for that queue."""
    v.declare("jobs", {"x-max-length": 10})
    v.delay_into("jobs")
    for body in names(50):
        v.c.basic_publish("", "jobs", body)
        hold(v.c, "jobs")
    v.put("", ["late"], "later", lambda _: {"x-delay": 10_000})
    back_up(v)
    need(v.length("jobs") == 0, "staging: the backup outlasted the delay")
    v.wipe()
    code = restore(v)
    time.sleep(12)
    v.expect("the exit code of a restore, and the jobs", [code, v.take("jobs", count=51)], [0, [*names(50), "late"]])


def restore_overflow(v):
    """The policy that made a full queue refuse is left out, since the vhost has another queue. So a publish pushes the oldest job out."""
    policy = "PUT", "policies/{}/refuse", {"pattern": ".*", "apply-to": "queues", "definition": {"overflow": "reject-publish"}}
    v.must(*policy)
    v.declare("jobs", {"x-max-length": 20})
    v.put("jobs", names(20))
    back_up(v)
    v.wipe()
    v.declare("other")
    v.expect("the exit code of the restore, and how many jobs it brought", [restore(v), v.length("jobs")], [3, 20])
    v.put("jobs", ["new"])
    v.expect("the jobs, from the quarantine and then from their queue", v.take("amq.quarantine", count=1) + v.take("jobs", count=20), [*names(20), "new"])


def restore_resumed(v):
    """A restore that skips queues in use gets Ctrl-C among its bindings. An application publishes to a queue that it has made."""
    v.declare("orders")
    v.put("orders", names(50))
    binding = {"source": "amq.direct", "destination": "orders", "destination_type": "queue", "arguments": {}}
    v.must("POST", "definitions/{}", {"bindings": [binding | {"routing_key": key} for key in names(10_000)]})
    back_up(v)
    v.wipe()
    first = v.s.begin("restore", str(v.file("store")), "--vhost", v.name, "--if-not-empty=skip")
    while first.poll() is None and v.ask("GET", "queues/{}/orders") != 200:
        time.sleep(0.002)
    first.send_signal(signal.SIGINT)
    need(v.s.end(first) != 0 and v.length("orders") == 0, "staging: the interrupt came too late")
    v.put("orders", ["new"])
    v.expect("the exit code of the repeat, and the messages",
             [restore(v, "--if-not-empty=skip"), sorted(v.take("orders", count=51))], [0, sorted(["new", *names(50)])])


@act("restored-limits", load=0.2)
def restored_limits(s):
    s.boot(3, 3)
    play(s, restore_full, restore_overflow)
    play(s, restore_resumed)


def prune_distrusts(v):
    """Something between the command and its bucket answers the listing of backups with an empty 200."""
    s, bucket = v.s, Bucket()
    s.lab.env = {k: value for k, value in s.lab.env.items() if not k.startswith("AWS_")} | {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
    place = "s3://bucket/drover", "--s3-endpoint", bucket.url
    v.declare("orders")
    v.put("orders", names(50))
    need(s.cli("backup", *place, "--only-vhost", v.name) == 0, "the backup failed")
    bucket.hides_backups = True
    code = s.lab.run("backup", "prune", *place, "--keep", "14")
    bucket.hides_backups = False
    v.wipe()
    v.expect("the exit codes of that prune and of a restore, and the messages",
             [code, s.cli("restore", *place, "--vhost", v.name), v.take("orders")], [1, 0, names(50)])


@act("busy-backups", load=0.5)
def busy_backups(s):
    s.boot(3, 3)
    for scene in prune_distrusts, backup_cut, restore_results:
        play(s, scene)
