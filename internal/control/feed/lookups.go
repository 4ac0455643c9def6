package feed

import (
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// After a blackout every client needs a lookup, and one leader answers them all. So while a vhost has promptCallsMax requests
// under way, its further names gather, and leave together with the next answer. See journal/after-a-blackout.md.

const (
	// They leave without an answer once they are namesMax, or the first has waited for gatherMax.
	namesMax  = 64
	gatherMax = 100 * time.Millisecond
	// So many names take one more place in the window of calls.
	namesPerPlace = 8
)

// lookups asks the metadata's leader what names mean.
type lookups struct {
	client *Client
	// unsent has those that gather or wait for their turn, and some that have been sent since.
	unsent map[meta.Name]*lookup
	lines  map[string]*lookupLine // of the vhosts that have requests under way
}

// A lookup is one name, and all who wait for its answer.
type lookup struct {
	name   meta.Name
	call   *call // nil while it gathers
	askers []func(*meta.Queue, error)
}

type lookupLine struct {
	vhost    string
	underWay int
	gathered []*lookup
	timer    *loop.Timer
}

// ask joins a lookup of the same name if that has yet to be sent, since its answer is then fresh enough.
func (ls *lookups) ask(name meta.Name, done func(*meta.Queue, error)) {
	if l := ls.unsent[name]; l != nil && (l.call == nil || l.call.turn.Waiting()) {
		l.askers = append(l.askers, done)
		return
	}
	l, line := &lookup{name: name, askers: []func(*meta.Queue, error){done}}, ls.lines[name.VHost]
	if line == nil {
		line = &lookupLine{vhost: name.VHost}
		ls.lines[name.VHost] = line
	}
	ls.unsent[name], line.gathered = l, append(line.gathered, l)
	switch {
	case line.underWay < promptCallsMax || len(line.gathered) == namesMax || !ls.mayGather():
		ls.sendGathered(line)
	case len(line.gathered) == 1:
		line.timer = ls.client.loop.After(gatherMax, func() { ls.sendGathered(line) })
	}
}

func (ls *lookups) mayGather() bool {
	cluster := ls.client.Cluster()
	return cluster != nil && cluster.Upgrade.Active >= version.Seventh
}

func (ls *lookups) sendGathered(line *lookupLine) {
	batch := line.gathered
	line.gathered = nil
	line.timer.Stop()
	switch len(batch) {
	case 0:
	case 1:
		ls.sendOne(line, batch[0])
	default:
		ls.sendMany(line, batch)
	}
}

func (ls *lookups) sendOne(line *lookupLine, l *lookup) {
	line.underWay++
	l.call = askFor(ls.client, line.vhost, protocol.Request{Op: protocol.LookupFresh, Name: l.name}, callTimeout, nil, func(q *meta.Queue, err error) {
		ls.answer(l, q, err)
		ls.end(line)
	})
}

func (ls *lookups) sendMany(line *lookupLine, batch []*lookup) {
	request := protocol.Request{Op: protocol.LookupMany, Name: meta.Name{VHost: line.vhost}}
	for _, l := range batch {
		request.Names = append(request.Names, l.name.Name)
	}
	line.underWay++
	k := askFor(ls.client, line.vhost, request, callTimeout, nil, func(records *[]*meta.Queue, err error) {
		for _, l := range batch {
			ls.close(l) // An asker of the first may ask for the last, and must not get an older answer.
		}
		for i, l := range batch {
			switch {
			case err != nil:
				ls.answer(l, nil, err)
			case i >= len(*records):
				ls.sendOne(line, l)
			case (*records)[i] == nil:
				ls.answer(l, nil, meta.NoQueue(l.name))
			default:
				ls.answer(l, (*records)[i], nil)
			}
		}
		ls.end(line)
	})
	for _, l := range batch {
		l.call = k
	}
}

// close lets nobody join a lookup any more.
func (ls *lookups) close(l *lookup) {
	if ls.unsent[l.name] == l {
		delete(ls.unsent, l.name)
	}
}

func (ls *lookups) answer(l *lookup, q *meta.Queue, err error) {
	ls.close(l)
	for _, done := range l.askers {
		done(q, err)
	}
}

// end follows the answers to a request.
func (ls *lookups) end(line *lookupLine) {
	ls.sendGathered(line)
	if line.underWay--; line.underWay == 0 {
		delete(ls.lines, line.vhost)
	}
}
