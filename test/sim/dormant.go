package sim

import (
	"math/rand/v2"

	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// drowse puts copies to sleep at the ends of turns, however busy they are, and wakes them in the middle of steps.
// That must change nothing,
// so it draws on randomness of its own, and a seed sends the same frames with it and without.
type drowse struct {
	whim *rand.Rand
	// sleepOneIn is the chance that a copy is told to sleep after a turn of its node. Zero leaves it to the node.
	sleepOneIn int
	// wakeOneIn is the same for waking.
	wakeOneIn int
}

func newDrowse(seed uint64) drowse {
	return drowse{rand.New(rand.NewPCG(seed, 0)), []int{30, 300, 3000}[seed%3], []int{0, 30, 300, 3000, 0}[seed%5]}
}

func (d drowse) byChance(oneIn int) bool { return oneIn != 0 && d.whim.IntN(oneIn) == 0 }

func (c *cluster) lull(w *watcher) {
	if c.byChance(c.wakeOneIn) {
		w.group.Wake()
	}
	if !c.byChance(c.sleepOneIn) {
		return
	}
	g := w.group
	raftSlept := g.Dormant()
	g.Sleep()
	role := "followers"
	if g.Leading() {
		role = "leaders"
	}
	if !raftSlept && g.Dormant() {
		c.counts[role+" that dropped their Raft"]++
	}
}

// Salvages implements multiraft.Salvaged.
func (w *watcher) Salvages() uint64 {
	if m, ok := w.Machine.(multiraft.Salvaged); ok {
		return m.Salvages()
	}
	return 0
}
