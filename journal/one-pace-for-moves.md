# One pace for moves

**Problem.** At [full size](where-the-time-goes.md) a rack took 11.7 s, while leaders had moves waiting and used a fifth of their cores. On one machine a drain of 100,000 queues had eight times the steady p99.
So the pace was too slow in one place, and too fast in the other.

## How we looked

A temporary build logged each move's turn, steps and end, each confirm, each turn over 3 ms with its largest parts, each slow sync and each collection.
A script laid those out in fifths of a second, and charged each of the slowest 1.4% of the confirms to whatever covered a third of its wait.
`go test ./internal/server/core -run TimeOfAReplacement -cost=40000 -v` plays the main job on 28 simulated nodes with round trips of 16 ms, where computing is free.

- **The steps are not the limit.** The simulated rack took 0.94 s, and 1.5 s with two silent leavers and a hung newcomer.
- **On real machines the single queues sat at the least rate,** of 20 a second for a cell. On twelve machines 5,000 of them took 8.8 s. The mean confirm had risen by over 30% for other reasons: one machine was dead, another sent its clients away, and one publisher was seconds behind.
- **Our first reading of the full-size run was wrong.** We took its rising rate for a ramp, and its late steps for waits between steps. But only the start of a move waits. Status counts a placement group as moved when its last queue has, so a constant rate of single queues shows as a rising one.
- **On one machine the pain was in the first 0.4 s,** when all shelves went at their own fixed pace. The feedback then cut the single queues, which had not caused it, and took 1.4 s to recover.
