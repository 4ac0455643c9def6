# What the final commit was put through

All of this ran on `b691ee7`, on seeds that had not been used, and nothing was run twice. Later commits change only documents, one alert rule and the
black-box checker.

| check | how much | result |
|---|---|---|
| simulator, `make sim SEEDS=2000000:2020000` | 20,000 seeds | passed |
| `drover-lab chaos --seed 11000 --runs 75` | 3.0 million confirmed | passed |
| the same from 11100, with `--nodes 16 --racks 4 --queues 1000 --rate 2500` | 20 runs, 4.8 million | passed |
| the same from 11200, with `--nodes 48 --racks 6 --queues 12000 --rate 3000` | 5 runs, 2.2 million | passed |
| [the independent black-box check](final-black-box-check.md), with two kept seeds | 265 runs, 19 million | one failed, [by the checker's own error](test-changes.md) |
| [true power loss](../docs/performance-scale.md#power-loss), on 6 and 16 machines | 10 cuts, 2.5 million | passed |
| two soaks of an hour, as in `make soak`, seeds 9301 and 9302 | 3.1 million | passed |
| `make planted` | six bugs | all caught |

**Twenty thousand seeds are too few to meet the one known failure**, which comes about once in 40,000 ([simulator.md](simulator.md)). And the 666,750 seeds
just before the freeze found five other bugs, one of them two leaders of the metadata. So more are likely to remain.

## Is it level?

Means for a node, by thirds of each soak:

| soak | memory, MiB | disk, MiB | open files |
|---|---|---|---|
| 9301: an hour of every fault, at 400 messages a second | 68, 71, 75 | 44, 51, 62 | 47, 49, 49 |
| 9302: the same with no restarts | 81, 88, 94 | 44, 54, 61 | 47, 49, 49 |
