package feed

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A node confirms messages only in a run that the metadata has registered. If a leader has no record of that run, the node has
// served in another history, of which that leader's decisions take no account. So it is told before it hears any of them.

const registeredKey = "feed/registered"

// NoteRegistered says that the metadata has registered this run. The caller makes no promise before this.
func (c *Client) NoteRegistered() {
	if c.lastRegistered() != c.mesh.Boot() {
		c.store.Put(registeredKey, wire.Uint(nil, c.mesh.Boot()))
	}
}

// OnOtherHistory has f called before the node joins a history that lacks its last registered run. It joins once f has called done.
func (c *Client) OnOtherHistory(f func(done func())) { c.onOtherHistory = f }

func (c *Client) lastRegistered() ident.Boot {
	return ident.Boot(wire.NewReader(c.store.Get(registeredKey)).Uint())
}

func (c *Client) onDenied(leader ident.Node, run ident.Boot) {
	if run != c.lastRegistered() {
		return
	}
	c.onOtherHistory(func() {
		c.store.Put(registeredKey, wire.Uint(nil, ident.Boot(0)))
		c.subscribe(leader)
	})
}

// SawAlone reports whether a founder has turned this run away for being its cluster's second node, and no run of that founder has
// been heard since but its present one. A founder grows only once a node in its --join has heard it, so none has grown on this node's account.
func (c *Client) SawAlone(founder ident.Node) bool { return founder == c.loner && c.lonerRestarts <= 1 }
