package controller_test

import (
	"fmt"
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
