"""Short scenes that share a cluster. Each has a vhost and a rule of its own, both named after its function."""
import contextlib
import traceback

import pika
from acts_features import take_all
from acts_settings import DONE, together
from harness import PASSWORD, need, wait_for

EVERYTHING = dict.fromkeys(("configure", "write", "read"), ".*")


class Scene:
    def __init__(self, s, name):
        self.s, self.name, self.connections = s, name, []
        self.make_vhost()

    def expect(self, what, got, *wanted):
        self.s.expect(self.name, what, got, *wanted)

    def ask(self, method, path, body=None, node=None, timeout=40):
        """Returns the status. In the path, {} stands for the vhost."""
        return (node or self.s.any()).http("/api/" + path.format(self.name), method, body, timeout=timeout)[0]

    def must(self, method, path, body=None, node=None):
        status = self.ask(method, path, body, node)
        need(status in DONE, f"{method} {path} got {status}")

    def make_vhost(self):
        self.must("PUT", "vhosts/{}", {})
        self.must("PUT", "permissions/{}/admin", EVERYTHING)
        self.c = self.channel()

    def wipe(self):
        self.must("DELETE", "vhosts/{}")
        self.make_vhost()

    def add_user(self, tags=""):
        """The user has the scene's name."""
        self.must("PUT", "users/{}", {"password": PASSWORD, "tags": tags})
        self.must("PUT", "permissions/{0}/{0}", EVERYTHING)

    def channel(self, node=None, mode="confirm", user="admin"):
        """A channel on a new connection. The mode is confirm, tx or None."""
        connection = self.s.connect(node or self.s.any(), user, vhost=self.name)
        self.connections.append(connection)
        channel = connection.channel()
        if mode:
            {"confirm": channel.confirm_delivery, "tx": channel.tx_select}[mode]()
        return channel

    def declare(self, queue, arguments=None):
        self.c.queue_declare(queue, durable=True, arguments=arguments)

    def delay_into(self, queue, **flags):
        self.c.exchange_declare("later", "x-delayed-message", durable=True, arguments={"x-delayed-type": "fanout"}, **flags)
        self.c.queue_bind(queue, "later")

    def put(self, key, bodies, exchange="", headers=lambda body: None, size=0):
        """Returns once all are saved. Bodies are padded to the size."""
        channel = self.channel(mode="tx")
        for i, body in enumerate(bodies, 1):
            channel.basic_publish(exchange, key, body.ljust(size), pika.BasicProperties(headers=headers(body), delivery_mode=2))
            if i % 200 == 0:
                channel.tx_commit()
        channel.tx_commit()
        channel.connection.close()

    def length(self, queue):
        return self.c.queue_declare(queue, passive=True).method.message_count

    def take(self, *queues, count=0, within=30):
        """Empties the queues, and goes on until it has so many different bodies or the time is up. A queue that is gone has none."""
        bodies = []

        def enough():
            for queue in queues:
                try:
                    bodies.extend(body.rstrip() for body in take_all(self.c, queue))
                except pika.exceptions.ChannelClosedByBroker as e:
                    need(e.reply_code == 404, f"a get from {queue} ended with {e}")
                    self.c = self.channel()
            return len(set(bodies)) >= count

        wait_for(enough, within)
        return bodies

    def file(self, suffix):
        return self.s.lab.work / f"{self.name}.{suffix}"

    def close(self):
        for connection in self.connections:
            with contextlib.suppress(pika.exceptions.AMQPError):
                connection.close()


def hold(channel, queue):
    """Waits for a message, and does not settle it. Returns its tag and its properties."""
    for _ in range(300):
        method, properties, _ = channel.basic_get(queue)
        if method:
            return method.delivery_tag, properties
        channel.connection.sleep(0.1)
    need(False, f"staging: {queue} stayed empty")


def await_ready(s):
    """Ends every fault, and waits until all nodes take clients."""
    s.mend()
    need(wait_for(lambda: all(n.http("/readyz", login=False)[0] == 200 for n in s.members()), 60), "the nodes did not return")
    s.lab.settle()


def play(s, *scenes):
    """Plays them side by side. One that cannot be staged is an error, and stops no other."""
    def one(scene):
        name = scene.__name__.replace("_", "-")
        try:
            with contextlib.closing(Scene(s, name)) as v:
                scene(v)
        except Exception as e:  # noqa: BLE001
            traceback.print_exc()
            s.record("error", text=f"{name}: {e!r}")

    together(*[lambda scene=scene: one(scene) for scene in scenes])
