# A queue was shown as empty after its consumer reconnected

An independent check kept 200 of 4,000 queues with consumers that never acknowledged, and read `/v1/queues` while nodes were restarted.
After a SIGTERM, some of those queues were listed with no ready and no unacknowledged message, for several seconds. Nothing was lost. 4debcfc does the same.

The leader's census asks each gateway how many deliveries its clients hold, and takes the rest for acknowledged. A gateway stops counting a delivery as soon as the client
requeues it or closes. If the census came before the queue had applied that, the message was counted neither as ready nor as unacknowledged.
When another consumer then took it, that census was shown for up to 6 seconds. A new leader takes a census at once, so a restart made this likely.

Now a gateway does not answer while it is giving something back, and the queue's own counts stand. Those may include acks that are on their way, which errs on the safe side.
The other option was to count the returned deliveries until each command applies. That needs a count on every pending command, for a figure that is corrected seconds later anyway.

`TestFiguresCountMessagesThatAreOnTheirWayBack` counted 0 of 10 messages before the change.
