package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// outrunHistory adds more users than any node remembers as changes, or than fit in one message.
func (r *rig) outrunHistory(via *machine) {
	for i := range 48 {
		r.do(via, meta.PutUser{User: meta.User{Name: fmt.Sprint("device", i), PasswordHash: strings.Repeat(fmt.Sprint(i%10), 100<<10)}})
	}
}

// expectNeverAdmits lets time pass until a node has had the deletion of a user. From the first sign of it, the node must take no logins.
func (r *rig) expectNeverAdmits(n *machine, user string) {
	hasPaused := false
	n.Feed.OnCluster(func(c *meta.Cluster) {
		if _, known := c.User(user); known && c.CanCheckLogins() && (hasPaused || n.Feed.Connected()) {
			r.Errorf("%s has heard of the deletion, and would still admit the user", n.name)
		}
		hasPaused = hasPaused || !c.CanCheckLogins()
	})
	r.await("the node has all users", func() bool { return !n.knows(user) && n.knows("device9") && n.Feed.Cluster().CanCheckLogins() })
	if !hasPaused {
		r.Error("the node took logins all the while")
	}
}

func TestANodeThatHasMissedVeryManyChangesTakesNoLoginsUntilItHasTheRevocation(t *testing.T) {
	returns := map[string]func(r *rig, holders []*machine){
		"to the leader":    func(r *rig, _ []*machine) { r.partition() },
		"to other company": func(r *rig, holders []*machine) { r.partition(holders[0], holders[1]) },
	}
	for name, comeBack := range returns {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 7)
			holders, rest := r.holders(r.declare(r.nodes[0], "q").Group)
			r.do(rest[0], meta.PutUser{User: meta.User{Name: "clerk"}})
			r.converge(rest[0])
			r.partition(holders[0])
			r.RunFor(5 * time.Second)
			r.outrunHistory(rest[0])
			r.do(rest[0], meta.DeleteUser{Name: "clerk"})
			comeBack(r, holders)
			r.expectNeverAdmits(holders[0], "clerk")
		})
	}
}

func TestARevocationWaitsWhileANodeWithAStoppedDiskFetchesAllUsers(t *testing.T) {
	r := newRig(t, 1, 7)
	n, via := r.nodes[6], r.nodes[0]
	r.do(n, meta.PutUser{User: meta.User{Name: "clerk"}})
	r.stallDisk(n, time.Minute)
	r.RunFor(8 * time.Second)
	if r.outrunHistory(via); n.knows("device0") {
		r.Fatal("the node still has the feed")
	}
	if r.do(via, meta.DeleteUser{Name: "clerk"}); n.knows("clerk") || !n.knows("device9") {
		r.Fatal("the deletion was answered before the node had all users")
	}
}
