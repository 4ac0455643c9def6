# Tests that changed with [the verdict on health](../one-verdict-on-health.md)

| old | new | why |
|---|---|---|
| `core`: `TestANodeWithASlowDiskLeadsNothing` | the same | It required the warning at the moment of the handover. The handover now comes first. It requires both within 10 s of the fault, where it allowed 90. |
| `core`: `TestNoNodeBlamesItsOwnLinkWhileThePeersNoticesAreOnTheirWay`, which was expected to fail | `TestStatusBlamesNoNodeForASlowNetwork`, and a check in `slowDown` at every step | The old one forbade even a brief handover, which no rule can promise. The new ones forbid every warning that names a node. **A needless handover is allowed,** and `TestAVerdictOnALinkIsWithdrawnOnceThePeersSayThatAllAreSlow` bounds it as before. |
| `Mesh.LinksAreSlow` in `core`'s tests of slowdowns, and in `sim`'s `TestNeitherAShortCutNorAPauseNorASlowPeerMakesANodeSick` | `Verdict().Part == verdict.Links` | The verdict has moved. It is true from the same moment. |
| `Mesh.LinksAreSlow` in `peer`'s `TestTheCellsOfOneSlowMachineAreNotTakenForASlowNetwork` | `HasWorstLinks`, and not `NetworkIsSlow` | The mesh now has only the evidence. |
| `sim`'s lists of faults | five more in each | So every seed takes another course. |
| `sim`: `TestANodeThatDiesBeforeAFenceIsAwaitedAsSilent`, a test of faults | the same, with the same seeds and scene | It wanted `drover proceed-without` in the warning 5 s after a node's start. That command is now [named only after the wait has stood still for 5 s](../evidence-for-an-operator.md), and the wait begins after the start. At the old moment the warning must still name only the dead node, as silent. **The command is required 5 s later than before.** |
