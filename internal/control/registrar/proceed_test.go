package registrar

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestNoWaiverIsAcceptedForTheAnswerOfANodeThatRuns(t *testing.T) {
	known := []meta.Node{{ID: 1, Name: "running"}, {ID: 3, Name: "old"}, {ID: 5, Name: "off"}}
	s := Survey{
		Waits:   map[ident.Node]Wait{1: {Queues: 1, Silent: true}, 3: {Queues: 1}, 5: {Queues: 1, Silent: true}},
		Running: []ident.Node{1, 3}, Silent: []ident.Node{5},
	}
	if disks, err := s.Waivable(known, []string{"off", "running"}); meta.KindOf(err) != meta.Refused {
		t.Errorf("for a node that runs, the result is %v and %v", disks, err)
	}
	if disks, err := s.Waivable(known, []string{"old", "off"}); err != nil || !slices.Equal(disks, []ident.Node{3, 5}) {
		t.Errorf("for an old disk and a silent one, the result is %v and %v", disks, err)
	}
}

func TestARunningNodeThatNothingAwaitsIsWaivedOnlyWhileTheMetadataWaits(t *testing.T) {
	known := []meta.Node{{ID: 1, Name: "voter"}, {ID: 2, Name: "voter"}, {ID: 3, Name: "other"}, {ID: 5, Name: "unnamed"}}
	for metadata, want := range map[bool][]ident.Node{true: {1, 3}, false: {1}} {
		s := Survey{Waits: map[ident.Node]Wait{1: {Queues: 1, Metadata: metadata}}, Running: []ident.Node{1, 2, 3, 5}}
		if disks, err := s.Waivable(known, []string{"voter", "other"}); err != nil || !slices.Equal(disks, want) {
			t.Errorf("if the metadata's wait is %t, the result is %v and %v", metadata, disks, err)
		}
	}
}

// After a restore the metadata waits only for first cells. The queues on their siblings will wait next.
func TestAWaiverCoversEveryCellOfARestoredMachine(t *testing.T) {
	first, second := ident.Node(1), ident.NewNode(1, 1<<32)
	known := []meta.Node{{ID: first, Name: "n1"}, {ID: second, Name: "n1", Cell: 1}}
	s := Survey{Waits: map[ident.Node]Wait{first: {Metadata: true}}, Running: []ident.Node{first, second}}
	if disks, err := s.Waivable(known, []string{"n1"}); err != nil || len(disks) != 2 {
		t.Errorf("got %v, %v", disks, err)
	}
	s.Running = s.Running[1:] // The first cell's files have been set aside.
	if disks, err := s.Waivable(known, []string{"n1"}); err != nil || !slices.Equal(disks, []ident.Node{first}) {
		t.Errorf("for a cell that is gone, got %v, %v", disks, err)
	}
}
