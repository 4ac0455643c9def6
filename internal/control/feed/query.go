package feed

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// Each of these answers reflects every command that was answered before it was asked.

// Status describes the cluster.
func (c *Client) Status(done func(*meta.Status, error)) {
	ask(c, protocol.Request{Op: protocol.Status}, callTimeout, done)
}

// Queues lists queues. Statistics may be a few seconds old.
func (c *Client) Queues(q meta.QueueQuery, done func(*meta.QueueList, error)) {
	if q.Offset == 0 && q.Limit == 0 && q.Name == "" && !q.Part {
		q.Part = true
		c.gatherQueues(q, []meta.QueueStatus{}, done)
		return
	}
	ask(c, protocol.Request{Op: protocol.Queues, Query: q}, callTimeout, done)
}

func (c *Client) gatherQueues(q meta.QueueQuery, queues []meta.QueueStatus, done func(*meta.QueueList, error)) {
	ask(c, protocol.Request{Op: protocol.Queues, Query: q}, callTimeout, func(part *meta.QueueList, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		next := part.Next(q)
		c.loop.Go(func() {
			if queues = append(queues, part.Queues...); next == nil {
				queues = q.PageOf(queues).Queues
			}
		}, func() {
			if next == nil {
				done(&meta.QueueList{Queues: queues, Total: len(queues)}, nil)
				return
			}
			c.gatherQueues(*next, queues, done)
		})
	})
}

// Queue describes one queue.
func (c *Client) Queue(vhost, name string, done func(*meta.QueueStatus, error)) {
	missing := meta.NoQueue(meta.Name{VHost: vhost, Name: name})
	if vhost == "" || name == "" {
		done(nil, missing)
		return
	}
	c.Queues(meta.QueueQuery{VHost: vhost, Name: name}, func(list *meta.QueueList, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case len(list.Queues) == 0:
			done(nil, missing)
		default:
			done(&list.Queues[0], nil)
		}
	})
}

// PreviewDrain says what a drain would do, or why it would be refused.
func (c *Client) PreviewDrain(d meta.Drain, done func(*meta.Preview, error)) {
	ask(c, protocol.Request{Op: protocol.Preview, Selection: d.Selection, AllowSharedRacks: d.AllowSharedRacks}, callTimeout, done)
}

// SafeToStop says what would lose its majority if some nodes stopped now.
func (c *Client) SafeToStop(q meta.StopQuestion, done func(*meta.StopVerdict, error)) {
	ask(c, protocol.Request{Op: protocol.SafeToStop, Selection: q.Selection, StopLease: q.Lease}, callTimeout, done)
}

// Routing returns one part of the exchanges or the bindings.
func (c *Client) Routing(q meta.RoutingQuery, done func(*meta.RoutingPart, error)) {
	ask(c, protocol.Request{Op: protocol.Routing, Routing: q}, callTimeout, done)
}

// Definitions returns the catalog: whole, or without queues, exchanges, bindings and policies.
func (c *Client) Definitions(whole bool, done func(*meta.Definitions, error)) {
	op := protocol.Catalog
	if whole {
		op = protocol.Definitions
	}
	ask(c, protocol.Request{Op: op}, callTimeout, func(d *meta.Definitions, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case d.AccessVersion == 0:
			c.completeDefinitions(d, whole, done)
		default:
			c.rights.awaitRights(d.AccessVersion, callTimeout, func(hasThem bool) {
				if !hasThem {
					done(nil, meta.Errorf(meta.Unavailable, "this node has not yet had all users from the metadata"))
					return
				}
				d.Access, d.AccessVersion = c.Cluster().Access, 0
				c.completeDefinitions(d, whole, done)
			})
		}
	})
}

func (c *Client) completeDefinitions(d *meta.Definitions, whole bool, done func(*meta.Definitions, error)) {
	if !whole {
		if d.Access == nil {
			d.Access = accessIn(d)
		}
		done(d, nil)
		return
	}
	var err error
	c.loop.Go(func() {
		if d.Access != nil {
			d.ListUsers()
		}
		if d.Packed != nil {
			err = d.Unpack()
		}
		if err != nil {
			d = nil
		}
	}, func() { done(d, err) })
}

// Audit lists the latest operators' commands, oldest first.
func (c *Client) Audit(done func([]meta.AuditEntry, error)) { askForList(c, protocol.Audit, done) }

// Drains lists the records of the latest drains and repairs, oldest first.
func (c *Client) Drains(done func([]meta.DrainRecord, error)) { askForList(c, protocol.Drains, done) }

func askForList[T any](c *Client, op protocol.Op, done func([]T, error)) {
	ask(c, protocol.Request{Op: op}, callTimeout, func(list *[]T, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(*list, nil)
	})
}

// Census reports what this node's clients use, and returns what those of all other nodes do.
func (c *Client) Census(own []meta.Usage, done func(others []meta.Usage, err error)) {
	ask(c, protocol.Request{Op: protocol.Census, Usage: own}, censusTimeout, func(list *[]meta.Usage, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(*list, nil)
	})
}

// Claim renews this node's grant in a vhost.
func (c *Client) Claim(claim meta.RoomClaim, done func(*meta.Grant, error)) {
	ask(c, protocol.Request{Op: protocol.Claim, Claim: claim}, censusTimeout, done)
}

// Devices is a Client with the questions about MQTT's connections.
type Devices struct{ *Client }

// RollCall says what this node has to do for them.
func (d Devices) RollCall(q meta.RollQuery, done func(*meta.RollCall, error)) {
	ask(d.Client, protocol.Request{Op: protocol.RollCall, Roll: q}, callTimeout, done)
}

// Bequeath leaves some receipts to the next connection of an MQTT client. They may be lost.
func (d Devices) Bequeath(b meta.Bequest, done func()) {
	ask(d.Client, protocol.Request{Op: protocol.Bequeath, Bequest: &b}, censusTimeout, func(*bool, error) { done() })
}

// Retained returns one page of MQTT's retained messages.
func (c *Client) Retained(q meta.RetainedQuery, done func(*meta.RetainedPage, error)) {
	askFor(c, q.VHost, protocol.Request{Op: protocol.Retained, Retained: q}, callTimeout, nil, done)
}

// groupsAskedMax keeps the leader's turns short.
const groupsAskedMax = 4096

// DeletedSpans returns spans of groups that have all been deleted. They include every one of some groups, given
// in order, that has been deleted. If the metadata does not answer, they include fewer, and come with the error.
func (c *Client) DeletedSpans(groups []ident.Group, done func([]ident.GroupSpan, error)) {
	c.gatherSpans(groups, nil, done)
}

func (c *Client) gatherSpans(groups []ident.Group, spans []ident.GroupSpan, done func([]ident.GroupSpan, error)) {
	if len(groups) == 0 {
		done(spans, nil)
		return
	}
	count := min(len(groups), groupsAskedMax)
	ask(c, protocol.Request{Op: protocol.Deleted, Groups: groups[:count]}, callTimeout, func(part *[]ident.GroupSpan, err error) {
		if err != nil {
			done(spans, err)
			return
		}
		c.gatherSpans(groups[count:], append(spans, *part...), done)
	})
}
