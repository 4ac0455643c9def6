package node

import (
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/net/strangers"
)

// dealer is one of the first cell's listeners for clients. It passes each connection to the cell that has fewest, and returns only the first cell's own.
type dealer struct {
	net.Listener
	first   *node
	dialect gateway.Dialect
	// patientUntil bounds the wait for cells that are starting. A connection stays on its cell, so the quickest must not get them all.
	patientUntil time.Time
}

func (d *dealer) Accept() (net.Conn, error) {
	for {
		conn, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if !d.first.gateway.Load().Accepting() || d.first.anyCellIsCutOff() || d.first.anyCellIsTooSick() { // The cells' doors open and shut at different moments.
			strangers.HangUp(conn)
			continue
		}
		d.awaitCells()
		to := d.next()
		if to == d.first {
			return conn, nil
		}
		to.gateway.Load().Admit(d.dialect, conn)
	}
}

func (d *dealer) awaitCells() {
	for d.first.siblings.awaitAny((*node).knowsItself) {
		if d.patientUntil.IsZero() {
			d.patientUntil = time.Now().Add(cellPatience)
		} else if time.Now().After(d.patientUntil) {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (d *dealer) next() *node {
	open := slices.DeleteFunc(d.first.cells(), func(n *node) bool { return !n.takesClients() })
	if len(open) == 0 {
		return d.first
	}
	// Programs open their connections in patterns, such as a publisher and then a consumer. Taking turns would sort them by kind.
	rand.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
	return slices.MinFunc(open, func(a, b *node) int { return a.gateway.Load().Sockets() - b.gateway.Load().Sockets() })
}

func (n *node) knowsItself() bool {
	_, known := n.core.Self()
	return known
}

func (n *node) takesClients() bool {
	self, known := n.core.Self()
	return known && !self.IsBare() && !self.Superseded && n.gateway.Load().Accepting()
}
