package meta

import (
	"maps"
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

func (f *frozenDevices) stored() *storedDevices {
	if f.rolls == 0 && len(f.retained) == 0 {
		return nil
	}
	d := &storedDevices{Rolls: f.rolls, Retained: map[string][]amqp.Message{}, Discarded: f.discarded}
	for _, r := range slices.SortedFunc(maps.Keys(f.runs), compareRuns) {
		run := storedRun{Run: r, Roll: f.runs[r].roll}
		for connection, item := range f.runs[r].presences.All() {
			run.Connections, run.Presences = append(run.Connections, connection), append(run.Presences, item.Bytes)
		}
		d.Runs = append(d.Runs, run)
	}
	for _, o := range slices.SortedFunc(maps.Keys(f.due), compareOwners) {
		d.Due = append(d.Due, f.due[o])
	}
	for vhost, messages := range f.retained {
		messages.Root().Walk(func(_ []byte, m amqp.Message) (stops bool) {
			d.Retained[vhost] = append(d.Retained[vhost], m)
			return false
		})
	}
	return d
}

// restore follows the restoring of the vhosts. It may be called on nil.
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
