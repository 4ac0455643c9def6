"""Applications that the storms run beside the ordinary ones."""
import random
import threading
import time

import pika

from harness import PASSWORD, names

# Some of these wait in one line of their exchange's queue, and some pass through several.
DELAYS = [0, 10, 250, 1000, 1234, 3000, 7770, 20000, 31415]


def straight(*queues):
    return [{"key": q, "to": [q]} for q in queues]


def ranked(queue, *priorities):
    return [{"key": queue, "to": [queue], "priority": p} for p in priorities]


def features(s, scale):
    """Priorities, delayed messages and a hash exchange. The scale multiplies rates and backlogs."""
    def run(do, **fields):
        s.order(do, group="load", **fields)

    def publish(routes, rate, size=(20, 3000)):
        run("publisher", routes=routes, rate=rate * scale, size=size, window=s.r.choice([8, 64]), bursty=True, leave=0.003, impatient=s.r.random() < 0.5)

    def consume(queue, prefetch=10, **fields):
        run("consumer", queue=queue, prefetch=prefetch, requeue=0.04, leave=0.01, **fields)

    kinds = {"max": ({"x-max-priority": 5}, [0, 5], [None, 0, 1, 2, 5, 9]), "quorum": ({"x-queue-type": "quorum"}, [4, 31], [None, 0, 3, 4, 5, 31])}
    for kind, (arguments, ranks, priorities) in kinds.items():
        flowing, deep, polled, unread = s.declare(names(4, f"ranked-{kind}"), arguments, stream=False, single=True, ranks=ranks)
        s.streams += [flowing, deep]
        s.fill([deep], 1000 * scale, size=500, routes=ranked(deep, *priorities))
        s.fill([polled], 300 * scale, size=500, routes=ranked(polled, *priorities))
        for queue in flowing, deep, unread:
            publish(ranked(queue, *priorities), 6)
        consume(flowing, 1, rate=12 * scale, bursty=True)
        consume(deep, 8, rate=9 * scale, bursty=True)
        run("ledger", queue=polled, routes=ranked(polled, *priorities), rate=10 * scale, size=(20, 500))

    live, fanned = s.declare(["due"], single=True, prompt=True) + s.declare(["due-all0"], single=True)
    unread = s.declare(["due-unread", "due-all1"], stream=False, single=True, once="delay-once")
    hashed = s.declare(names(3, "hashed"), stream=False, single=True)
    with s.connect(s.any()) as connection:
        c = connection.channel()
        for exchange, kind in ("later", "direct"), ("later-all", "fanout"):
            c.exchange_declare(exchange, "x-delayed-message", durable=True, arguments={"x-delayed-type": kind})
            s.delaying.append(exchange)
        for queue, exchange in (live, "later"), (unread[0], "later"), (fanned, "later-all"), (unread[1], "later-all"):
            c.queue_bind(queue, exchange, queue)
        c.exchange_declare("hash", "x-consistent-hash", durable=True)
        for queue, weight in zip(hashed, "112"):
            c.queue_bind(queue, "hash", weight)
    for _ in range(2):
        publish([{"exchange": "later", "key": key, "to": to, "delay": d} for d in DELAYS for key, to in [(live, [live]), (unread[0], [unread[0]])]]
                + [{"exchange": "later", "key": "nowhere", "to": [], "delay": 1000}], 15)
        publish([{"exchange": "hash", "key": f"key{k}", "among": hashed} for k in range(40)], 4)
    publish([{"exchange": "later-all", "key": "", "to": [fanned, unread[1]], "delay": d, "priority": d % 3} for d in DELAYS], 8)
    for queue in live, fanned, *hashed:
        consume(queue)


