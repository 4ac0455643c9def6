# Restarts

- Two planted bugs, "the timer" and "another disk at a member's address is its answer", are planted one line away from where they were, since those lines of `rejoiner.go` changed. The bugs and their catchers are the same.
- The model of convoys went with convoys. `test/model/shelves_test.go` checks shelves.
