package feed

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/raft/member"
)

const (
	// The cache outlives the queues in it, so the metadata's bound on them is none on it.
	cachedMax              = 1 << 17
	cachedArgumentBytesMax = 64 << 20
	// locateTimeout is short because a session has other nodes to try meanwhile.
	locateTimeout = time.Second
)

// cache holds the records that this node's clients have used. Nobody keeps it
// current, so it only serves to find a queue: a deleted queue is sealed in its own log, and a
// moved one is looked for again. But metadata that begins an era may have forgotten a queue, and
// given its name to another. So a record from an earlier era is not used until it has been looked up again.
type cache struct {
	byName        map[meta.Name]*cached
	byGroup       map[ident.Group]*cached
	oldest        []ident.Group // in order of arrival; some are forgotten already
	argumentBytes int64
}

type cached struct {
	record        *meta.Queue
	argumentBytes int64
	// tried says that Locate has given out this record's nodes, so that whoever
	// asks again did not find the group there.
	tried bool
	// era is the metadata's when it gave out the record.
	era uint64
}

func nameOf(q *meta.Queue) meta.Name { return meta.Name{VHost: q.VHost, Name: q.Name} }

func (c *Client) isCurrent(entry *cached) bool { return entry.era == member.Era(c.term) }

func (c *Client) remember(q *meta.Queue) {
	if old := c.byGroup[q.Group]; old != nil && nameOf(old.record) != nameOf(q) {
		c.Forget(q.Group) // It was readmitted under another name.
	}
	if old := c.byName[nameOf(q)]; old != nil {
		if old.record.Group >= q.Group && c.isCurrent(old) {
			c.refreshCached(q)
			return
		}
		c.Forget(old.record.Group)
	}
	for len(c.oldest) >= cachedMax || c.argumentBytes > cachedArgumentBytesMax {
		c.Forget(c.oldest[0])
		c.oldest = c.oldest[1:]
	}
	entry := &cached{record: q, argumentBytes: q.Args.MemoryBytes(), era: member.Era(c.term)}
	c.argumentBytes += entry.argumentBytes
	c.byName[nameOf(q)], c.byGroup[q.Group] = entry, entry
	c.oldest = append(c.oldest, q.Group)
}

func (c *Client) refreshCached(q *meta.Queue) {
	if entry := c.byGroup[q.Group]; entry != nil && entry.record.Revision < q.Revision && nameOf(entry.record) == nameOf(q) {
		entry.record, entry.tried = q, false
	}
}

// Forget drops a queue from the cache.
func (c *Client) Forget(g ident.Group) {
	if entry := c.byGroup[g]; entry != nil {
		c.argumentBytes -= entry.argumentBytes
		delete(c.byGroup, g)
		delete(c.byName, nameOf(entry.record))
	}
}

// Cached returns a queue's record if it is in the cache. It may be out of date.
func (c *Client) Cached(vhost, name string) (*meta.Queue, bool) {
	if entry := c.byName[meta.Name{VHost: vhost, Name: name}]; entry != nil && c.isCurrent(entry) && !entry.record.GoesWithItsNode() {
		return entry.record, true
	}
	return nil, false
}

// LookupFresh returns a queue's record as it is in current metadata, and caches it.
func (c *Client) LookupFresh(vhost, name string, done func(*meta.Queue, error)) {
	before := c.byName[meta.Name{VHost: vhost, Name: name}]
	c.lookups.ask(meta.Name{VHost: vhost, Name: name}, func(q *meta.Queue, err error) {
		switch {
		case err == nil:
			c.remember(q)
		case before == nil || meta.KindOf(err) != meta.NotFound:
		case c.isCurrent(before) || before.record.Temporary():
			c.Forget(before.record.Group)
		default:
			c.confirmAbsence(before.record, err, func(err error) { done(nil, err) })
			return
		}
		done(q, err)
	})
}

// confirmAbsence passes on notFound only if a queue from an earlier era was deleted. If the metadata has
// merely forgotten it, a publish to its name must be refused, and not confirmed as unroutable.
func (c *Client) confirmAbsence(q *meta.Queue, notFound error, done func(error)) {
	ask(c, protocol.Request{Op: protocol.Locate, Group: q.Group}, callTimeout, func(l *protocol.Location, err error) {
		switch {
		case err != nil:
			done(err)
		case l.Gone || len(l.Nodes) > 0: // With nodes, it has another name now.
			c.Forget(q.Group)
			done(notFound)
		default:
			done(meta.Errorf(meta.Unavailable, "the metadata has lost the record of queue '%s' in vhost '%s': start a node that has a copy, or declare it again", q.Name, q.VHost))
		}
	})
}

// Locate says which nodes may hold a group, the likely leader first. Gone is
// committed proof of deletion. No nodes and not gone means "don't know".
func (c *Client) Locate(g ident.Group, done func(nodes []ident.Node, gone bool)) {
	var known []ident.Node
	if entry := c.byGroup[g]; entry != nil {
		known = entry.record.Holders()
		if !entry.tried || !c.subscribed() || !hasRoom(c.sent) { // In a line, it would have its turn just before it timed out.
			entry.tried = true
			done(known, false)
			return
		}
	}
	ask(c, protocol.Request{Op: protocol.Locate, Group: g}, locateTimeout, func(l *protocol.Location, err error) {
		if err != nil {
			done(known, false)
			return
		}
		if l.Gone {
			c.Forget(g)
		}
		done(l.Nodes, l.Gone)
	})
}

// CheckSeal says whether a seal that a copy has in the given term has ended the queue. It says no if the metadata does not answer.
func (c *Client) CheckSeal(g ident.Group, term uint64, done func(stands bool)) {
	if entry := c.byGroup[g]; entry != nil && entry.record.Temporary() {
		done(true) // It accepts any seal.
		return
	}
	ask(c, protocol.Request{Op: protocol.CheckSeal, Group: g, Version: term}, locateTimeout, func(stands *bool, err error) {
		done(err == nil && *stands)
	})
}
