# The metadata in a drain

**Problem.** In a rack's drain [at full size](where-the-time-goes.md) the metadata's leader had committed its plan only after 2.6 s, and the hung newcomer's share after 3.1. The metadata's own copy had moved after 10.5 s. The whole job may take 3.

Each of those was a chain of steps that each waited for a round trip, or for a turn of a busy loop.

| what | steps before | after |
|---|---|---|
| the entries of a plan of 9,437 placements | 17 | 3 |
| turns that pack the members of 500,000 copies | 330 | 20 batches, off the loop |
| the metadata's parts; returns to each loop | 254; 254 | 62; 16 |
| rounds in which 280 cells subscribe to a new leader | 18 | 4 |

[Two tests](test-changes/metadata-speed-for-v0.8.0.md) have changed with this.
