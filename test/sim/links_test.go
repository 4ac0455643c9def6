package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/lab/history"
)

func TestBadLinks(t *testing.T) { runChosenSeeds(t, BadLinks) }

var badLinks = map[string]badLink{"lossy": {lossPercent: 20}, "capped": {bytesPerSecond: 1 << 10}, "slow": {delay: 300 * time.Millisecond}}

// slowestConfirm publishes through a node for a while, and returns the longest wait for a confirm.
func (s scene) slowestConfirm(through *node, length time.Duration) (slowest time.Duration) {
	first := len(s.queue.Publishes)
	s.send(s.queue, through, 1)
	p := s.publishers[len(s.publishers)-1]
	for end := s.Now() + length; s.Now() < end; s.pass(50 * time.Millisecond) {
		p.publish()
	}
	s.await("every publish is answered", time.Minute, func() bool { return p.unanswered == 0 })
	for _, publish := range s.queue.Publishes[first:] {
		s.expect(publish.Outcome == history.Confirmed, "a publish was not confirmed")
		slowest = max(slowest, time.Duration(publish.Answered-publish.Sent))
	}
	return slowest
}

// statusBeside asks another node for the status, which may be nil.
func (s scene) statusBeside(sick *node) (status *meta.Status) {
	n, answered := s.any(func(n *node) bool { return n != sick }), false
	n.loop.Post(func() { n.Feed.Status(func(got *meta.Status, _ error) { status, answered = got, true }) })
	s.await("the status", 2*time.Second, func() bool { return answered })
	return status
}

// reportsSlowLinksOf reports whether the status warns of that node's link, and of no other link or disk.
func reportsSlowLinksOf(status *meta.Status, sick *node) bool {
	isWrong := func(n meta.NodeStatus) bool { return n.Sick || n.LinksSlow != (n.Name == sick.name) }
	return status != nil && !slices.ContainsFunc(status.Nodes, isWrong) &&
		slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return w.Code == health.LinksSlow })
}

func TestANodeWithABadLinkLosesItsLeadersAndIsReported(t *testing.T) {
	for name, link := range badLinks {
		t.Run(name, func(t *testing.T) {
			stage(t, 8, 5, 5, func(s scene) {
				sick, followers := s.copies()
				s.After(time.Second, func() { s.spoilLink(sick, link, 25*time.Second) })
				first := s.slowestConfirm(s.bystander(), 10*time.Second)
				s.expect(reportsSlowLinksOf(s.statusBeside(sick), sick), "it is not reported")
				later := s.slowestConfirm(followers[0], 10*time.Second)
				// Behind a cap its answers get ever older, until it counts as down.
				status := s.statusBeside(sick)
				isDown := status != nil && slices.ContainsFunc(status.Nodes, func(n meta.NodeStatus) bool { return n.Name == sick.name && !n.Live })
				s.expect(reportsSlowLinksOf(status, sick) || link.bytesPerSecond > 0 && isDown, "it is no longer reported: %+v", status)
				s.expect(first < 3*time.Second && later < 100*time.Millisecond, "confirms took up to %v at first, and %v later", first, later)
				s.expect(s.leader(ident.MetaGroup) != sick, "it still leads the metadata")
				s.await("it leads again", 2*time.Minute, func() bool { return s.leader(s.group) == sick })
				s.newConsumer(s.queue).start()
			})
		})
	}
}

func TestAMetadataLeaderWithABadLinkIsReplaced(t *testing.T) {
	for name, link := range badLinks {
		t.Run(name, func(t *testing.T) {
			stage(t, 8, 5, 5, func(s scene) {
				sick := s.leader(ident.MetaGroup)
				link.bytesPerSecond = min(link.bytesPerSecond, 200) // Heartbeats alone must fill it.
				s.spoilLink(sick, link, 25*time.Second)
				isReplaced := func() bool { n := s.leader(ident.MetaGroup); return n != nil && n != sick }
				s.await("another leads", 10*time.Second, isReplaced)
				s.pass(5 * time.Second)
				s.expect(isReplaced(), "it leads again")
			})
		})
	}
}

func blamesLinks(n *node) bool { return n.Verdict().Part == verdict.Links }

func TestNeitherAShortCutNorAPauseNorASlowPeerMakesANodeSick(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		stage(t, 8, nodes, nodes, func(s scene) {
			s.traffic()
			n, followers := s.copies()
			staysWell := func(what string) {
				for range 100 {
					s.pass(100 * time.Millisecond)
					s.expect(!blamesLinks(n) && !blamesLinks(followers[1]), "%s made a node sick", what)
				}
			}
			s.After(s.between(200*time.Millisecond, 3*time.Second), s.isolate(n))
			staysWell("a cut")
			n.loop.Pause()
			s.After(s.between(200*time.Millisecond, 3*time.Second), n.loop.Resume)
			staysWell("a pause")
			s.spoilLink(followers[0], badLinks["lossy"], 10*time.Second)
			staysWell("a lossy peer")
		})
	}
}
