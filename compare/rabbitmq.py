"""A RabbitMQ cluster on this machine, and the quickest drain that its commands allow."""

import re
import socket
import subprocess
import time
from collections import Counter, defaultdict

NO_SPINNING = "+sbwt none +sbwtdcpu none +sbwtdio none"


def erlang_name(node):
    return f"{node}@localhost"


class Cluster:
    def __init__(self, prefix, data, nodes, schedulers, has_mqtt=False):
        self.data, self.has_mqtt = data, has_mqtt
        self.environment = {
            "HOME": str(data), "PATH": f"{prefix}/lib/rabbitmq/sbin:{prefix}/bin:/usr/bin:/bin",
            "LANG": "C.UTF-8", "ERL_EPMD_ADDRESS": "127.0.0.1",
        }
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
        running = self.evaluate("length(rabbit_nodes:list_running()).")
        assert running.strip() == str(nodes), f"the cluster has {running} nodes"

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
            RABBITMQ_CONFIG_FILE=f"{self.data}/{node}.conf", RABBITMQ_MNESIA_BASE=self.data, RABBITMQ_LOG_BASE=self.data,
            RABBITMQ_PID_FILE=f"{self.data}/{node}.pid", RABBITMQ_ENABLED_PLUGINS_FILE=f"{self.data}/{node}.plugins",
            RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=f"+S {schedulers}:{schedulers} +SDcpu 2:2 {NO_SPINNING}")

    def await_port(self, node):
        for _ in range(1200):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.ports[node])) == 0:
                    return
            time.sleep(0.1)
        raise TimeoutError(f"{node} did not start")

    def lab_flags(self):
        urls = (f"{node}=amqp://guest:guest@127.0.0.1:{port}" for node, port in self.ports.items())
        pids = ((self.data / f"{node}.pid").read_text().strip() for node in self.ports)
        return ["--urls", ",".join(urls), "--pids", ",".join(pids)]

    def command(self, tool, node, *args, stdout=subprocess.DEVNULL):
        return self.spawn(tool, "-n", erlang_name(node), *args, stdout=stdout,
                          RABBITMQ_CTL_ERL_ARGS=f"+S 2:2 {NO_SPINNING}")

    def evaluate(self, expression):
        return self.command("rabbitmqctl", "n1", "eval", expression, stdout=subprocess.PIPE).communicate()[0]

    def members(self):
        """Returns each queue's nodes, from the metadata, which is much quicker than list_queues."""
        text = self.evaluate("""
            [io:format("~s ~w~n", [element(4, amqqueue:get_name(Q)), maps:get(nodes, amqqueue:get_type_state(Q))])
             || Q <- rabbit_amqqueue:list()], ok.""")
        return {name: set(re.findall(r"(n\d+)@", nodes)) for name, nodes in re.findall(r"^(\S+) \[(.*)\]$", text, re.M)}

    def drain(self, leaving, members):
        """Grows, then shrinks, on all nodes at once. Returns the copies moved, and when the last command ended."""
        leaving = set(leaving)
        moved = sum(len(nodes & leaving) for nodes in members.values())
        ended = time.time()
        while commands := self.grow(leaving, members) or self.shrink(leaving, members):
            for command in commands:
                command.wait()
            ended = time.time()
            members = self.members()
        assert members and all(len(nodes) == 3 for nodes in members.values())
        return moved, ended

    def grow(self, leaving, members):
        """Gives each queue that is short of a staying copy one more, on the emptiest node."""
        copies = Counter(node for nodes in members.values() for node in nodes)
        plan = defaultdict(list)
        for queue, nodes in sorted(members.items()):
            if len(nodes - leaving) < 3:
                target = min(sorted(set(self.ports) - leaving - nodes), key=copies.__getitem__)
                copies[target] += 1
                plan[target].append(queue)
        return [self.command("rabbitmq-queues", node, "grow", erlang_name(node), "all", "--queue-pattern", f"^({'|'.join(queues)})$")
                for node, queues in plan.items()]

    def shrink(self, leaving, members):
        return [self.command("rabbitmq-queues", node, "shrink", erlang_name(node))
                for node in sorted(leaving) if any(node in nodes for nodes in members.values())]
