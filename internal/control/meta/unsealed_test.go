package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
)

func TestASnapshotKeepsAnUnsealedQueuesNameUntilThatIsFreed(t *testing.T) {
	f, name := newFixture(t, 3), Name{"/", "q"}
	forfeit := func() ident.Group {
		q := f.ok(DeclareQueue{VHost: "/", Name: "q", Owner: Owner{2, 1, 1}, InitialMembers: []ident.Node{2}}).Queue
		f.ok(DeleteQueue{Group: q.Group, Forfeit: true})
		return q.Group
	}
	first, second := forfeit(), forfeit()
	f.ok(FreeNames{map[Name]ident.Group{name: first}})
	if kept := must(Restore(f.Snapshot())).Unsealed[name]; kept.Group != second || len(kept.Holders) != 1 {
		t.Errorf("the snapshot has %+v", kept)
	}
	if f.ok(FreeNames{map[Name]ident.Group{name: second}}); len(f.Unsealed) > 0 {
		t.Error("the name was not freed")
	}
}
