package queuehost

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

const lastFencesMax = 1 << 14

// lastFences outlast the copies of deleted queues. A gateway that was cut off must still learn which of its deliveries went back,
// or it would store the results of jobs that another worker has done. The oldest are forgotten first.
type lastFences struct {
	through map[fencedSession]uint64
	order   []fencedSession
}

type fencedSession struct {
	group   ident.Group
	gateway ident.Node
	epoch   queue.Epoch
}

func (f *lastFences) keep(g ident.Group, sessions []*queue.Session) {
	if f.through == nil {
		f.through = map[fencedSession]uint64{}
	}
	for _, s := range sessions {
		if s.FencedThrough == 0 {
			continue
		}
		if len(f.order) == lastFencesMax {
			delete(f.through, f.order[0])
			f.order = f.order[1:]
		}
		key := fencedSession{g, s.Gateway, s.Epoch}
		f.through[key], f.order = s.FencedThrough, append(f.order, key)
	}
}
