package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func (f fixture) remove(id ident.Node) {
	f.t.Helper()
	name := named(f.node(id).Name)
	f.ok(Drain{Selection: name})
	f.ok(FinishDrain{Node: id})
	f.ok(Remove{Selection: name})
}

// otherDisk is a claim of the name n2.
func otherDisk(id ident.Node, addr string) Join {
	n := nodeOf(2)
	n.ID, n.Addr = id, addr
	return Join{Node: n}
}

func TestARemovedNodeIsAdmittedBeforeItsOldDiskIsMissed(t *testing.T) {
	f := newFixture(t, 4)
	f.remove(2)
	f.ok(otherDisk(20, "a2"))
	f.ok(SetHealth{Node: 2})
	f.ok(Admit{Selection: named("n2")})
	if !f.node(20).Open() || f.node(2).State != Removed {
		t.Fatalf("%+v", f.Nodes.All())
	}
	f.refused(otherDisk(21, "elsewhere"), Refused, "running node at a2")
}

func TestAnAdmissionDoesNotChooseBetweenTwoMachines(t *testing.T) {
	f := newFixture(t, 4)
	f.remove(2)
	f.ok(otherDisk(20, "elsewhere"))
	f.refused(Admit{Selection: named("n2")}, Refused, "at a2 and at elsewhere")
	f.ok(SetHealth{Node: 2, Down: true})
	if f.ok(Admit{Selection: named("n2")}); !f.node(20).Open() {
		t.Fatalf("%+v", f.Nodes.All())
	}
}

func TestAnAdmissionLapses(t *testing.T) {
	admit, down, up := Admit{Selection: named("n2")}, SetHealth{Node: 2, Down: true}, SetHealth{Node: 2}
	for name, scene := range map[string]struct {
		removed  bool
		commands []Command
	}{
		"when the holder is back":         {false, []Command{down, admit, up}},
		"when a running node is admitted": {true, []Command{down, admit, up, admit}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4)
			if scene.removed {
				f.remove(2)
			}
			for _, c := range scene.commands {
				f.ok(c)
			}
			f.refused(otherDisk(20, "elsewhere"), Refused, "running node at a2")
			f.ok(down)
			f.refused(otherDisk(20, "elsewhere"), Refused, "may only be restarting")
		})
	}
	t.Run("when the name is removed", func(t *testing.T) {
		f := newFixture(t, 4)
		f.ok(down)
		f.ok(admit)
		f.remove(2)
		if f.ok(Join{Node: nodeOf(2)}); f.node(2).State != Removed {
			t.Fatalf("%+v", f.node(2))
		}
	})
}
