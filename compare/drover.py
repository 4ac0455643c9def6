"""A Drover cluster on this machine, for the cases that treat it exactly as they treat RabbitMQ's."""

import os
import subprocess
import time
import urllib.request
from pathlib import Path

PASSWORD = "only-for-comparing"


class Cluster:
    def __init__(self, binary: Path, data: Path, nodes: int, threads: int) -> None:
        self.ports = {f"n{i}": 5671 + i for i in range(1, nodes + 1)}
        secret, password = data / "secret", data / "password"
        secret.write_text(os.urandom(32).hex())
        secret.chmod(0o400)
        password.write_text(PASSWORD)
        # The case has its own mounts, so the nodes' marks end with it.
        subprocess.run(["mount", "-t", "tmpfs", "marks", "/dev/shm"], check=True)
        peers = [f"127.0.0.1:{port + 2000}" for port in self.ports.values()]
        self.pids = [
            subprocess.Popen(
                [binary, "serve", "--name", node, "--rack", node, "--data", data / node / "drover", "--secret-file", secret,
                 "--anchor-dir", data / f"{node}.anchor", "--join", ",".join(peers[:3]), "--peer", peer, "--advertise", peer,
                 "--amqp", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 10000}"],
                env={"GOMAXPROCS": str(threads)}, stderr=(data / f"{node}.log").open("w")).pid
            for (node, port), peer in zip(self.ports.items(), peers)]
        subprocess.run([binary, "init", "--at", peers[0], "--secret-file", secret, "--user", "compare", "--password-file", password],
                       stdout=subprocess.DEVNULL, check=True)
        for node in self.ports:
            self.await_ready(node)

    def await_ready(self, node: str) -> None:
        for _ in range(300):
            try:
                urllib.request.urlopen(f"http://127.0.0.1:{self.ports[node] + 10000}/readyz").close()
                return
            except OSError:
                time.sleep(0.1)
        raise TimeoutError(f"{node} did not start")

    def url(self, node: str) -> str:
        return f"amqp://compare:{PASSWORD}@127.0.0.1:{self.ports[node]}"
