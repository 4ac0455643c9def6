// Package vouch brings every machine the vouchers that any has made, so that a client which moves needs no password hash.
//
// A node sends its new vouchers to the metadata leader's node, which passes them to all others. A node that has
// just started, or has missed some, copies those of a voter that has more. Both use links that exist anyway.
// Nothing is acknowledged: a voucher that is lost costs one hash. See journal/logins-after-a-move.md.
package vouch

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
)

const (
	sendPeriod    = 100 * time.Millisecond
	comparePeriod = 10 * time.Second
	// underWay is how long a voucher may take from a voter to this node. Only if this one still has fewer has it missed any.
	underWay = 3 * sendPeriod
	// pagePatience is how long a voter may take over a page, before another may be asked.
	pagePatience = 2 * time.Second
	// listMax vouchers take about 0.3 ms to learn.
	listMax = 4096
)

// A message is its kind, a number and a list of vouchers. All need version.Sixth.
const (
	toLeader = iota
	fromLeader
	askCount
	count   // how many the sender has
	askPage // the number of its first voucher
	page    // that of the next page's
)

// Feed is the node's link to the metadata.
type Feed interface {
	Cluster() *meta.Cluster
	Connected() bool
}

type spreader struct {
	loop     loop.Loop
	mesh     *peer.Mesh
	feed     Feed
	vouchers *auth.Vouchers

	compareAt time.Duration
	// source is the voter that is being copied, until copyingUntil.
	source       ident.Node
	copyingUntil time.Duration
}

// Start must be called on the loop of a machine's first cell.
func Start(l loop.Loop, mesh *peer.Mesh, feed Feed, vouchers *auth.Vouchers) {
	s := &spreader{loop: l, mesh: mesh, feed: feed, vouchers: vouchers}
	mesh.Handle(peer.Logins, s.receive)
	loop.Every(l, sendPeriod, s.tick)
}

func (s *spreader) isActive() bool {
	c := s.feed.Cluster()
	return c != nil && c.Upgrade.Active >= version.Sixth
}

func (s *spreader) send(to ident.Node, kind byte, number uint64, list []byte) {
	if to != s.mesh.Self() {
		s.mesh.Send(to, peer.Logins, wire.Uint([]byte{kind}, number), list)
	}
}

func (s *spreader) tick() {
	if !s.isActive() || !s.feed.Connected() {
		return
	}
	c := s.feed.Cluster()
	self, _ := c.Node(s.mesh.Self()) // One that is hidden is told of none, and would copy all again and again.
	if now := s.loop.Now(); now >= s.compareAt && !self.Hidden() {
		s.compareAt = now + comparePeriod
		for _, voter := range c.Voters {
			s.send(voter, askCount, 0, nil)
		}
	}
	switch list := s.vouchers.TakeUnsent(listMax); {
	case len(list) == 0:
	case c.Leader != s.mesh.Self():
		s.send(c.Leader, toLeader, 0, list)
	default:
		for _, n := range c.Nodes {
			if n.IsFirst() && !n.Hidden() && !n.Down {
				s.send(n.ID, fromLeader, 0, list)
			}
		}
	}
}

func (s *spreader) receive(from ident.Node, msg []byte) {
	r := wire.NewReader(msg)
	kind, number := r.Byte(), r.Uint()
	list := r.Take(r.Len())
	if r.Err() != nil || !s.isActive() { // The previous release asks questions of another form.
		return
	}
	switch kind {
	case toLeader, fromLeader:
		s.vouchers.Learn(list, kind == toLeader)
	case askCount:
		s.send(from, count, uint64(s.vouchers.Count()), nil)
	case count:
		if s.lacks(number) {
			s.loop.After(underWay, func() { s.copyFrom(from, number) })
		}
	case askPage:
		list, next := s.vouchers.Page(number, listMax)
		s.send(from, page, next, list)
	case page:
		s.takePage(from, number, list)
	}
}

func (s *spreader) lacks(theirCount uint64) bool { return uint64(s.vouchers.Count()) < theirCount }

func (s *spreader) copyFrom(voter ident.Node, theirCount uint64) {
	if s.lacks(theirCount) && s.loop.Now() >= s.copyingUntil {
		s.source = voter
		s.askPage(0)
	}
}

func (s *spreader) askPage(number uint64) {
	s.copyingUntil = s.loop.Now() + pagePatience
	s.send(s.source, askPage, number, nil)
}

func (s *spreader) takePage(from ident.Node, next uint64, list []byte) {
	s.vouchers.Learn(list, false)
	switch {
	case from != s.source:
	case len(list) > 0:
		s.askPage(next)
	default: // Another voter may have more still.
		s.source, s.copyingUntil, s.compareAt = 0, 0, 0
	}
}
