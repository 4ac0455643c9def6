"""Orders through a topic exchange and a quorum queue, and a call by direct reply-to."""

import os
import sys
import threading
import time

import pika

stop = threading.Event()
threading.Thread(target=lambda: (sys.stdin.read(), stop.set()), daemon=True).start()

confirmed = 0  # orders are numbered from 0, and each is sent until it is confirmed
received = set()


def on_order(channel, method, properties, body):
    number = int(body)
    assert properties.headers == {"number": number, "tags": ["a", "b"]}, properties.headers
    assert number in received or number == len(received), f"order {number} came out of turn"
    received.add(number)
    channel.basic_ack(method.delivery_tag)


def on_request(channel, method, properties, body):
    channel.basic_publish("", properties.reply_to, body.upper())


def work(connection):
    global confirmed
    replies = []
    channel = connection.channel()
    channel.confirm_delivery()
    channel.basic_qos(prefetch_count=10)
    channel.exchange_declare("shop", "topic", durable=True)
    channel.queue_declare("orders", durable=True, arguments={"x-queue-type": "quorum"})
    channel.queue_bind("orders", "shop", "order.*")
    channel.basic_consume("orders", on_order)
    requests = channel.queue_declare("", exclusive=True).method.queue
    channel.basic_consume(requests, on_request, auto_ack=True)
    channel.basic_consume("amq.rabbitmq.reply-to", lambda *d: replies.append(d[3]), auto_ack=True)

    while True:
        properties = pika.BasicProperties(delivery_mode=2, headers={"number": confirmed, "tags": ["a", "b"]})
        channel.basic_publish("shop", "order.new", str(confirmed), properties, mandatory=True)
        confirmed += 1
        channel.basic_publish("", requests, "ping", pika.BasicProperties(reply_to="amq.rabbitmq.reply-to"))
        while len(received) < confirmed or not replies:
            connection.process_data_events(time_limit=0.1)
        assert replies.pop() == b"PING"
        print("round trip", flush=True)
        if stop.is_set():
            return
        connection.sleep(0.01)


while True:
    try:
        with pika.BlockingConnection(pika.URLParameters(os.environ["AMQP_URL"])) as connection:
            work(connection)
        break
    except pika.exceptions.AMQPConnectionError as error:
        print("reconnecting:", repr(error), flush=True)
        time.sleep(0.2)
print(f"all {confirmed} confirmed orders arrived in order")
