"""A RabbitMQ cluster on this machine."""

import os
import socket
import subprocess
import time
from pathlib import Path

NO_SPINNING = "+sbwt none +sbwtdcpu none +sbwtdio none"


def erlang_name(node):
    return f"{node}@localhost"


class Cluster:
    def __init__(self, prefix, data, nodes, schedulers, has_mqtt=False):
        self.data, self.has_mqtt = data, has_mqtt
        self.environment = {
            "HOME": str(data), "PATH": f"{prefix}/lib/rabbitmq/sbin:{prefix}/bin:/usr/bin:/bin",
            "LANG": "C.UTF-8", "ERL_EPMD_ADDRESS": "127.0.0.1",
        } | {key: os.environ[key] for key in ["RABBITMQ_FEATURE_FLAGS"] if key in os.environ}
        self.ports = {f"n{i}": 5671 + i for i in range(1, nodes + 1)}
        cookie = data / ".erlang.cookie"
        cookie.write_text("compare")
        cookie.chmod(0o400)
        self.spawn("epmd", "-daemon").wait()
        for node in self.ports:
            self.start(node, schedulers)
            if node == "n1":  # The others need a cluster to join.
                self.await_port(node)
            else:  # Nodes that join together back off for seconds.
                time.sleep(1.2)
        for node in self.ports:
            self.await_port(node)
        self.pids = [int((data / f"{node}.pid").read_text()) for node in self.ports]
        running, self.has_khepri = self.evaluate("{length(rabbit_nodes:list_running()), rabbit_khepri:is_enabled()}.").strip("{}\n").split(",")
        assert running == str(nodes), f"the cluster has {running} nodes"

    def spawn(self, *command, stdout=subprocess.DEVNULL, **environment):
        return subprocess.Popen(command, env=self.environment | environment, stdout=stdout, text=True)

    def mqtt_port(self, node):
        return self.ports[node] + 1000

    def start(self, node, schedulers):
        mqtt = [f"mqtt.listeners.tcp.1 = 127.0.0.1:{self.mqtt_port(node)}", "mqtt.durable_queue_type = quorum", "mqtt.prefetch = 128"]
        if self.has_mqtt:
            (self.data / f"{node}.plugins").write_text("[rabbitmq_mqtt].")
        (self.data / f"{node}.conf").write_text("\n".join([
            f"listeners.tcp.1 = 127.0.0.1:{self.ports[node]}",
            "cluster_formation.peer_discovery_backend = classic_config",
            f"cluster_formation.classic_config.nodes.1 = {erlang_name('n1')}",
            "cluster_partition_handling = pause_minority",
            "queue_leader_locator = balanced",
            f"vm_memory_high_watermark.relative = {0.7 / len(self.ports):.3f}",
            "log.file.level = warning",
            *(mqtt if self.has_mqtt else []),
            "",
        ]))
        self.spawn(
            "rabbitmq-server", RABBITMQ_NODENAME=erlang_name(node), RABBITMQ_DIST_PORT=str(self.ports[node] + 20000),
            RABBITMQ_CONFIG_FILE=f"{self.data}/{node}.conf", RABBITMQ_MNESIA_BASE=self.data / node, RABBITMQ_LOG_BASE=self.data,
            RABBITMQ_PID_FILE=f"{self.data}/{node}.pid", RABBITMQ_ENABLED_PLUGINS_FILE=f"{self.data}/{node}.plugins",
            RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=f"+S {schedulers}:{schedulers} +SDcpu 2:2 {NO_SPINNING}")

    def await_port(self, node):
        for _ in range(1200):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.ports[node])) == 0:
                    return
            time.sleep(0.1)
        raise TimeoutError(f"{node} did not start")

    def url(self, node):
        return f"amqp://guest:guest@127.0.0.1:{self.ports[node]}"

    def evaluate(self, expression):
        command = self.spawn("rabbitmqctl", "-n", erlang_name("n1"), "eval", expression, stdout=subprocess.PIPE,
                             RABBITMQ_CTL_ERL_ARGS=f"+S 2:2 {NO_SPINNING}")
        text = command.communicate()[0]
        assert command.returncode == 0, text
        return text

    def load_retire(self):
        """Compiles retire.erl, and loads it on every node."""
        assert self.spawn("erlc", "-o", self.data, Path(__file__).with_name("retire.erl"), stdout=None).wait() == 0
        self.evaluate(f'erpc:multicall(rabbit_nodes:list_running(), code, load_abs, ["{self.data}/retire"]).')

    def drain(self, leaving, workers, patience_s):
        """Returns the figures of retire.erl."""
        return self.evaluate(f"retire:run([{', '.join(map(erlang_name, leaving))}], {workers}, {patience_s}).")
