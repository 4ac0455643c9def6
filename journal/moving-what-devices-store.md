# Moving sessions and retained messages

`migrate` [left retained messages behind](bugs/migrate-leaves-retained-messages.md), and sessions that crossed between the brokers [were deaf](bugs/moved-sessions-are-deaf.md).

## Retained messages

A move takes several runs, while devices go over one by one. So a topic can change at either broker between two copies.

| option | verdict |
|---|---|
| Exit with 3 while the source has any | It is honest, but leaves no way to move them. It is what happens with RabbitMQ |
| Copy those that the target lacks, as a restore does | A second run would miss every change, and bring back a command that a device has cleared |
| Move them, clearing the source | Devices that are still there would lose their settings |
| Record what was last brought, and replace a message that still equals that | Our first design, and wrong. A device leaves the source, whose will says "offline", and says "online" at the target. That equals the copied "online", so the will would replace it |
| That record, and a mark on each copy | Chosen |

Only a marked message is replaced, so whatever a client has published at the target stays. The record keeps an unchanged message from coming back. Both are tested and changed in one command, so no client's publish falls between them.
Our next guess was that any unmarked message is the newer one. On the way back it is the older: it is what stayed behind. So a message that equals what the source once took from here is replaced too, but only once, since a device that comes back publishes the same bytes again. A second record notes that, so a move that is taken back and tried again starts afresh.
Of any other that differs before the first copy we cannot tell, so it is named until the operator clears one of the two.
The record is among those of restores, and is forgotten as they are. A later run may then bring back a cleared message.

RabbitMQ has no API that shows its retained messages, so the mover cannot tell whether there are any. A note alone would have let a script stop the source. So it exits with 3 whenever RabbitMQ listens for MQTT, and `--skip` takes a name that stands for them. That needed no new flag.

## Sessions

RabbitMQ's binding `firmware.v1.2` may be `firmware/v1.2` or `firmware/v1/2`. To bind every reading would deliver topics that the device never asked for, and UNSUBSCRIBE would remove only one. To merge the two queues mends QoS 0 alone.
A device that is told of no session subscribes again, as MQTT requires. So an import leaves sessions out, as the mover did.

The other way nothing is in doubt, so each binding gets RabbitMQ's spelling. A subscription with QoS 0 gets QoS 1. A second queue for it would have expired during a long move, since the mover renews only the queues of the source.

## One list

Each tool copied what its author knew of. [A page](../docs/internals/stored.md) now has every field of the metadata's snapshot, so a new one fails a test until its row says what the tools do with it. A second test makes each item in a real cluster, and looks for it behind each tool.
