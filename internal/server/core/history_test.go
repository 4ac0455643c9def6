package core

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/test/known"
)

// All voters go back to before a member joined, and serve. The member knew their lost runs, which proves it to them.
func TestVotersThatHaveForgottenAMemberStopWhenTheyMeetIt(t *testing.T) {
	eachSeed(t, 3, func(r *rig) {
		voters := r.nodes[:3:3]
		restore := backUp(voters...)
		member := r.add(nil)
		r.await("the member joins", member.Joined)
		r.RunFor(5 * time.Second)
		r.crash(r.nodes...)
		restore()
		disproved := 0
		for _, n := range voters {
			n.flags = func(c *Config) {
				c.OnFatal = func(err error) {
					if errors.Is(err, ErrUntrustedDisk) {
						disproved++
					}
				}
			}
		}
		r.start(voters...)
		r.converge(voters[0])
		r.start(member)
		r.await("a voter is disproved", func() bool { return disproved > 0 })
	})
}

// The member reaches one voter at a time. Each comes back with an empty disk, as a real node does once it has set its files aside.
func TestASecondHistoryEndsThoughItsVotersAreDisprovedOneByOne(t *testing.T) {
	known.Bug(t, "second-history-outlasts-its-disproof", "the second history still has a leader")
	r := newRig(t, 1, 3)
	voters := r.nodes[:3:3]
	restore := backUp(voters...)
	member := r.add(nil)
	r.await("the member joins", member.Joined)
	r.RunFor(5 * time.Second)
	r.crash(r.nodes...)
	restore()
	isDisproved := map[*machine]bool{}
	for _, n := range voters {
		n.flags = func(c *Config) { c.OnFatal = func(error) { isDisproved[n] = true } }
	}
	r.start(voters...)
	r.converge(voters[0])
	for _, n := range voters {
		r.net.Lose = func(from, to string) bool {
			return (from == member.name || to == member.name) && from != n.name && to != n.name
		}
		r.start(member)
		r.RunUntil(time.Minute, func() bool { return isDisproved[n] })
		r.crash(member, n)
		if isDisproved[n] {
			n.disk = memdisk.New()
		}
		r.start(n)
		r.RunFor(time.Minute)
	}
	r.net.Lose = nil
	r.start(member)
	r.RunFor(time.Minute)
	for _, n := range voters {
		if m := n.Raft.Replica(ident.MetaGroup); m != nil && m.Leading() {
			t.Error("the second history still has a leader")
		}
	}
}
