# Tests that changed with trunks and the door

| test | change | why |
|---|---|---|
| Every storm and scene of the simulator that has cells | Machines listen for trunks. Half of the seeds use them from the start, a quarter once the cluster has grown by a machine, and the rest from eight machines on. Cuts, deafness, bad links and zones apply to a machine's trunks. | That is what real machines do. The seeds play other stories than before, since the trunks' loop draws random numbers. No limit changed. |
| The model of a cluster in `session/width_test.go` | It tells the door whether messages have waited for a whole period, and no longer whether any has waited at all. | The door is now told that. No limit changed. |
| `TestUpgradeFromThePreviousRelease` and its relatives | They take further arguments for the nodes from `-roll.args`, which is empty by default. | So that a roll can be played with cells. |
