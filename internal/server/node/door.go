package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

const (
	doorPeriod = 250 * time.Millisecond
	// A retired node spreads its clients' reconnections over evictOverMin. It takes evictPerPassword for each user
	// if that is longer, since the other nodes must hash their passwords, at some 70 a second on 8 cores.
	// The metadata counts on evictOverMax: see evictionLasts in package controller.
	evictOverMin     = 10 * time.Second
	evictOverMax     = 20 * time.Second
	evictPerPassword = 5 * time.Millisecond
	// portsCloseAfter lets a load balancer that follows /readyz drop the node first. HAProxy would
	// try a closed port again for three seconds, while a client that is hung up on comes back at once.
	portsCloseAfter = time.Second
	// A node that has not joined after joinPatience says so, every joinReminder.
	joinPatience = 3 * time.Second
	joinReminder = time.Minute
)

// Why a node takes no clients.
var (
	errJoining     = errors.New("the node has not yet reached the metadata leader")
	errRetired     = errors.New("the node has been drained")
	errMaintenance = errors.New("the node is in maintenance")
	errCutOff      = errors.New("the node is cut off from its cluster")
	errStalled     = errors.New("the node's disk has stopped syncing")
	errTooSick     = errors.New("the node is far slower than the others, and keeps its clients waiting")
	errUseless     = errors.New("the node reaches no queue and no metadata majority, or its disk has stalled")
	errFrozen      = errors.New("the node's event loop is standing still")
	errHung        = errors.New("the node's event loop is stuck")
	errStopping    = errors.New("the node is stopping")
)

// door is whether a node takes clients.
type door struct {
	shutBecause atomic.Pointer[error]
	amqpPorts   []*port
	openAt      time.Time // when it last took clients
	portFailure string    // the last that was logged
}

// shut turns clients away for a reason, and soon closes the AMQP ports. It opens them if there is no reason.
func (n *node) shut(why error) {
	// A node that is joining turns clients away by itself, with a better message.
	open := why == nil || why == errJoining
	n.gateway.Load().SetAccepting(open)
	if open {
		n.openAt = time.Now()
		why = cmp.Or(n.openPorts(), why)
	} else if time.Since(n.openAt) > doorPeriod+portsCloseAfter {
		n.closePorts()
	}
	n.shutBecause.Store(&why)
}

func (n *node) closePorts() {
	for _, p := range n.amqpPorts {
		_ = p.setListening(false) // It no longer listens, whatever the error.
	}
}

func (n *node) openPorts() error {
	for _, p := range n.amqpPorts {
		if err := p.setListening(true); err != nil {
			if n.portFailure != err.Error() {
				n.portFailure = err.Error()
				n.config.Log.Error("cannot take clients; stop whatever listens on that port", "error", err)
			}
			return fmt.Errorf("the node cannot listen for AMQP clients again: %w", err)
		}
	}
	return nil
}

// keepDoor admits, blocks and evicts clients as the core says, until the node stops.
func (n *node) keepDoor(ctx context.Context) {
	gateway := n.gateway.Load()
	var stopEvicting context.CancelFunc
	remindAt := time.Now().Add(joinPatience)
	for {
		select {
		case <-nextPeriod(doorPeriod):
		case <-ctx.Done():
		case <-n.alive.Done():
		}
		why, leaving := n.unready(), false
		if ctx.Err() == nil && n.alive.Err() == nil {
			n.shut(why)
			n.followDivision()
			blocked := n.pressure()
			gateway.SetBlocked(blocked)
			n.core.Health.Set(health.PublishersBlocked, blocked != "", "publishers are blocked: %s", blocked)
			leaving = why == errRetired || why == errMaintenance
		}
		// Not gradually, as nobody here is being served; and each time, for those who were just coming in.
		switch {
		case n.watchdog.hung():
			gateway.HangUp("this node is stuck; connect to another")
		case why == errCutOff:
			gateway.Expel("this node is cut off from its cluster; connect to another")
		case why == errStalled:
			gateway.Expel("this node's disk has stopped syncing; connect to another")
		case why == errTooSick:
			gateway.Expel("this node is too slow to serve its clients; connect to another")
		}
		if why == errJoining && n.first == nil && time.Now().After(remindAt) {
			remindAt = time.Now().Add(joinReminder)
			n.config.Log.Warn("taking no clients yet", "reason", web.NotJoined(n.core.Feed.Cluster()).Reason, "join", n.config.Join)
		}
		if why == version.ErrOutdated && n.first == nil && time.Now().After(remindAt) {
			remindAt = time.Now().Add(joinReminder)
			n.config.Log.Error("taking no clients", "reason", why)
		}
		switch {
		case leaving && stopEvicting == nil:
			n.config.Log.Info("closing client connections gradually", "reason", why)
			stopEvicting = n.evict()
		case !leaving && stopEvicting != nil:
			stopEvicting()
			stopEvicting = nil
		}
		if ctx.Err() != nil || n.alive.Err() != nil {
			return
		}
	}
}

func (n *node) evict() context.CancelFunc {
	ctx, cancel := context.WithCancel(n.alive)
	go n.gateway.Load().Evict(ctx, evictionPeriod(n.verifier))
	return cancel
}

func evictionPeriod(v *auth.Verifier) time.Duration {
	return min(max(evictOverMin, time.Duration(v.CountRight())*evictPerPassword), evictOverMax)
}

// impaired says why a node that takes clients should not be sent any. These states may
// pass at any moment, so they fail the readiness check and turn nobody away.
func (n *node) impaired() error {
	switch {
	case n.watchdog.frozen():
		return errFrozen
	case n.core.ServesNobody():
		return errUseless
	}
	return nil
}

func (n *node) anyImpaired() (why error) {
	for _, cell := range n.cells() {
		why = cmp.Or(why, cell.impaired())
	}
	return why
}

func (n *node) unready() error {
	self, known := n.core.Self()
	switch {
	case slices.ContainsFunc(n.cells(), func(cell *node) bool { return cell.watchdog.hung() }):
		return errHung
	case slices.ContainsFunc(n.cells(), func(cell *node) bool { return cell.core.CutOffByDisk() }):
		return errStalled
	case n.anyCellIsTooSick(): // Even a drained node then has no time to let them go gradually.
		return errTooSick
	case self.State >= meta.Drained, self.Superseded:
		return errRetired
	case self.Maintenance:
		return errMaintenance
	case n.core.ActiveVersion().IsOutdated():
		return version.ErrOutdated
	case !known || !n.core.Joined() || !n.core.Feed.Cluster().CanCheckLogins() || n.first == nil && !n.siblings.haveJoined():
		return errJoining
	case n.anyCellIsCutOff():
		return errCutOff
	}
	return nil
}

// pressure says why all of this node's publishers must wait, if they must.
func (n *node) pressure() string {
	if n.first == nil {
		n.siblings.lowOnMemory.Store(n.memory.check(n.config.MemoryBytes, n.core.Health))
	}
	if n.siblings.lowOnMemory.Load() {
		return "low on memory"
	}
	return ""
}
