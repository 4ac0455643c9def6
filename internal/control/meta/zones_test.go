package meta

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

func nodeAt(i int, zone, rack string) Node {
	name := fmt.Sprint("n", i)
	return Node{ID: ident.Node(i), Name: name, Addr: name, Zone: zone, Rack: rack, Versions: version.Supported}
}

func TestSelectingZones(t *testing.T) {
	s := Bootstrap(1, nodeAt(1, "a", "r1"), User{Name: "admin"})
	for _, n := range []Node{nodeAt(2, "a", "r2"), nodeAt(3, "b", "r1"), nodeAt(4, "", "r3")} {
		s.run(Join{Node: n})
	}
	for _, c := range []struct{ zones, racks, nodes, want string }{
		{"a", "", "", "n1 n2 "},
		{"b", "", "n4", "n3 n4 "},
		{"a", "r1", "", "n1 "},
		{"a b", "r1", "", "n1 n3 "},
		{"", "r2", "", "n2 "},
		{"", "r1", "", `zones a, b each have a rack "r1": name its zone too`},
		{"b", "r2", "", `there is no rack "r2" in zone b; the racks there are r1`},
		{"c", "", "", `there is no zone "c"; the zones are a, b`},
	} {
		found, err := s.Nodes.Select(Selection{Zones: strings.Fields(c.zones), Racks: strings.Fields(c.racks), Nodes: strings.Fields(c.nodes)})
		got := ""
		for _, n := range found {
			got += n.Name + " "
		}
		if err != nil {
			got = err.Text
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
	if _, err := s.Nodes.Select(Selection{Zones: []string{""}}); err == nil {
		t.Error("an empty name selects the nodes that have no zone")
	}

	rack := Selection{Zones: []string{"a"}, Racks: []string{"r2"}}
	s.run(Drain{Selection: rack})
	s.run(FinishDrain{Node: 2})
	for _, changes := range []bool{true, false} {
		if out := s.run(Remove{Selection: rack}); out.Err != nil || out.Result.Changed != changes {
			t.Errorf("removing one rack of a zone: %+v", out)
		}
	}
}

func TestANodeTakesItsFirstZoneAndKeepsItUntilAdmitted(t *testing.T) {
	s := Bootstrap(1, nodeAt(1, "", "r1"), User{Name: "admin"})
	for _, step := range []struct {
		active         version.Number
		cmd            Command
		zone, disputed string
	}{
		{version.Second, Join{Node: nodeAt(1, "a", "r1")}, "", ""},
		{version.Third, Join{Node: nodeAt(1, "a", "r1")}, "a", ""},
		{version.Third, Join{Node: nodeAt(1, "", "r1")}, "a", ""},
		{version.Third, Join{Node: nodeAt(1, "b", "r1")}, "a", "b"},
		{version.Third, Admit{Selection: Selection{Nodes: []string{"n1"}}}, "b", ""},
	} {
		s.Upgrade.Active = step.active
		s.run(step.cmd)
		if n, _ := s.Nodes.Get(1); n.Zone != step.zone || n.ClaimedZone != step.disputed {
			t.Fatalf("after %+v the node is %+v", step, n)
		}
	}
}
