package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestANodeThatCatchesUpKnowsOfAPermissionThatWasGivenBefore(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		via := r.metadataLeader()
		behind := except(r.nodes, via)[0]
		r.do(via, meta.PutUser{User: meta.User{Name: "ann"}})
		r.RunFor(time.Second)
		r.partition(behind)
		r.do(via, meta.PutPermission{Permission: meta.Permission{User: "ann", VHost: "/"}})
		knows := func() bool { _, has := behind.Feed.Cluster().Permission("ann", "/"); return has }
		if knows() {
			r.Fatal("the node is not behind")
		}
		r.partition()
		if !call(r, behind, func(done func(bool, error)) { behind.Feed.CatchUp(func() { done(knows(), nil) }) }) {
			r.Error("the node has caught up without the permission")
		}
	})
}

func TestAFloodOfRefusalsAsksTheMetadataTenTimesASecond(t *testing.T) {
	r := newRig(t, 1, 3)
	n, answeredAt, answers := except(r.nodes, r.metadataLeader())[0], map[time.Duration]bool{}, 0
	for range 1000 {
		n.loop.Post(func() { n.Feed.CatchUp(func() { answeredAt[n.loop.Now()], answers = true, answers+1 }) })
		r.RunFor(time.Millisecond)
	}
	if r.RunFor(time.Second); answers != 1000 || len(answeredAt) > 11 {
		t.Errorf("%d of 1000 callers were answered, in %d rounds", answers, len(answeredAt))
	}
}
