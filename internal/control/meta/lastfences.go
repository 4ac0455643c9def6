package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// lastFencesMax is how many fences the metadata remembers. It forgets the oldest first.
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
		gateway, _ := s.Node(f.Gateway)
		if hasRestarted := gateway.Boot > f.Epoch.Boot; !hasRestarted && !slices.Contains(known, f) {
			s.LastFences, r.Changed = append(s.LastFences, savedFence{Group: c.Group, Fence: f}), true
		}
	}
	s.LastFences = s.LastFences[max(len(s.LastFences)-lastFencesMax, 0):]
	return r, nil
}

// FencesOf returns what SaveFences has kept of a queue.
func (s *State) FencesOf(g ident.Group) (fences []queue.LastFence) {
	for i := range s.LastFences {
		if f := &s.LastFences[i]; f.Group == g {
			fences = append(fences, f.Fence)
		}
	}
	return fences
}
