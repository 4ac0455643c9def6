#!/usr/bin/env python3
"""Runs cases against Drover and its peers, and prints a line of figures for each.

    compare/run.py drover-saturate rabbitmq-saturate nats-saturate drover-drain rabbitmq-drain drover-mqtt rabbitmq-mqtt
    compare/run.py drover-idle rabbitmq-idle drover-hung-disk rabbitmq-hung-disk

Run compare/install.sh first. Each case gets namespaces of its own, so it can
reach no network, and its brokers end with it. That needs root.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

import drover
import rabbitmq

REPO = Path(__file__).resolve().parent.parent
OUT = REPO / "out/compare"
DATA = OUT / "data"  # one disk for all
RABBIT_PREFIX = os.environ.get("RABBIT_PREFIX", REPO / "out/rabbitmq4")
# RabbitMQ runs at each of these windows, since the one that suits Drover may overload it.
RABBIT_WINDOWS = os.environ.get("RABBIT_WINDOWS", "64 256 1024").split()
RABBIT_MOVES = int(os.environ.get("RABBIT_MOVES", 64))  # queues that its drain moves at once
PATIENCE_S = int(os.environ.get("PATIENCE_S", 300))  # for that drain
LAB = REPO / "bin/drover-lab"
WARM_UP_S, STEADY_S = 2, int(os.environ.get("STEADY_S", 15))
IDLE_QUEUES = [int(count) for count in os.environ.get("IDLE_QUEUES", "500 5000").split()]
REST_S, HANG_S = int(os.environ.get("REST_S", 30)), int(os.environ.get("HANG_S", 12))

# The shapes repeat the scenarios', for the NATS load's sake.
SATURATE = {
    "1": ("saturate-1-queue", dict(queues=1, connections=12, window=1024, prefetch=2048)),
    "1000": ("saturate-1000-queues", dict(queues=1000, connections=48, window=1024, prefetch=256)),
}
SHOWN = {
    "before_rate": "in", "before_delivery_rate": "out", "before_p50_ms": "p50", "before_p99_ms": "p99",
    "before_nacks": "nacks", "steady_cores": "cores", "steady_rss_mib": "mib", "violations": "violations",
}
SHOWN_OF_A_DRAIN = {
    "declare_s": "declare_s", "done_s": "done_s", "moved_copies": "moved", "during_staying_worst5s_p99_ms": "worst5s_p99",
    "during_staying_stall_ms": "stall", "during_staying_nacks": "during_nacks", "during_p99_ms": "during_p99",
    "during_stall_ms": "anyones_stall",
}
SHOWN_OF_A_HANG = {"before_rate": "in", "before_p99_ms": "p99", "violations": "violations", "hung_threads": "hung_threads"} | {
    f"{period}_{figure}": f"{period}_{figure}" for period in ("during", "after")
    for figure in ("rate", "p99_ms", "max_ms", "delivery_rate", "delivery_p99_ms", "delivery_max_ms", "nacks", "unanswered")}


def show(name, text, shown=SHOWN):
    found = dict(re.findall(r"(\w+)=(\S+)", text))
    if "before_rate" not in found:
        print(name, "FAILED", text[-300:], flush=True)
        return
    print(name, *(f"{short}={found[key]}" for key, short in shown.items() if key in found), flush=True)


def lab(*args, **settings):
    return [LAB, *map(str, args), *(f"--set={key}={value}" for key, value in settings.items())]


def output(command):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with open(OUT / "last.log", "a") as log:
        log.write(done.stdout)
    return done.stdout


def load_on(cluster, *args, without=(), **settings):
    urls = ",".join(f"{node}={cluster.url(node)}" for node in cluster.ports if node not in without)
    return lab("load", "--urls", urls, "--pids", ",".join(map(str, cluster.pids)), *args,
               allow_overtaking=str(isinstance(cluster, rabbitmq.Cluster)).lower(), **settings)


def begin(command):
    """Starts a load, and returns it with the Unix time at which its traffic starts."""
    load = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    return load, float(next(line for line in load.stdout if "the load starts" in line).split()[-1])


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def start_drover(nodes):
    return drover.Cluster(REPO / "bin/drover", DATA, nodes, threads=max(2, os.cpu_count() // 4))


def start_rabbitmq(nodes):
    return rabbitmq.Cluster(RABBIT_PREFIX, DATA, nodes, schedulers=max(2, os.cpu_count() // 4))


def drover_saturate():
    for shape, (scenario, settings) in SATURATE.items():
        command = lab("run", f"{REPO}/scenarios/{scenario}.yaml", "--dir", DATA,
                      warm_up=f"{WARM_UP_S}s", steady=f"{STEADY_S}s", settle="0s", **settings)
        show(f"drover {shape}", output(command))


def drover_drain():
    show("drover drain", output(lab("run", REPO / "compare/drain.yaml", "--dir", DATA)), SHOWN | SHOWN_OF_A_DRAIN)


def rabbitmq_saturate():
    cluster = start_rabbitmq(3)
    for (shape, (scenario, settings)), window in itertools.product(SATURATE.items(), RABBIT_WINDOWS):
        command = load_on(cluster, "--scenario", f"{REPO}/scenarios/{scenario}.yaml",
                          f"--warm-up={WARM_UP_S}s", f"--duration={WARM_UP_S + STEADY_S}s",
                          prefix=f"q{settings['queues']}", **settings | {"window": window})
        show(f"rabbitmq {shape} window={window}", output(command))


def rabbitmq_drain():
    born = time.time()
    cluster = rabbitmq.Cluster(RABBIT_PREFIX, DATA, nodes=12, schedulers=max(2, os.cpu_count() // 8))
    cluster.load_retire()
    leaving, record, before_s = ["n6", "n12"], DATA / "drain.json", 6
    load, start = begin(load_on(cluster, "--scenario", REPO / "compare/drain.yaml", "--duration=15m",
                                "--leaving", ",".join(leaving), "--json", record))
    print(f"rabbitmq khepri={cluster.has_khepri} loaded_after_s={start - born:.0f}", flush=True)
    sleep_until(start + before_s)
    figures = cluster.drain(leaving, RABBIT_MOVES, PATIENCE_S)
    began, ended = (int(ms) / 1000 for ms in re.search(r"began_ms=(\d+) ended_ms=(\d+)", figures).groups())
    # The load may now wait minutes for an answer that never comes, so the time is not kept for its report.
    print(f"rabbitmq moved done_s={ended - began:.1f}", figures.splitlines()[0], flush=True)
    time.sleep(1)
    load.send_signal(signal.SIGINT)
    text = load.communicate()[0]
    text += output([LAB, "report", f"--during={int(began - start)},{int(ended - start) + 1}", record])
    # The load's CPU figure spans the drain too, so it is not the steady one.
    text = re.sub(r"steady_\w+=\S+", "", text)
    show("rabbitmq drain", f"{text} done_s={ended - began:.1f} {figures}", SHOWN | SHOWN_OF_A_DRAIN)


def anonymous_kib(pids):
    return sum(int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) for pid in pids)


def idle(name, start_cluster):
    """Prints what three nodes take at rest with two numbers of queues, and the growth for a copy. Each queue has been used."""
    cluster, sizes, had = start_cluster(3), [], 0
    for queues in IDLE_QUEUES:
        text = output(load_on(cluster, "--duration=1s", "--warm-up=0s", prefix=f"q{queues}", queues=queues - had, rate=100))
        assert re.search(r"\bviolations=0\b", text), text[-300:]
        time.sleep(REST_S / 2)
        cpu_before = usage(cluster.pids)[0]
        time.sleep(REST_S / 2)
        sizes.append(anonymous_kib(cluster.pids))
        print(f"{name} idle queues={queues} mib={sizes[-1] >> 10} cores={(usage(cluster.pids)[0] - cpu_before) / (REST_S / 2):.3f}", flush=True)
        had = queues
    print(f"{name} idle kib_a_copy={(sizes[-1] - sizes[0]) / (3 * (IDLE_QUEUES[-1] - IDLE_QUEUES[0])):.1f}", flush=True)


def drover_idle():
    idle("drover", start_drover)


def rabbitmq_idle():
    idle("rabbitmq", start_rabbitmq)


def mount_own_disk(directory):
    image = directory.with_suffix(".disk")
    directory.mkdir()
    for command in ["truncate", "--size=32G", image], ["mkfs.ext4", "-q", image], ["mount", "-o", "loop", image, directory]:
        subprocess.run(command, check=True)


@contextlib.contextmanager
def frozen(directory):
    """Makes every write to a file system wait."""
    assert directory.is_mount(), "that would freeze the machine's own disk"
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


def waiting_threads(pid):
    return sum("State:\tD" in status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status"))


def hung_disk(name, start_cluster):
    """Hangs the disk of one node in five, and prints what the clients of the others feel, then and afterwards."""
    sick, record, before_s, after_s = "n3", DATA / "hang.json", 6, 6
    mount_own_disk(DATA / sick)
    cluster = start_cluster(5)
    load, start = begin(load_on(
        cluster, "--scenario", REPO / "compare/hung-disk.yaml", f"--duration={before_s + HANG_S + after_s}s",
        f"--during={before_s},{before_s + HANG_S}", "--json", record, without=[sick]))
    sleep_until(start + before_s)
    with frozen(DATA / sick):
        sleep_until(start + before_s + HANG_S)
        hung = waiting_threads(dict(zip(cluster.ports, cluster.pids))[sick])
    load.communicate()
    assert hung, "the node never waited for its disk"
    figures = json.loads(record.read_text())["summary"] | {"hung_threads": hung}
    text = " ".join(f"{key}={'inf' if value is None else f'{round(value, 1):g}'}" for key, value in figures.items())
    show(f"{name} hung disk", text, SHOWN_OF_A_HANG)


def drover_hung_disk():
    hung_disk("drover", start_drover)


def rabbitmq_hung_disk():
    hung_disk("rabbitmq", start_rabbitmq)


def start_nats(i, directory):
    config = directory / f"n{i}.conf"
    config.write_text(f"""
        server_name: n{i}
        listen: 127.0.0.1:{4222 + i}
        jetstream {{ store_dir: "{directory}/n{i}", sync_interval: always }}
        cluster {{
            name: compare
            listen: 127.0.0.1:{6222 + i}
            routes: [nats://127.0.0.1:6222, nats://127.0.0.1:6223, nats://127.0.0.1:6224]
        }}
    """)
    return subprocess.Popen([OUT / "nats-server", "-c", config, "-l", OUT / f"nats{i}.log"])


def usage(pids):
    """Returns the CPU seconds and resident MiB of processes."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return (sum(int(s[11]) + int(s[12]) for s in stats) / os.sysconf("SC_CLK_TCK"),
            sum(int(s[21]) for s in stats) * os.sysconf("SC_PAGESIZE") >> 20)


