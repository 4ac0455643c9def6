"""An act for AMQP 1.0 clients that the witness cannot be: with odd IDs, small windows, or a link that leaves early."""
import collections
import select
import socket
import struct
import time

from acts import act
from acts_edges import ONCE
from harness import PASSWORD, MiB, names, need
from scene import play

OPEN, BEGIN, ATTACH, FLOW, TRANSFER, DISPOSITION, DETACH, END = range(0x10, 0x18)
ACCEPTED, RELEASED, SOURCE, TARGET, SASL_INIT, SASL_OUTCOME, PROPERTIES, DATA = 0x24, 0x26, 0x28, 0x29, 0x41, 0x44, 0x74, 0x75


def sized(kind, data):
    return struct.pack(">BI", kind, len(data)) + data


def encode(value):
    """Bytes are encoded already, and a number is a uint."""
    match value:
        case None | True | False:
            return {None: b"\x40", True: b"\x41", False: b"\x42"}[value]
        case int():
            return struct.pack(">BI", 0x70, value)
        case str():
            return sized(0xB1, value.encode())
        case tuple():
            return sized(0xD0, struct.pack(">I", len(value)) + b"".join(map(encode, value)))
        case dict():
            return b"\xd1" + encode(tuple(part for pair in value.items() for part in pair))[1:]
    return value


def described(code, value=()):
    return bytes([0, 0x53, code]) + encode(value)


class Session:
    """A connection with one session. Link 0 sends, and link 1 receives. It sorts the broker's frames by kind, and decodes no more."""

    def __init__(self, v, node=None, window=10_000):
        self.socket, self.window = socket.create_connection(((node or v.s.any()).ip, 5672)), window
        self.got, self.sent = collections.defaultdict(list), 0
        login = sized(0xB3, b"PLAIN"), sized(0xB0, f"\0admin\0{PASSWORD}".encode())
        for layer, code, fields, answer in (3, SASL_INIT, login, SASL_OUTCOME), (0, OPEN, ("check", f"vhost:{v.name}"), OPEN):
            self.socket.sendall(b"AMQP" + bytes([layer, 1, 0, 0]))
            self.socket.recv(8, socket.MSG_WAITALL)
            self.say(code, *fields)
            need(self.wait(answer, 1), "the connection was refused")
        self.say(BEGIN, None, 0, window, 10_000)

    def say(self, code, *fields, payload=b""):
        body = described(code, fields) + payload
        self.socket.sendall(struct.pack(">IBBH", 8 + len(body), 2, code == SASL_INIT, 0) + body)

    def wait(self, code, count, seconds=30):
        """Returns whether so many frames of that kind have come, in all."""
        end = time.time() + seconds
        while len(self.got[code]) < count and select.select([self.socket], [], [], max(0, end - time.time()))[0]:
            if not (head := self.socket.recv(8, socket.MSG_WAITALL)):
                break
            if size := int.from_bytes(head[:4], "big") - 8:
                body = self.socket.recv(size, socket.MSG_WAITALL)
                self.got[body[2]].append(body)
        return len(self.got[code]) >= count

    def send_to(self, address):
        self.say(ATTACH, "out", 0, False, None, None, described(SOURCE), described(TARGET, (address,)), None, False, 0)
        need(self.wait(FLOW, 1), "the sender got no credit")

    def receive_from(self, queue, size_max=0):
        self.say(ATTACH, "in", 1, True, b"\x50\0", None, described(SOURCE, (f"/queues/{queue}",)), described(TARGET), None, False, None,
                 struct.pack(">BQ", 0x80, size_max))

    def grant(self, credit):
        received = len(self.got[TRANSFER])
        self.say(FLOW, received, self.window, self.sent, 10_000, 1, received, credit)

    def send(self, body, properties=None):
        payload = (described(PROPERTIES, properties) if properties else b"") + described(DATA, sized(0xB0, body.encode()))
        self.say(TRANSFER, 0, self.sent, sized(0xB0, b"%d" % self.sent), 0, False, payload=payload)
        self.sent += 1

    def accept_last(self):
        self.say(DISPOSITION, True, len(self.got[TRANSFER]) - 1, None, True, described(ACCEPTED))


def whole_ids(v):
    v.declare("readings", ONCE)
    session = Session(v)
    session.send_to("/queues/readings")
    ids = [struct.pack(">Bq", 0x83, 1_800_000_000_000 + i) for i in range(5)] + [struct.pack(">BQ", 0x84, 398 << 53 | 7)] * 3
    for body, value in zip(names(8), ids, strict=True):
        session.send(body, {"x-deduplication-header": value})
        need(session.wait(DISPOSITION, session.sent), "a message got no outcome")
    v.expect("what is stored of five timestamps within a second, and one decimal three times", v.take("readings"), names(6))


def full_session(v):
    """One session publishes until its vhost is full, and then consumes."""
    v.must("PUT", "vhost-limits/{}/max-stored-bytes", {"value": 500_000})
    v.declare("jobs")
    session = Session(v)
    session.send_to("/queues/jobs")
    session.receive_from("jobs")
    while session.wait(DISPOSITION, session.sent, 8):
        need(session.sent < 500, "staging: the vhost did not fill")
        session.send("x" * 20_000)
        time.sleep(0.1)
    backlog = session.sent - 1
    for count in range(1, backlog + 1):
        session.grant(1)
        if not session.wait(TRANSFER, count, 40):
            break
        session.accept_last()
    v.expect("how many messages the session consumed, and whether its held publish then got an outcome",
             [len(session.got[TRANSFER]), session.wait(DISPOSITION, session.sent)], [backlog, True])


def oversized_alone(v):
    v.declare("jobs", {"x-queue-type": "quorum", "x-delivery-limit": 0})
    v.put("jobs", [*names(20), "x" * 5000])
    session = Session(v, window=5)
    session.receive_from("jobs", size_max=2000)
    session.grant(100)
    need(session.wait(TRANSFER, 5) or session.got[END] or session.got[DETACH], "staging: nothing was delivered")
    session.wait(END, 1, 3)
    session.socket.close()
    unsent = set(names(20)[len(session.got[TRANSFER]):])
    time.sleep(3)
    v.expect("the messages that were dropped, and never sent", sorted(unsent - set(v.take("jobs", count=len(unsent)))), [])


def detached_result(v):
    """A worker detaches its sender and accepts its job, while the node cannot yet tell that the result has no route."""
    s = v.s
    v.declare("jobs")
    v.c.exchange_declare("results", durable=True)
    v.put("jobs", ["job"])
    node = s.lab.node(s.must(lambda: (s.any().get(f"/api/queues/{v.name}/jobs") or {}).get("leader") or None).rpartition("@")[2])
    session = Session(v, node)
    session.send_to("/exchanges/results/done")
    session.receive_from("jobs")
    session.grant(1)
    need(session.wait(TRANSFER, 1), "staging: the job did not come")
    time.sleep(12)  # The node's lease on the idle exchange ends.
    for other in s.up(node):
        s.pause(other)
    session.send("result")
    session.say(DETACH, 0, True)
    session.accept_last()
    time.sleep(5)
    s.mend()
    session.wait(END, 1, 12)
    session.socket.close()
    released = any(bytes([0, 0x53, RELEASED]) in frame for frame in session.got[DISPOSITION])
    v.expect("the result was released, or its job came back", released or v.take("jobs", count=1) == ["job"], True)


@act("links-1.0", load=0.1)
def links(s):
    s.boot(3, 3, tmpfs=500 * MiB)
    play(s, whole_ids, full_session, oversized_alone)
    play(s, detached_result)
