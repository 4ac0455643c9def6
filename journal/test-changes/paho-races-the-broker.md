# Two of Paho's tests race the broker

CI failed once at `abb855a9` in `Test_cleanUpMids_2` of Paho's own suite: "token should have received an error on connection loss". The same commit had passed just before.

That test publishes with QoS 2, disconnects, and demands that the publish **failed**. It passes only if the client writes its DISCONNECT before the broker has answered twice. `Test_cleanUpMids` likewise demands that its publish is still unanswered at the next line.
Both look at the client's private table of IDs, and a broker can fail them by answering quickly and rightly.

| 3,000 runs of `Test_cleanUpMids_2` | failures |
|---|---|
| `efdab116`, with the client on four cores beside busy loops | 104 |
| `abb855a9`, at the same time | 108 |

With the client on one core, 1,500 runs of each passed. The suite's other tests passed 56 times under those two conditions.

Both are now left out. `TestACleanClientThatLeavesInMidQoS2CanReturnAndUseThatIDAgain` plays what they ask of a broker, in simulated time: a clean client leaves in the middle of a publish with QoS 2, in three ways, and returns.
It also demands that both messages arrive once, which they did not check.