def nats_saturate():
    for i, (shape, (_, s)) in enumerate(SATURATE.items()):
        directory = DATA / f"nats{i}"  # A fresh cluster, since the load leaves a backlog.
        directory.mkdir()
        servers = [start_nats(n, directory) for n in range(3)]
        time.sleep(1)
        load = subprocess.Popen(
            [OUT / "nats-load", "-urls=127.0.0.1:4222,127.0.0.1:4223,127.0.0.1:4224", f"-streams={s['queues']}",
             *(f"-{key}={s[key]}" for key in ("connections", "window", "prefetch")),
             f"-warm-up={WARM_UP_S}s", f"-steady={STEADY_S}s"], stdout=subprocess.PIPE, text=True)
        load.stdout.readline()
        cpu_before, _ = usage(server.pid for server in servers)
        text = load.stdout.readline()
        cpu, rss = usage(server.pid for server in servers)
        show(f"nats {shape}", f"{text} steady_cores={(cpu - cpu_before) / STEADY_S:.2f} steady_rss_mib={rss}")
        for process in load, *servers:
            process.kill()
            process.wait()


def show_mqtt(name, *flags):
    command = lab("mqtt", "--sessions=1000", "--connected=1000", "--publishers=16", "--rate=0", f"--steady={STEADY_S}s", *flags)
    print(name, "mqtt", output(command).strip()[-400:], flush=True)


