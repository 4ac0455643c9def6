# The tests on real time, run again and again

On 2027-01-06 we ran them shuffled, side by side, each in its own network namespace, on 8 shared cores of a machine whose load was mostly 150 to 500.
**The short tests got their 20 runs. The long ones got 2 to 8,** since one run of them all takes about 1,500 s of processor. Most runs were at `58260c3`, so tests that were added later have had one or two.

## Counts

"Mended" is `58260c3` with [the first changes to tests](test-changes.md#tests-that-took-a-quick-machine-for-granted).

| package | commit | runs | failures | cause |
|---|---|---|---|---|
| `cmd/drover-lab`, `gateway`, `socket`, `strangers`, `transport`, `admin` and its four, `cli`, `node`, and `cluster`, `fleet`, `history`, `load`, `report`, `scenario` and `timeline` of `test/lab` | `58260c3` | 20 each | 0 | |
| all 27 packages, with `-race -short` | mended | 20 each | 0 | The long ones skip nearly everything. |
| `gateway`, with its new test | mended | 20 | 0 | Before those, one run here and two under the race detector failed by a mistyped new assertion. |
| 11 of the 12 tests that `interop` and `test/runbooks` gained after `7f1db28` (the other needs RabbitMQ), and that of the non-durable queue under 4 | mended | 20 each | 0 | |
| `test/lab/abuse` | `58260c3`; mended | 2; 6 | 1; 1 | 2; 3 |
| `broadcast-many` alone, over TLS and during drains | `58260c3`; `80bb16a` | 12; 20 | 1; 0 | 2 |
| `interop` | mended; `80bb16a`; `767520d` | 3; 1; 1 | 2; 1; 0 | 6 and 7; 5 |
| `make interop` | mended | 2 | 1 | 1 |
| `make upgrade-test` | `58260c3`; `80bb16a` | 1; 4 | 1; 0 | 4 |
| `test/deploy` | mended; `80bb16a` | 1; 1 | 0 | |
| `test/runbooks`, `test/blackbox`, `test/power`, `test/release`, `test/lab/chaos` | `58260c3`; `80bb16a` | 1; 1 each | 0 | |
| `TestOneSoundCopyOfEachMessageIsEnough`, which is simulated | `58260c3` | 3,000 seeds | 0 | Its 11 failures were from before [a fix](bugs/catalog-synced-late.md). |

## Causes

1. **A bug:** [the first dead letter of a new queue waited for a disk](bugs/first-dead-letter-waits-for-the-disk.md). Fixed.
2. `broadcast-many` allowed no flag on a first delivery. In the run that we traced, the node had waited a second for each flagged client, and the clients' own kernels showed bytes lying unread for 0.4 to 1 s.
   The guarantees call for the flag then. The node now counts such flags, and the act allows exactly those. A flag for a lease that a starved node cannot renew would still fail it; we saw none.
3. `costly-to-match` needs seconds of processor, and got the documented 503 when that took over 15 s. It now takes that answer, and still checks the policy's effect.
4. Three tests used a node that they had just restarted, before it listened: the upgrade's, `TestAPodIsReplacedBesideADeadNode` and `TestANonDurableQueueIsDeclaredAnewOnceItsNodeIsDown`. They now wait for it.
   To find the rest of that kind, we made every node start 4 s late. The upgrade, `interop`, `runbooks`, `deploy`, `power`, `release` and `blackbox` then passed once each.
5. `TestFeaturesOutliveTheirLeader/stopped` failed every time after [a fix](bugs/stop-leaves-a-queue-that-cannot-move.md) had changed what a stop does. It now expects that.
6. **Not mended:** `TestEverydayRequestsWaitForNoDisk` allows an RPC 200 ms, and one took 242. Beside the rest of its package under that load, RPCs took up to 204 ms with no slow disk at all, and otherwise about 2 ms. We found no wait for a disk, and no test as strict that needs no clock.
7. **Not mended:** `TestLargeMessagesBesideSmallOnes` gave up on a delivery after its nodes had kept standing still for seconds. The likely cause is a publish that was rightly nacked after 30 s, which the test did not report.
   With nodes paused at random, each run that gave up so had such a nack. The test now reports one.

So CI still needs a machine that is not starved.

## The runs that we gave up

A first batch had too many clusters for its cores, and the whole virtual machine stood still three times during it, for 16, 18 and 102 s. It is not in the table. It showed two of the failures under 4, and one under 2.
**We did not trace its other failures:** `deaf-consumers` three times, `delays-due-together`, two nacks in `broadcast-many` (one of them after the standstills), `TestDelaysHoldThroughFaults`, `TestDelaysAndPrioritiesUnderFaults`,
`TestReplaceADeadMachine` and `TestABlockedDrain`. None came again.

A run of CI at `58260c3` failed at the same time. The standstill of 18 s fell within `TestFeaturesOutliveTheirLeader/killed`, which found that its leaders had changed.
In `restarts-5` of `test/blackbox`, queues did not confirm within 20 s. The standstill of 16 s probably fell within it, but we have not seen its logs.
