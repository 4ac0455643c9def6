# After a blackout

**Problem.** With 54,000 copies on each node, confirms took 14 to 15 s at p99 after all nodes were started. The target is that queues in use confirm as usual after 3 s.
