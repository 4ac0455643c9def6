package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
)

// film is a cluster with one queue, whose listings are given in advance. A placement is "desired voters learners", with a letter for each node.
type film struct{ placements, holders []string }

func (f *film) Queues(context.Context) ([]Placement, error) {
	if len(f.placements) == 0 {
		return nil, errors.New("out of time")
	}
	parts := strings.Split(f.placements[0]+" ", " ")
	f.placements = f.placements[1:]
	return []Placement{{Name: "q", Desired: strings.Split(parts[0], ""), Voters: strings.Split(parts[1], ""), Learners: strings.Split(parts[2], "")}}, nil
}

func (f *film) Replicas(context.Context) (map[string][]Replica, error) {
	if len(f.holders) == 0 {
		return nil, errors.New("out of time")
	}
	holders := strings.Split(f.holders[0], "")
	f.holders = f.holders[1:]
	held := map[string][]Replica{"a": nil, "b": nil, "c": nil, "d": nil, "e": nil}
	for _, node := range holders {
		held[node] = []Replica{{Queue: "q", Role: "follower", Voters: holders}}
	}
	return held, nil
}

func TestTheEndOfADrainIsJudgedWhileQueuesMoveOn(t *testing.T) {
	for _, c := range []struct {
		name                string
		placements, holders []string
		converged           bool
		want                Rule
	}{
		{"nothing moves", []string{"abc abc"}, []string{"abc"}, true, ""},
		{"a move begins between the listings", []string{"abc abc", "abd abd", "abd abd"}, []string{"abd", "abd"}, true, ""},
		{"a later move is under way", []string{"abd abc d", "abd abd"}, []string{"abcd", "abd"}, false, ""},
		{"the cluster had denied that move", []string{"abd abc d", "abd abd"}, []string{"abcd", "abd"}, true, NotConverged},
		{"a spare copy of a queue that stands still", []string{"abc abc", "abc abc"}, []string{"abcd"}, false, Leftover},
		{"the drain's own move is under way", []string{"abd abd e", "abd abd"}, []string{"abd", "abd"}, false, NotConverged},
		{"a departed node still holds a moving queue", []string{"abd abc d", "abd abd"}, []string{"abce", "abd"}, false, Leftover},
		{"a moving queue has two voters", []string{"abd ab d", "abd abd"}, []string{"abd", "abd"}, false, ShortOfCopies},
		{"a voter that stays lacks its copy", []string{"abd abc d", "abd abd"}, []string{"acd", "abd"}, false, ShortOfCopies},
		{"the later move leaves a copy behind", []string{"abd abc d", "abd abd", "abd abd"}, []string{"abcd", "abcd"}, false, Leftover},
		{"the later move never ends", []string{"abd abc d", "abd abc d", "abd abc d"}, []string{"abcd", "abcd"}, false, NotConverged},
	} {
		got := rules(soundInventory().CheckEnd(t.Context(), &film{c.placements, c.holders}, c.converged))
		if c.want == "" && len(got) > 0 || c.want != "" && !slices.Contains(got, c.want) {
			t.Errorf("%s: got %v, want %q", c.name, got, c.want)
		}
	}
}
