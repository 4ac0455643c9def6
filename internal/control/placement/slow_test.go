package placement

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func slowNodes(spec, slow string) []Node {
	nodes := parseNodes(spec)
	for i := range nodes {
		nodes[i].Slow = strings.Contains(slow, nodes[i].Name)
	}
	return nodes
}

func TestASlowNodeGetsNoCopyWhileAnotherWillDo(t *testing.T) {
	for _, c := range []struct {
		name, nodes, slow, desired, holders string
		stalled                             ident.Node
		bytes                               int64
		loading                             bool
		want                                string
	}{
		{name: "a sound target is chosen", nodes: "A1 B2 C3x D3 E3", slow: "D", desired: "ABC", want: "ABE"},
		{name: "whichever that is", nodes: "A1 B2 C3x D3 E3", slow: "E", desired: "ABC", want: "ABD"},
		{name: "a slow one is better than a shared rack", nodes: "A1 B2 C3x D3 E1", slow: "D", desired: "ABC", want: "ABD"},
		{name: "a slow target is given up", nodes: "A1 B2 C3x D3 E3", slow: "D", desired: "ABD", holders: "ABC", want: "ABE"},
		{name: "but not for a shared rack", nodes: "A1 B2 C3x D3 E1", slow: "D", desired: "ABD", holders: "ABC", want: "ABD"},
		{name: "nor for another slow one", nodes: "A1 B2 C3x D3 E3", slow: "DE", desired: "ABD", holders: "ABC", want: "ABD"},
		{name: "nor while it loads a backlog", nodes: "A1 B2 C3x D3 E3", slow: "D", desired: "ABD", holders: "ABC", bytes: 1 << 30, loading: true, want: "ABD"},
		{name: "unless it has stopped", nodes: "A1 B2 C3x D3 E3", slow: "D", desired: "ABD", holders: "ABC", bytes: 1 << 30, want: "ABE"},
		{name: "a needless move is called off", nodes: "A1 B2 C3 D3", slow: "D", desired: "ABD", holders: "ABC", want: "ABC"},
		{name: "a slow bystander keeps its copy", nodes: "A1 B2 C3x D3 E2", slow: "B", desired: "ABD", holders: "ABC", want: "ABD"},
		{name: "a reserve that stalls is replaced", nodes: "A1 B2 C3x D3 E3", desired: "ABD", holders: "ABCD", stalled: 'D', want: "ABE"},
	} {
		t.Run(c.name, func(t *testing.T) {
			nodes := slowNodes(c.nodes, c.slow)
			nodes[3].Loading = c.loading
			q := Queue{Copies: 3, Desired: parseIDs(c.desired), Holders: parseIDs(c.holders), Moving: c.holders != "", Stalled: c.stalled, Bytes: c.bytes}
			for _, m := range Plan(nodes, []Queue{q}, Options{}).Moves {
				q.Desired = m.Desired
			}
			if got := sorted(q.Desired); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestASlowNodeGetsNoNewQueueAndNoShare(t *testing.T) {
	nodes := slowNodes("A1 B2 C3 D3", "D")
	placer := NewPlacer(nodes, []Queue{{Copies: 3, Desired: parseIDs("ABD"), Joinable: true}}, Options{})
	var queues []Queue
	for i := range 100 {
		desired := placer.PlaceInGroup(3, 8, 1)
		if sorted(desired) != "ABC" {
			t.Fatalf("queue %d is placed on %s", i, sorted(desired))
		}
		queues = append(queues, Queue{Group: ident.Group(i), Copies: 3, Desired: desired})
	}
	for _, m := range Plan(nodes, queues, Options{Balance: true, Traffic: true}).Moves {
		if sorted(m.Desired) != "ABC" {
			t.Fatalf("a queue moves to %s", sorted(m.Desired))
		}
	}
	if moves := Plan(slowNodes("A1 B2 C3 D3", ""), queues, Options{Traffic: true}).Moves; len(moves) < 40 {
		t.Errorf("once it is well, a review gives it only %d of 100 queues", len(moves))
	}
}
