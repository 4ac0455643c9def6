package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Nodes fall silent while the metadata is too slow to mark them down. From 7 s on all is well.
func TestADeclareWhoseFoundersWereSilentIsTakenUpAgain(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRig(t, seed, 30, 3)
			cut := func(on bool) {
				for _, h := range r.hosts {
					h.cut = on && h.copies[ident.MetaGroup] == 0
				}
			}
			cut(true)
			r.commitLag = func() time.Duration { return 7 * time.Second }
			r.world.After(7*time.Second, func() { cut(false); r.commitLag = nil })
			r.world.RunFor(50 * time.Millisecond)
			var err error
			began, answered := r.world.Now(), false
			r.metaLeader().feed.Do(meta.DeclareQueue{VHost: "/", Name: "q", Durable: true}, func(_ meta.Result, e error) { err, answered = e, true })
			r.until("an answer", time.Minute, func() bool { return answered })
			if t.Logf("after %v", r.world.Now()-began); err != nil {
				t.Error(err)
			}
		})
	}
}

// The leader knows that the node is dead, but the metadata takes longer to say so than all the tries last.
func TestTheLastTryFoundsNoQueueOnANodeThatHasBeenFoundDead(t *testing.T) {
	const queues = 60
	r := newRig(t, 1, 4, 4)
	dead := r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return h.copies[ident.MetaGroup] == 0 })]
	dead.cut = true
	r.commitLag = func() time.Duration { return 3 * time.Second }
	r.world.RunFor(50 * time.Millisecond)
	answered := 0
	for i := range queues {
		r.metaLeader().feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(result meta.Result, err error) {
			if answered++; err != nil {
				t.Error(err)
			} else if slices.Contains(result.Queue.InitialMembers, dead.mesh.Self()) {
				t.Errorf("%s was founded on the dead node", result.Queue.Name)
			}
		})
	}
	r.until("the answers", time.Minute, func() bool { return answered == queues })
}
