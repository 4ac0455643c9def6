package controller

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestANodeIsToldTheEarmarksOfItsOwnQueuesAndTheSumsOfTheOthers(t *testing.T) {
	const target, leaver = 8, 9
	holders := map[ident.Group][]ident.Node{10: {1, 2, leaver}, 11: {2, 3, leaver}, 12: {3, 4, target}}
	margin := meta.Earmark{Node: target, Bytes: 1, RoomBytes: 5000}
	marks := []meta.Earmark{{Group: 10, Node: target, Bytes: 100}, {Group: 11, Node: target, Bytes: 20}, {Group: 12, Node: target, Bytes: -500}, margin}
	named := nameEarmarks(marks, func(id ident.Group) []ident.Node { return holders[id] })
	for n, want := range map[ident.Node][]meta.Earmark{
		1:      {marks[0], margin, {Node: target, Bytes: 20}, {Node: target, Bytes: -500}},
		4:      {marks[2], margin, {Node: target, Bytes: 120}},
		5:      {margin, {Node: target, Bytes: 120}, {Node: target, Bytes: -500}},
		target: marks,
	} {
		if got := named.forNode(n); !slices.Equal(got, want) {
			t.Errorf("node %d is told %+v, and not %+v", n, got, want)
		}
	}
}
