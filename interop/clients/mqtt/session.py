"""A device of paho-mqtt leaves one node, and finds its command at another. MQTT_URLS has three nodes."""

import os
import queue
from urllib.parse import urlparse

import paho.mqtt.client as mqtt

nodes = [urlparse(url) for url in os.environ["MQTT_URLS"].split()]


def connect(node, client_id, protocol=mqtt.MQTTv311, **options):
    """Returns the client, and a queue of what happens to it."""
    events = queue.Queue()
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, client_id, protocol=protocol, **options)
    client.username_pw_set(node.username, node.password)
    client.on_connect = lambda _c, _u, flags, code, _p: events.put((str(code), flags.session_present))
    client.on_subscribe = lambda _c, _u, _id, codes, _p: events.put([code.value for code in codes])
    client.on_message = lambda _c, _u, m: events.put((m.topic, m.payload, m.qos, bool(m.retain)))
    client.connect(node.hostname, node.port)
    client.loop_start()
    return client, events


def expect(events, wanted):
    got = events.get(timeout=60)
    assert got == wanted, f"got {got}, want {wanted}"


device, heard = connect(nodes[0], "python", clean_session=False)
expect(heard, ("Success", False))
device.subscribe("python/cmd/+", 2)
expect(heard, [1])
device.disconnect()

centre, told = connect(nodes[1], "", protocol=mqtt.MQTTv311)
expect(told, ("Success", False))
for qos in (1, 2):
    centre.publish("python/cmd/door", f"open {qos}", qos, retain=True).wait_for_publish(60)

device, heard = connect(nodes[2], "python", protocol=mqtt.MQTTv31, clean_session=False)
expect(heard, ("Success", False))  # MQTT 3.1 has no such flag.
expect(heard, ("python/cmd/door", b"open 1", 1, False))
expect(heard, ("python/cmd/door", b"open 2", 1, False))
centre.subscribe("python/#", 0)
expect(told, [0])
expect(told, ("python/cmd/door", b"open 2", 0, True))

_, refused = connect(nodes[0], "five", protocol=mqtt.MQTTv5)
expect(refused, ("Unsupported protocol version", False))
print("passed")
