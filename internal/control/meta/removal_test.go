package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestOnlyALateEndSparesAnExchangeAndOnlyOneThatWasDeclaredSince(t *testing.T) {
	owner, down := Owner{Node: 2, Boot: 1, Connection: 1}, SetHealth{Node: 2, Down: true}
	exclusive := func(o Owner) Command {
		return DeclareQueue{VHost: "/", Name: "q", Owner: o, InitialMembers: []ident.Node{o.Node}}
	}
	declare := func(name string) Command {
		return DeclareExchange{Exchange: Exchange{VHost: "/", Name: name, Type: "fanout", AutoDelete: true}}
	}
	bind := func(key string) Command {
		return Bind{Binding: Binding{VHost: "/", Source: "inner", Destination: "q", Key: key}}
	}
	for name, scene := range map[string]struct {
		commands func(g ident.Group) []Command
		left     int
	}{
		"forfeit": {func(g ident.Group) []Command {
			return []Command{declare("inner"), DeleteQueue{Group: g, Forfeit: true}}
		}, 2},
		"only the outer one is declared": {func(g ident.Group) []Command { return []Command{declare("outer"), DeleteQueue{Group: g, Late: true}} }, 1},
		"its node is down":               {func(g ident.Group) []Command { return []Command{declare("inner"), down, DeleteQueue{Group: g}} }, 2},
		"its name is taken":              {func(ident.Group) []Command { return []Command{declare("inner"), down, exclusive(Owner{3, 1, 1})} }, 2},
		"abandoned": {func(g ident.Group) []Command {
			return []Command{declare("inner"), Abandon{Group: g, Owner: owner, Late: true}}
		}, 2},
		"on time":      {func(g ident.Group) []Command { return []Command{declare("inner"), DeleteQueue{Group: g}} }, 0},
		"not declared": {func(g ident.Group) []Command { return []Command{DeleteQueue{Group: g, Forfeit: true}} }, 0},
		"bound since": {func(g ident.Group) []Command {
			return []Command{declare("inner"), bind("2"), DeleteQueue{Group: g, Forfeit: true}}
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			q := f.ok(exclusive(owner)).Queue
			chain := Bind{Binding: Binding{VHost: "/", Source: "outer", Destination: "inner", ToExchange: true}}
			for _, c := range append([]Command{declare("outer"), declare("inner"), chain, bind("1")}, scene.commands(q.Group)...) {
				f.State = must(Restore(f.Snapshot()))
				f.ok(c)
			}
			if left := f.VHosts.ExchangeCount() - len(standardExchanges); left != scene.left {
				t.Errorf("%d exchanges are left", left)
			}
		})
	}
}
