"""A Celery worker on quorum queues, and a client that gives it work.

With quorum queues Celery keeps a countdown in the broker: the task passes
through a ladder of 28 topic exchanges and queues with TTLs and dead-lettering.
"""

import os
import subprocess
import sys
import threading
import time

from celery import Celery
from kombu import Exchange, Queue

app = Celery("jobs", broker=os.environ["AMQP_URL"], backend="file://" + os.environ["SCRATCH"])
app.conf.update(
    broker_transport_options={"confirm_publish": True},
    task_queues=[Queue("jobs", Exchange("jobs", "topic"), "jobs", queue_arguments={"x-queue-type": "quorum"})],
    task_default_queue="jobs",
    task_default_exchange_type="topic",
    task_acks_late=True,
)


@app.task(name="flaky", bind=True, max_retries=2)
def flaky(self):
    if self.request.retries < 2:
        raise self.retry(countdown=1)
    return self.request.retries


@app.task(name="clock")
def clock():
    return time.time()


def drive():
    stop = threading.Event()
    threading.Thread(target=lambda: (sys.stdin.read(), stop.set()), daemon=True).start()
    while not app.control.ping(timeout=0.5):  # remote control uses a fanout and temporary queues
        pass
    # Some tasks are always under way, so that the drain finds them in the delay queues.
    pending, rounds = [], 0
    while pending or not stop.is_set():
        if not stop.is_set():
            pending.append((time.time(), flaky.delay(), clock.apply_async(countdown=3)))
        time.sleep(0.1)
        while pending and pending[0][1].ready() and pending[0][2].ready():
            sent, retried, delayed = pending.pop(0)
            assert retried.get() == 2
            assert delayed.get() >= sent + 2.9, "the countdown ended early"
            rounds += 1
            print("round trip", flush=True)
    assert app.control.ping(timeout=10, limit=1), "remote control did not recover"
    with app.connection() as connection:
        connection.channel().queue_declare("celery_delayed_27", passive=True)  # the ladder was used
    print(f"all {rounds} retried tasks and {rounds} countdown tasks ran")


if __name__ == "__main__":
    command = [sys.executable, "-m", "celery", "--quiet", "--app=jobs", "worker", "--concurrency=2", "--loglevel=WARNING"]
    with subprocess.Popen(command, cwd=os.path.dirname(os.path.abspath(__file__)), stdin=subprocess.DEVNULL) as worker:
        try:
            drive()
        finally:
            worker.terminate()
