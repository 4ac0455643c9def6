package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

const (
	doorPeriod = 250 * time.Millisecond
	// evictOver spreads the reconnections of a retired node's clients.
	evictOver = 10 * time.Second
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
	errUseless     = errors.New("the node reaches no queue and no metadata majority, or its disk has stalled")
	errFrozen      = errors.New("the node's event loop is standing still")
	errStopping    = errors.New("the node is stopping")
)

// door is whether a node takes clients.
type door struct {
	shutBecause atomic.Pointer[error]
	amqpPorts   []*port
	portFailure string // the last that was logged
}

// shut closes the AMQP ports for a reason, or opens them if there is none.
func (n *node) shut(why error) {
	// A node that is joining turns clients away by itself, with a better message.
	open := why == nil || why == errJoining
	n.gateway.Load().SetAccepting(open)
	for _, p := range n.amqpPorts {
		if err := p.setListening(open); err != nil && open {
			why = fmt.Errorf("the node cannot listen for AMQP clients again: %w", err)
			if n.portFailure != why.Error() {
				n.portFailure = why.Error()
				n.config.Log.Error("cannot take clients; stop whatever listens on that port", "error", err)
			}
		}
	}
	n.shutBecause.Store(&why)
}

// keepDoor admits, blocks and evicts clients as the core says, until the node stops.
func (n *node) keepDoor(ctx context.Context) {
	gateway, ticker := n.gateway.Load(), time.NewTicker(doorPeriod)
	defer ticker.Stop()
	var stopEvicting context.CancelFunc
	remindAt := time.Now().Add(joinPatience)
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		case <-n.alive.Done():
		}
		why, leaving := n.unready(), false
		if ctx.Err() == nil && n.alive.Err() == nil {
			n.shut(why)
			blocked := n.pressure()
			gateway.SetBlocked(blocked)
			n.core.Health.Set(health.PublishersBlocked, blocked != "", "publishers are blocked: %s", blocked)
			leaving = why == errRetired || why == errMaintenance
		}
		if why == errCutOff {
			// Not gradually, as nobody here is being served; and each time, for those who were just coming in.
			gateway.Expel("this node is cut off from its cluster; connect to another")
		}
		if why == errJoining && time.Now().After(remindAt) {
			remindAt = time.Now().Add(joinReminder)
			n.config.Log.Warn("taking no clients yet", "reason", web.NotJoined(n.core.Feed.Cluster()).Reason, "join", n.config.Join)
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
	go n.gateway.Load().Evict(ctx, evictOver)
	return cancel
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

func (n *node) unready() error {
	self, known := n.core.Self()
	switch {
	case self.State >= meta.Drained, self.Superseded:
		return errRetired
	case self.Maintenance:
		return errMaintenance
	case !known || !n.core.Joined():
		return errJoining
	case n.core.CutOff():
		return errCutOff
	}
	return nil
}

// pressure says why all of this node's publishers must wait, if they must.
func (n *node) pressure() string {
	if n.memory.check(n.config.MemoryBytes, n.core.Health) {
		return "low on memory"
	}
	return ""
}
