# Twelve machines at the target's load for a node

## The question

With v0.5.0, twelve machines of 8 cores had a steady p99 of 300 to 400 ms at the target's load for a node, where the network had 10. Is that gone? If not, where does a slow message wait?
And what do clients see there when a rack is replaced, a zone is lost, or all power is cut?

One machine cannot answer. Its 32 cores carry three such nodes, and with three nodes every queue is on every node. It also has no network, and no way to drop what was not synced.
