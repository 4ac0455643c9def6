"""Clients for what the witness does not do. They write the same events as it does, so every rule applies to them."""
import contextlib
import itertools
import json
import time

import pika

from stage import MAGIC

numbers = itertools.count(10 ** 9)  # beyond those of the witness's sessions and messages


def open_session(s, node):
    number = next(numbers)
    s.record("open", s=number, node=node.name)
    return number


def record_delivery(s, session, queue, name, body, flag, headers):
    """Only for messages of the size 0, whose bodies follow from their names."""
    s.record("deliver", s=session, q=queue, id=name, tag=next(numbers), flag=flag, get=False, size=0, intact=body == f"{MAGIC}{name}:",
             attempts=(headers or {}).get("x-delivery-count", 0), wire=0)


def ending(do):
    """The reply code with which the broker ends the channel or the connection meanwhile, "lost" if there is none, or None."""
    try:
        do()
    except (pika.exceptions.ChannelClosedByBroker, pika.exceptions.ConnectionClosedByBroker) as e:
        return e.reply_code
    except pika.exceptions.AMQPError:
        return "lost"


class Client:
    """A connection with one channel."""

    def __init__(self, s, node, **login):
        self.s, self.connection = s, s.connect(node, **login)
        self.channel, self.session = self.connection.channel(), open_session(s, node)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(pika.exceptions.AMQPError):
            self.connection.close()

    def commit(self, exchange, key, to, count):
        """Publishes in a transaction, which the caller has selected."""
        ids = [f"m{next(numbers)}" for _ in range(count)]
        for name in ids:
            self.s.record("publish", s=self.session, id=name, to=to, size=0, **{"x": exchange, "key": key} if exchange else {})
            self.channel.basic_publish(exchange, key, f"{MAGIC}{name}:", pika.BasicProperties(message_id=name, type="0"))
        self.channel.tx_commit()
        self.s.record("commit", ids=ids)

    def hold(self, queue, count):
        """Consumes until it has so many messages, and settles none. Returns whether they came."""
        held, end = [], time.time() + 30

        def deliver(_, method, properties, body):
            record_delivery(self.s, self.session, queue, properties.message_id, body.decode(), method.redelivered, properties.headers)
            held.append(method)

        self.channel.basic_consume(queue, deliver)
        while len(held) < count and time.time() < end:
            self.connection.process_data_events(0.05)
        return len(held) == count

    def wait(self, seconds):
        """Serves the connection, and raises if the broker ends it or the channel."""
        self.connection.call_later(seconds, self.channel.stop_consuming)
        self.channel.start_consuming()

    def length(self, queue):
        return self.channel.queue_declare(queue, passive=True).method.message_count


def poll(s, node, queue, count):
    """One get over HTTP, which acknowledges what it shows. Returns whether it showed anything."""
    session = open_session(s, node)
    status, body = node.http(f"/api/queues/%2F/{queue}/get", "POST", {"count": count, "ackmode": "ack_requeue_false", "encoding": "auto"}, timeout=90)
    s.record("poll", q=queue, count=count, status=status)
    shown = json.loads(body) if status == 200 else []
    for m in shown:
        name = m["properties"]["message_id"]
        record_delivery(s, session, queue, name, m["payload"], m["redelivered"], m["properties"].get("headers"))
        s.record("settle", s=session, q=queue, id=name, how="auto")
    return bool(shown)
