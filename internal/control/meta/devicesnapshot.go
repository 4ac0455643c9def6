package meta

import (
	"maps"
	"math"
	"slices"

	iradix "github.com/hashicorp/go-immutable-radix/v2"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

// storedDevices is what a snapshot has of MQTT. It is nil until there has been a connection or a retained message, and so needs version.Sixth.
type storedDevices struct {
	Rolls     uint64
	Runs      []storedRun
	Due       []dueWill
	Retained  map[string][]amqp.Message
	Discarded map[ident.Group]bool
}

type storedRun struct {
	Run         Run
	Roll        uint64
	Connections []uint64
	Presences   [][]byte
}

// frozenDevices shares with a State only what is never changed.
type frozenDevices struct {
	rolls     uint64
	runs      map[Run]*deviceRun
	due       map[Owner]dueWill
	retained  map[string]*iradix.Tree[amqp.Message]
	discarded map[ident.Group]bool
	// roughBytes guesses its part of the snapshot.
	roughBytes int
}

func freezeDevices(s *State) frozenDevices {
	t := &s.devices
	f := frozenDevices{t.rolls, map[Run]*deviceRun{}, maps.Clone(t.due), map[string]*iradix.Tree[amqp.Message]{}, maps.Clone(t.discarded), typicalRecordBytes * len(t.holders)}
	for r, run := range t.runs {
		f.runs[r] = &deviceRun{run.presences.Freeze(), run.roll}
	}
	for name, v := range s.VHosts.vhosts {
		if messages := v.retained.messages; messages.Len() > 0 {
			f.retained[name] = messages
			f.roughBytes += int(v.retained.bytes) - retainedItemBytes*messages.Len()
		}
	}
	return f
}

func (f *frozenDevices) stored() *storedDevices { return f.cursor().next(math.MaxInt) }

// pieces is stored for a snapshot in parts.
func (f *frozenDevices) pieces() pieces {
	var c *deviceCursor
	return func(bytes int) ([]byte, bool) {
		if c == nil {
			c = f.cursor()
		}
		d := c.next(bytes)
		if d == nil {
			return nil, true
		}
		return Encode(d), len(c.runs)+len(c.due)+len(c.vhosts) == 0
	}
}

// deviceCursor has what is yet to be stored of some frozenDevices.
type deviceCursor struct {
	from       *frozenDevices
	discarded  map[ident.Group]bool
	runs       []Run
	connection uint64 // the first that is left of runs[0]
	due        []Owner
	vhosts     []string
	messages   *iradix.Iterator[amqp.Message] // of vhosts[0], once that is begun
}

func (f *frozenDevices) cursor() *deviceCursor {
	return &deviceCursor{
		from: f, discarded: f.discarded, vhosts: sortedKeys(f.retained),
		runs: slices.SortedFunc(maps.Keys(f.runs), compareRuns), due: slices.SortedFunc(maps.Keys(f.due), compareOwners),
	}
}

// next takes items until they have about so many bytes. It returns nil if there have never been any.
func (c *deviceCursor) next(bytes int) *storedDevices {
	f := c.from
	if f.rolls == 0 && len(f.retained) == 0 {
		return nil
	}
	d := &storedDevices{Rolls: f.rolls, Retained: map[string][]amqp.Message{}, Discarded: c.discarded}
	for c.discarded = nil; bytes > 0 && len(c.runs) > 0; {
		d.Runs = append(d.Runs, c.nextRun(&bytes))
	}
	for ; bytes > 0 && len(c.due) > 0; c.due = c.due[1:] {
		w := f.due[c.due[0]]
		d.Due, bytes = append(d.Due, w), bytes-int(w.weight().encodedBytes)
	}
	for bytes > 0 && len(c.vhosts) > 0 {
		vhost := c.vhosts[0]
		if c.messages == nil {
			c.messages = f.retained[vhost].Root().Iterator()
		}
		if _, m, found := c.messages.Next(); found {
			d.Retained[vhost], bytes = append(d.Retained[vhost], m), bytes-len(m)
		} else {
			c.vhosts, c.messages = c.vhosts[1:], nil
		}
	}
	return d
}

// nextRun takes connections of the first run, and their size from bytes.
func (c *deviceCursor) nextRun(bytes *int) storedRun {
	source := c.from.runs[c.runs[0]]
	run := storedRun{Run: c.runs[0], Roll: source.roll}
	for connection, item := range source.presences.From(c.connection) {
		if *bytes <= 0 {
			c.connection = connection
			return run
		}
		run.Connections, run.Presences = append(run.Connections, connection), append(run.Presences, item.Bytes)
		*bytes -= len(item.Bytes)
	}
	c.runs, c.connection = c.runs[1:], 0
	return run
}

// restore follows the restoring of the vhosts. It may be called on nil, and for one piece after another.
func (d *storedDevices) restore(s *State) (isSound bool) {
	if d == nil {
		return true
	}
	weigh := func(p Presence) bool {
		v := s.VHosts.vhosts[p.Client.VHost]
		if v != nil {
			s.VHosts.weigh(v, p.weight(), +1)
		}
		return v != nil
	}
	for _, run := range d.Runs {
		if len(run.Connections) == 0 || len(run.Connections) != len(run.Presences) {
			return false
		}
		for i, connection := range run.Connections {
			p := decodePresence(run.Presences[i])
			if !weigh(p) {
				return false
			}
			s.devices.hold(run.Run.owner(connection), p)
		}
		s.devices.runs[run.Run].roll = run.Roll
	}
	s.devices.rolls = d.Rolls
	maps.Copy(s.devices.discarded, d.Discarded)
	for _, w := range d.Due {
		if !weigh(w.Presence) {
			return false
		}
		s.devices.addDue(w)
	}
	for vhost, messages := range d.Retained {
		if s.VHosts.vhosts[vhost] == nil {
			return false
		}
		for _, m := range messages {
			retain(s, s.VHosts.vhosts[vhost], m)
		}
	}
	return true
}
