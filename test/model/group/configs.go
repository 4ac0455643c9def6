package group

import (
	"reflect"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/raft/member"
)

// configID is an index into configs. Zero is no configuration.
type configID uint8

const firstConfig configID = 1

// configs holds every configuration that a scene can reach, with what package member
// says of it.
type configs []config

type config struct {
	member.Config
	prior       configID
	changesLeft int
	// next is what each of the scene's changes leads to, and nextEra what BeginEra does.
	next    []configID
	nextEra [erasMax]configID

	members, voters, voting, incoming, removed set
	majority                                   [1 << nodesMax]bool
}

func newConfigs(sc *Scene) configs {
	cs := configs{{}}
	cs.add(sc, sc.Start(), 0, int(sc.Reconfigurations)+strings.Count(sc.Prologue, opNames[Change]))
	return cs
}

// add adds c, and all that up to changes more changes lead to.
func (cs *configs) add(sc *Scene, c member.Config, prior configID, changes int) configID {
	known := slices.IndexFunc(*cs, func(k config) bool {
		return k.changesLeft == changes && reflect.DeepEqual(k.Config, c) && reflect.DeepEqual((*cs)[k.prior].Config, (*cs)[prior].Config)
	})
	if known > 0 {
		return configID(known)
	}
	id := configID(len(*cs))
	if id == 0 {
		panic("the scene has too many configurations")
	}
	*cs = append(*cs, describe(sc, c, prior))
	follow := func(ch member.Change, changes int) configID {
		ch.Version, ch.Generation = c.Version, c.Generation
		next, err := c.Apply(ch)
		addsAnother := ch.Op == member.AddLearner && nodeOf(ch.Node).Replica() != c.NextReplica
		isAlone := next.Electors() < min(2, sc.Voters)                                          // One voter can survive no fault.
		if err != nil || changes < 0 || addsAnother || isAlone || next.SiblingsVoteTogether() { // Package reconcile takes no such step.
			return 0
		}
		return cs.add(sc, next, id, changes)
	}
	described := (*cs)[id]
	described.changesLeft = changes
	for _, ch := range sc.Changes {
		described.next = append(described.next, follow(ch, changes-1))
	}
	for era := range sc.Waivers * (1 + sc.SecondRounds) { // Each round of questions may begin one.
		described.nextEra[era+1] = follow(member.Change{Op: member.BeginEra, EraStart: uint64(era+1) * eraSpan}, changes)
	}
	(*cs)[id] = described
	return id
}

func describe(sc *Scene, c member.Config, prior configID) config {
	d := config{Config: c, prior: prior}
	for n := range Node(nodesMax) {
		m, isMember := c.Find(n.Replica())
		d.members |= when(isMember, only(n))
		d.voters |= when(m.Voter, only(n))
		d.voting |= when(m.MayVote(), only(n))
		d.incoming |= when(m.Incoming, only(n))
		d.removed |= when(c.Removed(n.Replica()), only(n))
	}
	for s := range set(len(d.majority)) {
		d.majority[s] = c.Majority(func(m member.Member) bool { return s.has(nodeOf(m.Replica)) })
		if sc.Without&BothReserves != 0 && c.HasReserves() {
			d.majority[s] = d.majority[s] || s&d.voters != 0 && (s&d.voting).size() >= 2
		}
	}
	return d
}

// configAt returns the configuration that the entries up to index lead to.
func (l *log) configAt(index uint8) configID {
	for _, e := range slices.Backward(l.entries[:index]) {
		if e.config != 0 {
			return e.config
		}
	}
	return firstConfig
}

// kinds returns a number for each node. Nodes with the same number have the same role
// in every configuration, and may do and suffer the same, so they can trade places.
func (cs configs) kinds(victims, candidates set) (kinds [nodesMax]uint64) {
	for n := range Node(nodesMax) {
		kinds[n] = bitsOf(n, victims, candidates)
		for _, c := range cs {
			kinds[n] = mix(kinds[n], bitsOf(n, c.members, c.voters, c.voting, c.incoming, c.removed))
		}
	}
	return kinds
}

func when[T any](condition bool, value T) (result T) {
	if condition {
		return value
	}
	return result
}
