package controller

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

func TestWhichMachinesAPlanSpares(t *testing.T) {
	const least = 1000
	// Machine 1 leaves. Machines 2 to 6 have a backlog each, and machine 7 is new.
	var nodes []placement.Node
	var resting []placement.Queue
	for id := ident.Node(1); id <= 7; id++ {
		if nodes = append(nodes, placement.Node{ID: id, Departing: id == 1}); id != 1 && id != 7 {
			resting = append(resting, placement.Queue{Desired: []ident.Node{id}, Bytes: 10 * least})
		}
	}
	move := func(to ident.Node, bytes int64) placement.Queue {
		return placement.Queue{Holders: []ident.Node{1}, Desired: []ident.Node{to}, Moving: true, Bytes: bytes}
	}
	blocked := move(7, least)
	blocked.Blocked = true
	leaver, newcomer, established := meta.Transfer{Machine: 1, TakesNoClients: true}, meta.Transfer{Machine: 7, TakesNoClients: true}, meta.Transfer{Machine: 2}
	for name, c := range map[string]struct {
		before       meta.Transfers
		moving       []placement.Queue
		isLeaverDead bool
		want         meta.Transfers
	}{
		"both ends of a large move":           {moving: []placement.Queue{move(7, least)}, want: meta.Transfers{leaver, newcomer}},
		"a machine with clients keeps them":   {moving: []placement.Queue{move(2, least)}, want: meta.Transfers{leaver, established}},
		"none for a small move":               {moving: []placement.Queue{move(7, least-1)}},
		"none for a move that is blocked":     {moving: []placement.Queue{blocked}},
		"no dead machine":                     {moving: []placement.Queue{move(7, least)}, isLeaverDead: true, want: meta.Transfers{newcomer}},
		"one that has begun, to its end":      {before: meta.Transfers{newcomer}, moving: []placement.Queue{move(7, 1)}, want: meta.Transfers{newcomer}},
		"and no longer":                       {before: meta.Transfers{leaver, newcomer}},
		"no receiver, if too many would rest": {moving: []placement.Queue{move(2, least), move(3, least), move(7, least)}, want: meta.Transfers{leaver}},
	} {
		nodes[0].Down = c.isLeaverDead
		if got := transfersAfter(c.before, nodes, hauls(slices.Concat(resting, c.moving), nil), least); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
