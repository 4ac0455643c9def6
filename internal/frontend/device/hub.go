// Package device is what MQTT's packets mean, without the sockets. It runs on the loop, over package broker.
//
//	a session        a queue: durable with an expiry, or exclusive if the session is clean
//	a subscription   a binding from amq.topic
//	PUBACK           a confirm, and from the client an ack
//	DUP              the redelivered flag
//
// The metadata has the rest: which connection holds each client ID, its will, and the retained messages.
// A [Conn] is one connection. The [Hub] finishes connections for their successors, and sends the wills of its own
// node and of those that have failed. docs/mqtt.md has the promises, and journal/mqtt.md the alternatives.
package device

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
)

// DefaultSessionExpiry is how long a persistent session outlasts its last connection.
const DefaultSessionExpiry = 7 * 24 * time.Hour

const (
	// rollPeriod is how often a node asks what it has missed: connections that others have ended, and wills to send.
	rollPeriod = time.Second
	// orphanGrace is how long a node must have been down before its clients are given up.
	orphanGrace = 5 * time.Second
	// vouchLasts is how long a roll call shows that no other node has sent the will of a client which is still here. It is less than orphanGrace.
	vouchLasts = 3 * time.Second
	// takeoverPatience is how long a new connection waits for a word from the node of an earlier one. That says within
	// busyAfter if it needs longer. busyMax is well beyond what it can need after the last packet, unless it cannot reach the metadata.
	takeoverPatience = 2 * time.Second
	busyAfter        = 500 * time.Millisecond
	busyMax          = 10 * time.Second
	// errandsMax is how many wills a node sends at once before it stops adopting more.
	errandsMax = 4096
	// sendingMax is how many of a vhost's wills may wait in a node before that takes no further client with one.
	sendingMax = 1 << 15
)

// Metadata is what devices need of *feed.Client.
type Metadata interface {
	Cluster() *meta.Cluster
	DoIf(cmd meta.Command, wanted func() error, done func(meta.Result, error))
	RollCall(q meta.RollQuery, done func(*meta.RollCall, error))
	Bequeath(b meta.Bequest, done func())
	Retained(q meta.RetainedQuery, done func(*meta.RetainedPage, error))
}

// Hub is what the MQTT connections of one node share.
type Hub struct {
	loop     loop.Loop
	broker   *broker.Broker
	metadata Metadata
	self     meta.Run
	log      *slog.Logger
	// desk asks a node to finish a connection.
	desk *inquiry.Desk[meta.Predecessor, progress]
	// urges tells a node that acks wait for one of its wills.
	urges *inquiry.Desk[meta.Owner, struct{}]

	// pages is the memory of retained messages on their way to clients.
	pages *fair.Account

	sessionExpiry time.Duration
	// A connection of this run is in conns until it has closed, and then in errands until the metadata has forgotten it.
	conns   map[uint64]*Conn
	errands map[meta.Owner]*errand
	// sending counts, by vhost, the wills that have been published and that some queue has yet to save.
	sending map[string]int
	// roll is that of the last roll call which has covered every connection, or zero.
	roll uint64
	// vouchedAt is when it asked for the last roll call at which it was up. The publishes of those in unvouched wait for the next.
	vouchedAt time.Duration
	unvouched []*Conn
	// downSince has the runs that roll calls have lately named as orphans.
	downSince map[meta.Run]time.Duration
	stats     Stats
}

// fate is what has become of the will of a connection that has ended. OwedWill counts only unless IsSent, which also holds if there was none.
type fate struct {
	IsSent bool
	meta.OwedWill
}

// progress has the fate of a connection if that has ended. IsBusy asks for the question again,
// and IsWorking adds that the connection is still carrying out its client's packets, which has a bound of its own.
type progress struct {
	HasEnded, IsBusy bool
	IsWorking        bool `cbor:",omitempty"`
	Fate             fate
}

// Stats are a hub's gauges and counters.
type Stats struct {
	Connections int
	// Unfinished counts the connections that have closed, and that the metadata still knows.
	Unfinished       int
	Takeovers, Wills uint64
}

