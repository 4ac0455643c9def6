package member

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

const replicasMax = 6

// eachChange visits every change that any group can make, on its way from one to
// five initial members to anything, with replicasMax replicas in all.
func eachChange(visit func(before Config, ch Change, after Config)) {
	var open []Config
	for n := range 5 {
		open = append(open, Initial([]ident.Node{1, 2, 3, 4, 5}[:n+1]))
	}
	for seen := map[string]bool{}; len(open) > 0; open = open[1:] {
		c := open[0]
		try := func(ch Change) {
			ch.Version, ch.Generation = c.Version, 1
			next, err := c.Apply(ch)
			if err != nil || next.NextReplica > replicasMax+1 {
				return
			}
			visit(c, ch, next)
			if key := fmt.Sprint(next.NextReplica, next.Members); !seen[key] {
				seen[key], open = true, append(open, next)
			}
		}
		for voters := range Set(2) << len(c.Members) {
			try(Change{Op: Regroup, Voters: voters})
		}
		for op := AddLearner; op <= Adopt; op++ {
			for r := range c.NextReplica {
				for successor := range c.NextReplica {
					if op == Demote || successor == 0 {
						try(Change{Op: op, Node: ident.Node(c.NextReplica), Replica: r, Successor: successor})
					}
				}
			}
		}
	}
}

// Raft is safe under these changes because of this and nothing else.
func TestMajoritiesMeetWithinAConfigAndAcrossAChange(t *testing.T) {
	withReserves := 0
	eachChange(func(before Config, ch Change, after Config) {
		if after.HasReserves() {
			withReserves++
		}
		for set := range 2 << replicasMax {
			inside := func(m Member) bool { return set>>m.Replica&1 == 1 }
			outside := func(m Member) bool { return !inside(m) }
			if after.Majority(inside) && (after.Majority(outside) || before.Majority(outside)) {
				t.Fatalf("%+v, then %+v: replicas %b and the rest could both decide", before, ch, set)
			}
			if after.Majority(inside) != (after.Only(Before).Majority(inside) && after.Only(After).Majority(inside)) {
				t.Fatalf("%+v: Raft, which counts each side, disagrees on whether %b are a majority", after, set)
			}
		}
	})
	if withReserves == 0 {
		t.Error("no configuration had reserves")
	}
}

func TestConfigsAndChangesReadBackAsWritten(t *testing.T) {
	eachChange(func(_ Config, ch Change, c Config) {
		if r := wire.NewReader(c.Append(nil)); !reflect.DeepEqual(ReadConfig(r), c) || r.Err() != nil {
			t.Fatalf("%+v: %v", c, r.Err())
		}
		if r := wire.NewReader(ch.Append(nil)); ReadChange(r) != ch || r.Err() != nil {
			t.Fatalf("%+v: %v", ch, r.Err())
		}
	})
}

func TestReservesAreReadOnlyAsTwoBesideAPair(t *testing.T) {
	c := Initial([]ident.Node{1, 2, 3})
	c.Members[2].Voter, c.Members[2].Reserve = false, true
	r := wire.NewReader(c.Append(nil))
	if ReadConfig(r); r.Err() == nil {
		t.Error("a single reserve was accepted")
	}
}
