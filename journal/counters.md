# Where a message went, who is loud, and what a drain cost

[docs/internals/counters.md](../docs/internals/counters.md) has the rules.