// NewHub returns a hub that does nothing until Start. pageBytesMax is as for Resize, and zero means a default.
func NewHub(l loop.Loop, b *broker.Broker, metadata Metadata, mesh *peer.Mesh, self meta.Run, pageBytesMax int64, log *slog.Logger) *Hub {
	h := &Hub{loop: l, broker: b, metadata: metadata, self: self, log: log, conns: map[uint64]*Conn{}, errands: map[meta.Owner]*errand{}}
	h.downSince, h.sending = map[meta.Run]time.Duration{}, map[string]int{}
	h.pages = fair.NewAccount(cmp.Or(pageBytesMax, 256<<20), modestBytes)
	h.urges = inquiry.New(l, mesh, peer.Wills, func(o meta.Owner, _ func(struct{})) { h.urged(o) })
	h.desk = inquiry.New(l, mesh, peer.Devices, func(p meta.Predecessor, reply func(progress)) {
		if p.Sender != self {
			reply(progress{})
			return
		}
		busy := l.After(busyAfter, func() {
			c := h.conns[p.Owner.Connection]
			reply(progress{IsBusy: true, IsWorking: c != nil && c.owner == p.Owner && c.state < aborted})
		})
		h.finish(p.Owner, func(f fate) {
			if busy.Pending() {
				busy.Stop()
				reply(progress{HasEnded: true, Fate: f})
			}
		})
	})
	return h
}

// Resize bounds the retained messages that clients have yet to be sent.
func (h *Hub) Resize(pageBytesMax int64) { h.pages.SetLimit(pageBytesMax) }

// Start is for a node that takes MQTT's clients. It then also sends the wills of nodes that have failed.
func (h *Hub) Start(sessionExpiry time.Duration) {
	h.sessionExpiry = sessionExpiry
	h.loop.Within(rollPeriod, h.callRoll)
}

// Stats describes the hub.
func (h *Hub) Stats() Stats {
	s := h.stats
	s.Connections, s.Unfinished = len(h.conns), len(h.errands)
	return s
}

func (h *Hub) checkVersion() *meta.Error {
	cluster := h.metadata.Cluster()
	if cluster == nil {
		return meta.Errorf(meta.Unavailable, "this node has not yet heard from its cluster")
	}
	return meta.CheckDevices(cluster.Upgrade.Active)
}

func (h *Hub) isSeventh() bool { return h.metadata.Cluster().Upgrade.Active >= version.Seventh }

// finish ends a connection, and sends its will. done is as for oust.
func (h *Hub) finish(o meta.Owner, done func(fate)) {
	if c := h.conns[o.Connection]; c != nil && c.owner == o {
		c.oust(done)
	} else {
		h.errandFor(o).await(done).claim()
	}
}

// succeed waits until an earlier connection has ended, or its node has not answered, which then learns of the end from a roll call.
// Silence decides nothing about a will. It only makes this node ask the metadata. isSilent says that the node has just been asked in vain.
func (h *Hub) succeed(p meta.Predecessor, isSilent bool, done func(fate)) {
	answered := func(f fate, isAnswered bool) {
		switch {
		case isAnswered:
			done(f)
		case p.WillKey != "":
			h.errandFor(p.Owner).await(done).claim()
		default:
			done(fate{IsSent: true})
		}
	}
	if isSilent {
		answered(fate{}, false)
	} else {
		h.askToFinish(p, answered)
	}
}

// askToFinish has a node end a connection, and waits for as long as that one carries out its client's packets.
func (h *Hub) askToFinish(p meta.Predecessor, done func(_ fate, isAnswered bool)) {
	h.askToFinishBy(h.loop.Now()+busyMax, p, done)
}

