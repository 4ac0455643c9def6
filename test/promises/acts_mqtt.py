"""An act for the promises of docs/mqtt.md. Its clients speak MQTT packet by packet."""
import collections
import contextlib
import select
import socket
import struct
import threading
import time

from acts import act
from harness import PASSWORD, need
from scene import await_ready, play

CONNECT, PUBLISH, PUBACK, SUBSCRIBE, UNSUBSCRIBE, DISCONNECT = 0x10, 0x30, 0x40, 0x82, 0xA2, 0xE0
Message = collections.namedtuple("Message", "body is_repeat is_retained id")


def sized(text):
    return struct.pack(">H", len(text)) + text.encode()


class Device:
    """A persistent session, with QoS 1 throughout. A connection that fails raises OSError."""

    def __init__(self, v, name, node=None, will=None):
        self.socket, self.messages = socket.create_connection(((node or v.s.any()).ip, 1883), 40), collections.deque()
        flags, last_words = (0xEC, sized(will[0]) + sized(will[1])) if will else (0xC0, b"")
        answer = self.ask(CONNECT, sized("MQTT") + bytes([4, flags, 0, 0]) + sized(name) + last_words + sized(f"{v.name}:admin") + sized(PASSWORD))
        if answer[1] != 0:
            raise ConnectionRefusedError(answer[1])

    def send(self, kind, body=b""):
        assert len(body) < 128
        self.socket.sendall(bytes([kind, len(body)]) + body)

    def take(self, count):
        data = b""
        while len(data) < count:
            if not (part := self.socket.recv(count - len(data))):
                raise ConnectionResetError
            data += part
        return data

    def read(self):
        """Returns the next packet's body, unless that is a message, which it keeps."""
        kind, length = self.take(2)
        body = self.take(length)
        if kind & 0xF0 != PUBLISH:
            return body
        rest = body[2 + body[1]:]
        self.messages.append(Message(rest[2:].decode(), bool(kind & 8), bool(kind & 1), rest[:2]))
        return None

    def ask(self, kind, body):
        self.send(kind, body)
        while (answer := self.read()) is None:
            pass
        return answer

    def subscribe(self, topic):
        need(self.ask(SUBSCRIBE, b"\0\1" + sized(topic) + b"\1")[2] == 1, "staging: a subscription was refused")
        return self

    def publish(self, topic, body, retains=False):
        self.ask(PUBLISH | 2 | retains, sized(topic) + b"\0\1" + body.encode())

    def receive(self, count, within, acks=True):
        """Returns up to so many messages."""
        end, got = time.time() + within, []
        while len(got) < count and (self.messages or select.select([self.socket], [], [], max(0, end - time.time()))[0]):
            if self.messages or self.read() is None:
                got.append(self.messages.popleft())
                if acks:
                    self.send(PUBACK, got[-1].id)
        return got

    def is_closed_within(self, seconds):
        try:
            self.receive(1000, seconds, acks=False)
        except OSError:
            return True
        return False


def bodies(messages):
    return [m.body for m in messages]


def mqtt_saved(v):
    """Commands flow to a device while nodes lose power, one at a time and all together."""
    s, acknowledged, got, stop = v.s, [], [], threading.Event()
    Device(v, "truck").subscribe("cmd").send(DISCONNECT)

    def persist(name, work):
        while not stop.wait(0.1):
            with contextlib.suppress(OSError, IndexError):  # No node may be up.
                device = Device(v, name)
                while not stop.is_set():
                    work(device)

    numbers = iter(range(10**9))

    def command(centre):
        centre.publish("cmd", body := str(next(numbers)))
        acknowledged.append(body)

    clients = [threading.Thread(target=persist, args=job) for job in (("centre", command), ("truck", lambda d: got.extend(d.receive(1, 0.2))))]
    for client in clients:
        client.start()
    for victims in [[node] for node in s.r.sample(s.up(), 3)] + [s.up()]:
        time.sleep(2)
        s.kill(*victims, how="power")
        time.sleep(s.r.uniform(0, 6))
        await_ready(s)
    stop.set()
    for client in clients:
        client.join()
    last = Device(v, "truck")
    while more := last.receive(1000, 8):
        got += more
    need(len(acknowledged) > 100, "staging: few commands were acknowledged")
    saved, first = set(acknowledged), {}
    for place, m in enumerate(got):
        first.setdefault(m.body, place)
    v.expect("the acknowledged commands came, in order", [body for body in first if body in saved] == acknowledged, True)
    v.expect("repeats without DUP", [m.body for place, m in enumerate(got) if place > first[m.body] and not m.is_repeat], [])


def mqtt_takeover(v):
    """A device leaves a connection open at a node that is cut off, with an UNSUBSCRIBE on its way."""
    s, node = v.s, v.s.any()
    old = Device(v, "truck", node).subscribe("cmd")
    old.publish("cmd", "held")
    need(old.receive(1, 10, acks=False), "staging: the command did not come")
    s.isolate(node)
    old.send(UNSUBSCRIBE, b"\0\1" + sized("cmd"))
    new = insist(lambda: Device(v, "truck", s.any(node)).subscribe("cmd"))
    await_ready(s)
    v.expect("the old connection is closed", old.is_closed_within(20), True)
    new.publish("cmd", "later")
    got = new.receive(2, 30)
    v.expect("what the new connection got", [bodies(got), [m.is_repeat for m in got[:1]]], [["held", "later"], [True]])


def insist(connect):
    for _ in range(10):
        with contextlib.suppress(OSError):
            return connect()
        time.sleep(1)
    return connect()


def mqtt_will(v):
    """A node dies with two devices, of which one connects elsewhere at once."""
    s, node = v.s, v.s.any()
    watcher = Device(v, "watcher", s.any(node)).subscribe("state/+")
    devices = [Device(v, name, node, will=(f"state/{name}", f"{name} offline")) for name in ("gone", "back")]
    Device(v, "polite", node, will=("state/polite", "polite offline")).send(DISCONNECT)
    time.sleep(1)
    s.kill(node, how="power")
    devices.append(insist(lambda: Device(v, "back", s.any(node))))
    devices[-1].publish("state/back", "back online", retains=True)
    got = list(dict.fromkeys(bodies(watcher.receive(10, 25))))
    v.expect("what the watcher got", [[body for body in got if name in body] for name in ("gone", "back", "polite")],
             [["gone offline"], ["back offline", "back online"], []])
    await_ready(s)
    s.kill(*s.up(), how="power")
    await_ready(s)
    retained = insist(lambda: Device(v, "late").subscribe("state/#")).receive(3, 5)
    v.expect("what is retained after a blackout", sorted(m.body for m in retained if m.is_retained), ["back online", "gone offline"])


@act("mqtt", load=0.5)
def mqtt(s):
    s.lab.has_mqtt = True
    s.boot(5, 5)
    for scene in mqtt_saved, mqtt_takeover, mqtt_will:
        play(s, scene)
        await_ready(s)
