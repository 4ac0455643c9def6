"""A Celery worker with default settings, and a client that gives it work.

Such a worker keeps countdown tasks itself, unacknowledged, and raises its prefetch
count for each. If that does not reach its consumer, later tasks wait behind them.
"""

import os
import subprocess
import sys
import threading
import time

from celery import Celery

app = Celery("countdown", broker=os.environ["AMQP_URL"], backend="file://" + os.environ["SCRATCH"])


@app.task(name="clock")
def clock():
    return time.time()


def drive():
    # Only a confirmed task is promised to arrive. A nack raises an error. The worker's process keeps the defaults.
    app.conf.broker_transport_options = {"confirm_publish": True}
    stop = threading.Event()
    threading.Thread(target=lambda: (sys.stdin.read(), stop.set()), daemon=True).start()
    clock.delay().get(timeout=60, interval=0.01)
    for _ in range(30):
        clock.apply_async(countdown=3600)
    while not stop.is_set():
        sent = time.time()
        print(f"round trip after {clock.delay().get(timeout=60, interval=0.01) - sent:.3f} s", flush=True)
        time.sleep(0.1)


if __name__ == "__main__":
    command = [sys.executable, "-m", "celery", "--quiet", "--app=countdown", "worker", "--concurrency=2", "--loglevel=WARNING"]
    with subprocess.Popen(command, cwd=os.path.dirname(os.path.abspath(__file__)), stdin=subprocess.DEVNULL) as worker:
        try:
            drive()
        finally:
            worker.terminate()
