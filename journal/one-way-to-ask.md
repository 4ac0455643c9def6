# One way to ask another node

**Problem.** A steward that explained a queue, a registrar that gathered waits, and `proceed-without` each asked other nodes through a protocol of its own, with its own numbers, table of open
questions and timeout. Package `inquiry` already did that job for everything else. The formats were about to be frozen by the first release.

They now use `inquiry`, which removed 109 lines and added 67. Doing so showed a fault that the private forms shared: their numbers began again at each start, so a late answer
to an earlier run could pass for the answer to a new question.

**What went wrong.** Seeds stopped replaying exactly, because CBOR wrote maps in Go's random order. `inquiry` now sorts them.

The other duplicates had gone before: two fetchers of missing bytes in [holes](holes.md), the pacers in [scheduler](scheduler.md), and the back-offs in [thousand-nodes-down](thousand-nodes-down.md).
