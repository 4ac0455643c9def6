# `drover safe-to-stop` said yes, and queues stopped with the node.

Status: fixed

## How it showed

- Two nodes reached each other only through the third, and all 30 queues stopped with it.
- Some copies on a restarted node waited to rejoin. Its other copies were needed, since another node had died.

A third case, a voter that was still fetching a backlog, had been mended before.

## Cause

The verdict knew nothing of relays. It counted a rejoining node as down, which is cautious for a node that stays, but made stopping that node look harmless.
It also judged a moving queue by its last reported voters alone, and without its reserves.

## Fix

Any doubt now counts against the stop. A group is safe only if some ready copy that stays reaches a majority of ready copies, without a link that is relayed by a node that stops.
Nodes report their relays for this. A group that is moving needs a majority at its destination too, and one that has lost its leader for long is never safe.

## Test

`TestItIsNotSafeToStopTheOnlyRelay`, `TestItIsNotSafeToStopANodeThatIsRejoining`, and `TestSafeToStopDoesNotCountACopyThatIsBehind` for the earlier case.

## Cost

It says no for a queue's only bridge even where another node could take over as the relay. Mending the link ends that. Reports have a new field.

## Attack

An independent check ran the three original scenes on real processes, which passed, and saw the first two tests fail without their parts of the fix.
