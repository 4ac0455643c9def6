package feed

import (
	"github.com/drover-mq/drover/internal/meta"
	"github.com/drover-mq/drover/internal/meta/protocol"
)

// Each of these answers reflects every command that was answered before it was asked.

// Status describes the cluster.
func (c *Client) Status(done func(*meta.Status, error)) {
	ask(c, protocol.Request{Op: protocol.Status}, callTimeout, done)
}

// Queues lists queues in order of name. Statistics may be a few seconds old.
func (c *Client) Queues(q meta.QueueQuery, done func(*meta.QueueList, error)) {
	ask(c, protocol.Request{Op: protocol.Queues, Query: q}, callTimeout, done)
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
func (c *Client) PreviewDrain(s meta.Selection, done func(*meta.Preview, error)) {
	ask(c, protocol.Request{Op: protocol.Preview, Selection: s}, callTimeout, done)
}

// SafeToStop says what would lose its majority if some nodes stopped now.
func (c *Client) SafeToStop(s meta.Selection, done func(*meta.StopVerdict, error)) {
	ask(c, protocol.Request{Op: protocol.SafeToStop, Selection: s}, callTimeout, done)
}

// Definitions returns the catalog, with or without the queues.
func (c *Client) Definitions(withQueues bool, done func(*meta.Definitions, error)) {
	op := protocol.Catalog
	if withQueues {
		op = protocol.Definitions
	}
	ask(c, protocol.Request{Op: op}, callTimeout, done)
}

// Audit lists the latest operators' commands, oldest first.
func (c *Client) Audit(done func([]meta.AuditEntry, error)) {
	ask(c, protocol.Request{Op: protocol.Audit}, callTimeout, func(list *[]meta.AuditEntry, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(*list, nil)
	})
}
