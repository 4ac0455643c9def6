package meta

import (
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

func olderNode(id int) Node {
	n := nodeOf(id)
	n.Versions.Newest = version.Second
	return n
}

// newOlderFixture has three nodes, which run the first release.
func newOlderFixture(t *testing.T) fixture {
	f := fixture{Bootstrap(7, olderNode(1), User{Name: "admin"}), t}
	f.ok(Join{Node: olderNode(2)})
	f.ok(Join{Node: olderNode(3)})
	return f
}

func (f fixture) upgrade(ids ...int) {
	for _, id := range ids {
		n := nodeOf(id)
		n.Boot = f.node(n.ID).Boot + 1
		f.ok(Join{Node: n})
	}
}

func (f fixture) wantVersion(active, target version.Number) {
	f.t.Helper()
	if f.Upgrade != (Upgrade{active, target}) {
		f.t.Fatalf("the version is %+v, want %d on the way to %d", f.Upgrade, active, target)
	}
}

func TestFinalizeNeedsEveryNodeUpAndUpgraded(t *testing.T) {
	f := newOlderFixture(t)
	if f.ok(Finalize{}).Changed {
		t.Error("there was nothing to finalize")
	}
	f.upgrade(1)
	f.refused(Finalize{}, Refused, "n2, n3. Upgrade them first")
	f.upgrade(2, 3)
	f.ok(SetHealth{Node: 3, Down: true})
	f.refused(Finalize{}, Refused, "older release: n3.")
	f.ok(SetHealth{Node: 3})
	if !f.ok(Finalize{By: "ann"}).Changed || f.ok(Finalize{By: "ann"}).Changed || len(f.Audit.All()) != 1 {
		t.Error("a repeated finalize must succeed and change nothing")
	}
	f.wantVersion(version.Second, version.Supported.Newest)
}

func TestRaiseNeedsThePinOfEveryNode(t *testing.T) {
	f, newest := newOlderFixture(t), version.Supported.Newest
	raises := func(to version.Number, pinned ...ident.Node) bool { return f.ok(Raise{to, pinned}).Changed }
	f.upgrade(1, 2, 3)
	if raises(newest, 1, 2, 3) {
		t.Fatal("nobody has finalized")
	}
	f.ok(Finalize{})
	if raises(newest, 1, 2) || raises(newest+1, 1, 2, 3) {
		t.Fatal("a pin is missing, or is for another version")
	}
	f.ok(Join{Node: olderNode(4)})
	if raises(newest, 1, 2, 3) || raises(newest, 1, 2, 3, 4) {
		t.Fatal("a node has joined meanwhile, with the older release")
	}
	f.wantVersion(version.Second, newest)

	f.upgrade(4)
	if !raises(newest, 1, 2, 3, 4) || raises(newest, 1, 2, 3, 4) {
		t.Fatal("the version must rise, and only once")
	}
	f.wantVersion(newest, newest)
	if f.from(Origin{}, Join{Node: olderNode(5)}).Err == nil {
		t.Error("a node with the older release has joined")
	}
}
