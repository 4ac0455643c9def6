package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// askLease has each node ask for its own stop lease, all in the same instant, and returns those that got one.
func (s scene) askLease(lasts time.Duration, nodes ...*node) (granted []*node) {
	answers := 0
	for _, n := range nodes {
		n.loop.Post(func() {
			n.Feed.SafeToStop(meta.StopQuestion{Selection: named(n), Lease: &lasts}, func(v *meta.StopVerdict, err error) {
				if answers++; err == nil && v.Safe && v.Leased {
					granted = append(granted, n)
				}
			})
		})
	}
	s.await("the verdicts", 15*time.Second, func() bool { return answers == len(nodes) })
	return granted
}

func TestOneOfThreeNodesThatAskTogetherGetsAStopLease(t *testing.T) {
	stage(t, 8, 3, 3, func(s scene) {
		leader, followers := s.copies()
		granted := s.askLease(time.Hour, append(followers, leader)...)
		s.expect(len(granted) == 1, "%d nodes may stop", len(granted))
		s.expect(len(s.askLease(time.Hour, granted...)) == 1, "the holder is refused when it asks again")
	})
}

func TestAStopLeaseEnds(t *testing.T) {
	for how, end := range map[string]func(s scene, holder *node){
		"with a restart": func(s scene, holder *node) {
			s.kill(holder)
			s.start(holder)
			s.pass(5 * time.Second)
		},
		"when it is given back": func(s scene, holder *node) { s.askLease(0, holder) },
		"when its time is up":   func(s scene, _ *node) { s.pass(15 * time.Second) },
	} {
		t.Run(how, func(t *testing.T) {
			stage(t, 3, 3, 3, func(s scene) {
				_, followers := s.copies()
				holder, other := followers[0], followers[1]
				s.expect(len(s.askLease(time.Minute, holder)) == 1, "the first node got no lease")
				s.pass(50 * time.Second)
				s.expect(!s.safeToStop(other, other), "it is safe to stop a second node")
				end(s, holder)
				s.expect(s.safeToStop(other, other), "the lease still holds")
			})
		})
	}
}

func TestAStopLeaseOutlivesTheMetadatasLeader(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		former := s.leader(ident.MetaGroup)
		var holder *node
		for _, n := range s.voters(ident.MetaGroup) {
			if n != former {
				holder = n
			}
		}
		s.expect(len(s.askLease(time.Minute, holder)) == 1, "the first node got no lease")
		s.kill(former)
		s.pass(5 * time.Second)
		s.start(former)
		s.pass(20 * time.Second)
		s.expect(len(s.askLease(time.Minute, former)) == 0, "a second node may stop")
		s.pass(time.Minute)
		s.expect(len(s.askLease(time.Minute, former)) == 1, "the lease never ends")
	})
}

// That happens when a roll's command deletes a pod, whose hook then asks too.
func TestAShortStopLeaseDoesNotCutALongOneShort(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		_, followers := s.copies()
		holder, other := followers[0], followers[1]
		s.expect(len(s.askLease(time.Minute, holder)) == 1, "the first node got no lease")
		s.expect(len(s.askLease(time.Second, holder)) == 1, "the holder is refused when it asks again")
		s.pass(50 * time.Second)
		s.expect(!s.safeToStop(other, other), "it is safe to stop a second node")
		s.pass(15 * time.Second)
		s.expect(s.safeToStop(other, other), "the lease still holds")
	})
}