def mishaps(s):
    """Requests that are left unanswered, queues that go by themselves, declares at any moment, and users that are revoked."""
    s.declare(["orphans"], stream=False, single=True, rule="orphaned", once="orphaned")
    s.order("hasty", group="load", rate=3, routes=[{"exchange": "amq.direct", "key": "nowhere", "to": []}])
    s.churn += [("abandoner", {"queue": f"left-{request}", "settle": request, "rate": 2}) for request in ["purge", "purge", "delete", "delete"]]
    s.churn += [("tenant", {"queue": kind, "settle": kind}) for kind in ["auto-delete", "expires"] * 2]
    s.churn += [("founder", {"queue": "founded", "rate": 0.4, "count": 12}), ("orphaner", {"queue": "source", "queues": ["orphans"], "rate": 0.7, "count": 60})]
    threading.Thread(target=revoke_users, args=[s], daemon=True).start()


def job_queue(s, name, arguments=None, **traits):
    """Declares a queue whose messages workers turn into results."""
    return s.declare([name], arguments, stream=False, jobs=True, **traits)[0]


def workers(s):
    """Workers that publish a result, do not wait for it, and ack their job. Results go straight, to two queues, with confirms, and to a full queue."""
    plain, left, right, confirmed = s.declare(names(4, "results"), stream=False)
    s.declare(["results-full"], {"x-max-length": 10, "x-overflow": "reject-publish"}, stream=False, cap=10)
    with s.connect(s.any()) as connection:
        channel = connection.channel()
        channel.exchange_declare("results", "fanout", durable=True)
        for queue in left, right:
            channel.queue_bind(queue, "results")
    kinds = [(job_queue(s, "jobs-plain", single=True), [{"key": plain, "to": [plain], "optional": True}], [{"leave": 0.01}]),
             (job_queue(s, "jobs-faithful", single=True, faithful=True), straight(plain), [{}]),
             (job_queue(s, "jobs-fanned"), [{"exchange": "results", "key": "", "to": [left, right], "optional": True}],
              [{"leave": 0.02, "abrupt": True}, {"impatient": True, "count": 5}]),
             (job_queue(s, "jobs-confirmed"), straight(confirmed), [{"confirms": True, "leave": 0.01, "abrupt": True}]),
             (job_queue(s, "jobs-refused"), straight("results-full"), [{"leave": 0.01}])]
    for queue, routes, staff in kinds:
        s.order("publisher", group="load", routes=straight(queue), rate=8, size=[20, 200], window=16, bursty=True, impatient=True)
        for fields in staff:
            s.order("worker", group="load", queue=queue, routes=routes, prefetch=10, size=[20, 3000], rate=25, **fields)
    for queue in plain, left, confirmed:
        s.order("consumer", group="load", queue=queue, prefetch=20)
    s.order("consumer", group="load", queue="results-full", prefetch=2, rate=10, bursty=True)


def add_user(node, user):
    return all(node.http(path, "PUT", body, timeout=40)[0] in (200, 201, 204) for path, body in [
        (f"/api/users/{user}", {"password": PASSWORD, "tags": ""}), (f"/api/permissions/%2F/{user}", dict.fromkeys(("configure", "write", "read"), ".*"))])


def revoke(s, node, user, how):
    """Deletes the user or changes its password. Returns the status, and records a success."""
    status, _ = node.http(f"/api/users/{user}", *{"delete": ["DELETE"], "password": ["PUT", {"password": "another-password", "tags": ""}]}[how], timeout=40)
    if status in (200, 201, 204):
        s.record("revocation", user=user)
    return status


def try_login(s, node, user):
    t0 = time.time()
    try:
        s.connect(node, user).close()
        ok = True
    except (pika.exceptions.AMQPError, pika.adapters.utils.connection_workflow.AMQPConnectorException):
        ok = False
    s.record("login", t0=t0, user=user, node=node.name, ok=ok)
    return ok


def revoke_users(s):
    """Adds one user after another, uses it, revokes it, and goes on trying those that are revoked."""
    revoked = []
    for n in range(1000):
        if s.over:
            return
        user, anywhere = f"leaver{n}", lambda: random.choice(s.members())
        if add_user(anywhere(), user) and try_login(s, anywhere(), user) and revoke(s, anywhere(), user, ["delete", "password"][n % 2]) in (200, 201, 204):
            revoked.append(user)
        for user in random.sample(revoked[-12:], min(3, len(revoked))):
            try_login(s, anywhere(), user)
        time.sleep(1)
