package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// lastFencesMax is how many fences the metadata remembers. It forgets the oldest first, and keeps only their latest epoch for each node.
const lastFencesMax = 1 << 15

// SaveFences keeps the last fences of a sealed queue, for gateways that hear of its end only from the metadata. It needs version.Fourth.
type SaveFences struct {
	Group  ident.Group
	Fences []queue.LastFence
}

type savedFence struct {
	_     struct{} `cbor:",toarray"`
	Group ident.Group
	Fence queue.LastFence
}

func (c SaveFences) apply(s *State) (r Result, _ *Error) {
	known := s.FencesOf(c.Group)
	for _, f := range c.Fences {
		if !s.Nodes.hasOutlived(f) && !slices.Contains(known, f) {
			s.LastFences, r.Changed = append(s.LastFences, savedFence{Group: c.Group, Fence: f}), true
		}
	}
	if excess := len(s.LastFences) - lastFencesMax; excess > 0 {
		s.forgetFences(excess)
	}
	return r, nil
}

func (s *State) forgetFences(count int) {
	forgotten := slices.Clone(s.ForgottenFences)
	for _, saved := range s.LastFences[:count] {
		f := queue.LastFence{Gateway: saved.Fence.Gateway, Epoch: saved.Fence.Epoch}
		if i := slices.IndexFunc(forgotten, func(o queue.LastFence) bool { return o.Gateway == f.Gateway }); i < 0 {
			forgotten = append(forgotten, f)
		} else if forgotten[i].Epoch.Compare(f.Epoch) < 0 {
			forgotten[i] = f
		}
	}
	s.LastFences, s.ForgottenFences = s.LastFences[count:], slices.DeleteFunc(forgotten, s.Nodes.hasOutlived)
}

// hasOutlived reports whether a fence's node has restarted since.
func (t *NodeTable) hasOutlived(f queue.LastFence) bool {
	gateway, _ := t.Get(f.Gateway)
	return gateway.Boot > f.Epoch.Boot
}

// FencesOf returns what SaveFences has kept of a queue, and then what it may have forgotten.
func (s *State) FencesOf(g ident.Group) (fences []queue.LastFence) {
	for i := range s.LastFences {
		if f := &s.LastFences[i]; f.Group == g {
			fences = append(fences, f.Fence)
		}
	}
	return append(fences, s.ForgottenFences...)
}
