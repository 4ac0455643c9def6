package meta

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// An Unbind or a DeleteExchange can arrive long after its client has given up, connected elsewhere,
// and made its exchanges and bindings again. To remove those would leave confirmed messages without a route.
//
// So each exchange and binding records when a client last asked for it, as a value of State.Routes. A
// removal carries a value that was read while its client still waited, and spares what was asked for since.

// A queue's record can likewise go late: some time after the queue has ended, or has lost its node. Its clients
// may have declared their auto-delete exchanges again by then, and be about to bind. Had the record gone at once, those
// would be new exchanges, which stay until they have had a binding. So a late end spares an exchange that is Redeclared.

// SparedFor is how long such an exchange waits for a declare or a bind. It then goes, as if the queue had ended only now.
// It outlasts the five minutes for which a queue waits for a silent node.
const SparedFor = 8 * time.Minute

// spare begins that wait, if the exchange has just lost its last binding.
func (x *exchange) spare(s *State) {
	if s.Upgrade.Active >= version.Seventh && x.bindings.Len() == 0 {
		x.SparedAt = s.VHosts.Routes
		s.changes.Deserted = append(s.changes.Deserted, x.endOfGrace())
	}
}

func (x *exchange) isInGrace() bool { return x.SparedAt != 0 && !overtaken(x.SparedAt, x.AskedForAt) }

func (x *exchange) endOfGrace() DeleteExchange {
	return DeleteExchange{VHost: x.VHost, Name: x.Name, AsOf: x.SparedAt, AfterGrace: true}
}

// endGrace reports whether the exchange has gone. A delayed one first passes on its messages.
func (x *exchange) endGrace(s *State, sparedAt uint64) bool {
	if !x.isInGrace() || x.SparedAt != sparedAt {
		return false
	}
	x.SparedAt = 0
	v := s.VHosts.vhosts[x.VHost]
	isDropped := s.dropIfDeserted(v, x)
	if isDropped {
		s.unbindAll(v, destination{x.Name, true}, false)
	}
	return isDropped
}

// endsLate reports whether a queue is temporary, and its node has failed or is sending its clients away.
func (t *NodeTable) endsLate(q *Queue) bool {
	isAway := func(id ident.Node) bool {
		n, _ := t.Get(id)
		return n.Down || n.Maintenance || n.Departing()
	}
	return q != nil && q.Temporary() && (isAway(q.Owner.Node) || slices.ContainsFunc(q.Holders(), isAway))
}

// HasAutoDeleteSource reports whether a queue is bound to an auto-delete exchange.
func (t *VHostTable) HasAutoDeleteSource(q *Queue) bool {
	v := t.vhosts[q.VHost]
	if v == nil {
		return false
	}
	for id := range v.inbound.all(destination{name: q.Name}) {
		if v.exchanges[id.source].AutoDelete {
			return true
		}
	}
	return false
}

// removal is a command that has such a value.
type removal interface{ asOf(routes uint64) Command }

func (c Unbind) asOf(routes uint64) Command         { c.AsOf = routes; return c }
func (c DeleteExchange) asOf(routes uint64) Command { c.AsOf = routes; return c }

// beforeAll is earlier than anything that can be removed, so a removal as of then only reads the counter.
const beforeAll = 1

// removalTriesMax ends the removal of something that other clients keep asking for.
const removalTriesMax = 1000

// ErrWithdrawn ends a command whose client has gone.
var ErrWithdrawn = Errorf(Unavailable, "the request was withdrawn")

// Unwatched says that a command goes on although nobody waits for it. It yields to whatever has been asked for since SentAt.
type Unwatched struct {
	// SentAt is when its client asked, by the node's clock.
	SentAt time.Duration
	// MustApply says that it is never given up. Any other is, once it is overdue or has been overtaken.
	MustApply bool
}

func (Unwatched) Error() string { return "nobody waits for the request" }

// WithoutClient returns what becomes of a command once its client has gone. The client of a declare or a bind may never have meant to wait.
func WithoutClient(cmd Command, sentAt time.Duration) error {
	if _, isRemoval := cmd.(removal); isRemoval || len(Subjects(cmd)) > 0 {
		return ErrWithdrawn
	}
	return Unwatched{SentAt: sentAt, MustApply: len(Adds(cmd)) == 0}
}

// AsLate marks the end of a queue as late, and leaves any other command as it is.
func AsLate(cmd Command) Command {
	switch c := cmd.(type) {
	case DeleteQueue:
		c.Late = true
		return c
	case Abandon:
		c.Late = true
		return c
	}
	return cmd
}

// EndsWithItsClients reports whether a client can end the queue by leaving.
func (q *Queue) EndsWithItsClients() bool { return q.AutoDelete || q.Exclusive() }

// DoWhile has do apply a command. If that is a removal, it spares whatever is declared or bound once wanted has reported false.
func DoWhile(do func(Command, func(Result, error)), cmd Command, wanted func() bool, done func(Result, error)) {
	r, isRemoval := cmd.(removal)
	if !isRemoval {
		do(cmd, done)
		return
	}
	var try func(asOf uint64, tries int)
	try = func(asOf uint64, tries int) {
		do(r.asOf(asOf), func(result Result, err error) {
			switch {
			case err != nil || result.OvertakenAt == 0:
				done(result, err)
			case !wanted():
				done(Result{}, ErrWithdrawn)
			case tries == removalTriesMax:
				done(Result{}, Errorf(Precondition, "other clients keep declaring or binding it"))
			default:
				try(result.OvertakenAt, tries+1)
			}
		})
	}
	try(beforeAll, 1)
}

// overtaken reports whether a removal must spare something. One without AsOf spares nothing.
func overtaken(asOf, askedForAt uint64) bool { return asOf != 0 && asOf < askedForAt }

// askFor notes that a client counts on both ends of a binding, and on the binding itself.
func (t *VHostTable) askFor(v *vhost, b *Binding) {
	t.Routes++
	b.AskedForAt, v.exchanges[b.Source].AskedForAt = t.Routes, t.Routes
	if b.ToExchange {
		v.exchanges[b.Destination].AskedForAt = t.Routes
	}
}

// setDoomed has the holders of leases on an exchange fetch it again. The command is answered once they know.
func (t *VHostTable) setDoomed(x *exchange, doomed bool) {
	if x.Doomed != doomed {
		x.Doomed = doomed
		t.rerouted(x, nil, false)
	}
}