def drover_mqtt():
    show_mqtt("drover", "--nodes=3", "--racks=3", "--dir", DATA)


def rabbitmq_mqtt():
    cluster = rabbitmq.Cluster(RABBIT_PREFIX, DATA, nodes=3, schedulers=max(2, os.cpu_count() // 4), has_mqtt=True)
    show_mqtt("rabbitmq", "--urls", ",".join(f"mqtt://guest:guest@127.0.0.1:{cluster.mqtt_port(node)}" for node in cluster.ports))


def sync_ms():
    """Returns the median time of a 4 KiB append and sync."""
    times = []
    with open(OUT / "sync", "wb", buffering=0) as f:
        for _ in range(200):
            began = time.perf_counter()
            f.write(os.urandom(4096))
            os.fdatasync(f.fileno())
            times.append(time.perf_counter() - began)
    return statistics.median(times) * 1000


CASES = {f.__name__.replace("_", "-"): f
         for f in (drover_saturate, rabbitmq_saturate, nats_saturate, drover_drain, rabbitmq_drain, drover_mqtt, rabbitmq_mqtt,
                   drover_idle, rabbitmq_idle, drover_hung_disk, rabbitmq_hung_disk)}


def main(names):
    if os.getpid() == 1:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return CASES[names[0]]()
    if not names or not set(names) <= set(CASES):
        sys.exit(__doc__)
    print(f"sync_ms={sync_ms():.3f}", flush=True)
    for name in names:
        shutil.rmtree(DATA, ignore_errors=True)
        DATA.mkdir()
        began = time.time()
        try:
            subprocess.run(["unshare", "--net", "--pid", "--kill-child", "--mount-proc", sys.executable, "-B", __file__, name], check=True)
        finally:
            shutil.rmtree(DATA)
            os.sync()
        print(f"({name} took {time.time() - began:.0f} s)", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