func (h *Hub) askToFinishBy(deadline time.Duration, p meta.Predecessor, done func(_ fate, isAnswered bool)) {
	switch n, _ := h.metadata.Cluster().Node(p.Sender.Node); {
	case p.Sender == h.self:
		h.finish(p.Owner, func(f fate) { done(f, true) })
	case n.Down || n.Boot > p.Sender.Boot:
		done(fate{}, false)
	default:
		h.desk.Ask(p.Sender.Node, p, takeoverPatience, func(answer progress, _ bool) {
			switch {
			case answer.IsWorking:
				h.askToFinish(p, done)
			case answer.IsBusy && h.loop.Now() < deadline:
				h.askToFinishBy(deadline, p, done)
			default:
				done(answer.Fate, answer.HasEnded)
			}
		})
	}
}

func (h *Hub) callRoll() {
	if h.checkVersion() != nil {
		h.loop.Within(rollPeriod, h.callRoll)
		return
	}
	askedAt := h.loop.Now()
	h.metadata.RollCall(meta.RollQuery{Run: h.self, Roll: h.roll, WantsHolders: h.roll == 0 && len(h.conns) > 0}, func(call *meta.RollCall, err error) {
		if err != nil {
			h.loop.Within(rollPeriod, h.callRoll)
			return
		}
		if !call.IsSame {
			h.checkHolders(call, askedAt)
		}
		h.vouch(askedAt)
		loop.InParts(h.loop, call.Due, func(part []meta.Owner, isLast bool) {
			for _, o := range part {
				h.finish(o, nil)
			}
			if isLast {
				h.adopt(call.Orphans)
			}
		})
	})
}

// vouch follows a roll call, whose strays have been unseated.
func (h *Hub) vouch(askedAt time.Duration) {
	if self, _ := h.metadata.Cluster().Node(h.self.Node); self.Down { // Its clients may be given up at any moment.
		return
	}
	waiting := h.unvouched
	h.vouchedAt, h.unvouched = askedAt, nil
	loop.InParts(h.loop, waiting, func(part []*Conn, _ bool) {
		for _, c := range part {
			c.awaitsVouch = false
			c.Resume()
		}
	})
}

// checkHolders ends the connections that the metadata no longer knows, and has it forget those that this node does not.
func (h *Hub) checkHolders(call *meta.RollCall, askedAt time.Duration) {
	h.roll = call.Roll
	var strays []uint64
	for number, c := range h.conns {
		switch _, isHolder := slices.BinarySearch(call.Holders, number); {
		case isHolder:
		case c.attachedAt != 0 && c.attachedAt < askedAt:
			strays = append(strays, number)
		default: // The answer may be older than its claim to the client ID, or not.
			h.roll = 0
		}
	}
	slices.Sort(strays)
	for _, number := range strays {
		h.conns[number].isUnseated = true
	}
	for _, number := range call.Holders {
		if h.conns[number] == nil {
			strays = append(strays, number)
		}
	}
	loop.InParts(h.loop, strays, func(part []uint64, _ bool) {
		for _, number := range part {
			h.finish(meta.Owner{Node: h.self.Node, Boot: h.self.Boot, Connection: number}, nil)
		}
	})
}

// adopt takes over some connections of a run that has failed, and then goes on to the next roll call.
func (h *Hub) adopt(orphans []meta.Orphan) {
	now := h.loop.Now()
	maps.DeleteFunc(h.downSince, func(r meta.Run, _ time.Duration) bool {
		return !slices.ContainsFunc(orphans, func(o meta.Orphan) bool { return o.Run == r })
	})
	for _, o := range orphans {
		if h.downSince[o.Run] == 0 {
			h.downSince[o.Run] = now
		}
	}
	i := slices.IndexFunc(orphans, func(o meta.Orphan) bool { return o.IsOver || now-h.downSince[o.Run] >= orphanGrace })
	if i < 0 || len(h.errands) >= errandsMax {
		h.loop.Within(rollPeriod, h.callRoll)
		return
	}
	h.metadata.DoIf(meta.AdoptDevices{Of: orphans[i].Run, Sender: h.self}, nil, func(meta.Result, error) { h.loop.After(loop.Grain, h.callRoll) })
}
