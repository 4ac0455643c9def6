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
