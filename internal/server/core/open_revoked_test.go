package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

// withClerk returns three nodes that have all saved the administrator "clerk".
func withClerk(t *testing.T) *rig {
	r := newRig(t, 1, 3)
	stored, err := auth.HashPassword("secret")
	r.must(err)
	for _, name := range []string{"chief", "clerk"} {
		r.do(r.nodes[0], meta.PutUser{User: meta.User{Name: name, PasswordHash: stored, Tags: []string{"administrator"}}})
	}
	r.do(r.nodes[0], meta.PutPermission{Permission: meta.Permission{User: "clerk", VHost: "/"}})
	r.converge(r.nodes[0])
	r.RunFor(5 * time.Second)
	return r
}

func TestAThawedNodeAdmitsNoUserWhoWasDeletedMeanwhile(t *testing.T) {
	known.Bug(t, "thawed-node-admits-a-revoked-user", "the deleted user was admitted")
	r := withClerk(t)
	via := r.metadataLeader()
	n := except(r.nodes, via)[0]
	n.loop.Pause()
	r.RunFor(3 * time.Second)
	isAdmitted := false
	n.loop.Post(func() {
		_, refusal := n.Broker.Connect("clerk", "/", func(*amqp.Error) {})
		isAdmitted = refusal == nil
	})
	r.do(via, meta.DeleteUser{Name: "clerk"})
	n.loop.Resume()
	r.RunFor(time.Second)
	if isAdmitted {
		t.Error("the deleted user was admitted")
	}
}

func TestADeletedUserStaysDeletedThroughACrashOfEveryNode(t *testing.T) {
	known.Bug(t, "deleted-user-returns-after-a-crash", "knows the deleted user")
	r := withClerk(t)
	r.do(r.nodes[0], meta.DeleteUser{Name: "clerk"})
	r.RunFor(300 * ms)
	r.crash(r.nodes...)
	r.start(r.nodes[0])
	r.RunFor(5 * time.Second)
	if slices.ContainsFunc(r.nodes[0].Feed.Cluster().Remembered, func(u meta.User) bool { return u.Name == "clerk" }) {
		t.Error("the node that started alone knows the deleted user")
	}
}
