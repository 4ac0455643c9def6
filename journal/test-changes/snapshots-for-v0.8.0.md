# Tests of snapshots that were changed for v0.8.0

| test | change | why |
|---|---|---|
| the log's `TestCrashAnywhere`, `TestFailedWritesLoseNothing`, `TestHarmToOneFileCostsOnlyEntriesThatCanBeNamed`, `TestAHoleIsReportedAndRevivesNothing` and `TestAStreamThatIsSetAsideCanBeReadBack` | Each has half as many seeds again, in which checkpoints have parts. The old seeds play as before. | To cover parts. |
| the tests of `multiraft` and `fill`, and the simulator's storms | Their large states now go in parts. | That is the newest version's way. The storms of upgrades still send whole ones. |
