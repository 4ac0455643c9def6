package queue

import "github.com/drover-mq/drover/internal/base/ident"

// A LastFence says that a queue has taken back a session's deliveries through some number.
type LastFence struct {
	_       struct{} `cbor:",toarray"`
	Gateway ident.Node
	Epoch   Epoch
	Through uint64
}

// IsForgotten reports whether it only says that the metadata has forgotten some fence of the gateway's sessions through Epoch.
func (f LastFence) IsForgotten() bool { return f.Through == 0 }

// LastFences returns one for each session that has had a fence after a delivery.
func (q *Queue) LastFences() (fences []LastFence) {
	for _, s := range q.sessions {
		if s.FencedThrough > 0 {
			fences = append(fences, LastFence{Gateway: s.Gateway, Epoch: s.Epoch, Through: s.FencedThrough})
		}
	}
	return fences
}
