package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/test/lab/history"
)

// everySet leaves no set of members untried. It is off because it is slower; neither that nor the gain was measured. Turn it on after
// changing the steps of a move. See journal/bugs/steps-between-sizes.md.
var everySet = flag.Bool("every-set", false, "strike every set of a group's members in mid-step, and not a sample")

// midStep is a change that goes by way of reserves.
type midStep struct {
	name          string
	nodes, copies int
	// leave is how many of the queue's nodes are drained. If none is, two nodes join.
	leave, members int
}

var midSteps = []midStep{
	{"one of three moves", 12, 3, 1, 4},
	{"two of three move", 12, 3, 2, 5},
	{"all three move", 12, 3, 3, 6},
	{"two of five move", 12, 5, 2, 7},
	{"three grow to five", 3, 5, 0, 5},
}

// strikeInMidStep plays a scene for sets of the members. Each begins as the first copy applies the change that makes
// the reserves, or a moment later, with the queue under load and a few messages that every first voter has.
func strikeInMidStep(t *testing.T, strike func(s scene, chosen, others []*node)) {
	for _, step := range midSteps {
		for set := member.Set(1); set < 1<<step.members-1; set++ {
			if !*everySet && int(set)%(1<<step.members/5|1) != 1 {
				continue
			}
			t.Run(fmt.Sprintf("%s/%b", step.name, set), func(t *testing.T) {
				t.Parallel()
				stage(t, 2, step.nodes, 12, func(s scene) {
					s, config := s.reach(step)
					var chosen, others []*node
					for i, m := range config.Members {
						if n := s.disks[m.Node].node; set.Has(i) {
							chosen = append(chosen, n)
						} else {
							others = append(others, n)
						}
					}
					strike(s, chosen, others)
				}, func(c *cluster) { c.copiesAsked = map[string]int{"sized": min(step.copies, step.nodes)} })
			})
		}
	}
}

// reach returns at the first moment when the queue has reserves.
func (s scene) reach(step midStep) (scene, member.Config) {
	s = s.withCopies(step.copies)
	s.copiesAsked["sized"] = step.copies
	s.confirm(s.queue, s.nodes[0], 3, 5*time.Second)
	s.pass(time.Second)
	p := s.newPublisher(s.queue)
	p.gapMax = 10 * time.Millisecond
	p.start()
	defer func() { p.winding = true }()
	leader, followers := s.copies()
	leavers := append(followers, leader)
	s.rand.Shuffle(len(leavers), func(i, j int) { leavers[i], leavers[j] = leavers[j], leavers[i] })
	if step.leave > 0 {
		s.drain(leavers[:step.leave]...)
	} else {
		s.addNode()
		s.addNode()
	}
	s.RunUntil(time.Minute, func() bool { return s.err != nil || s.config().HasReserves() })
	config := s.config()
	s.expect(config.Electors() == step.members, "the step is %s", s.describe(config))
	s.RunFor(s.between(0, pick(s.cluster, 0, 2*s.shape.netDelay)))
	return s, config
}

func (s scene) survives(config member.Config, failed []*node) bool {
	return config.Majority(func(m member.Member) bool { return !slices.Contains(failed, s.disks[m.Node].node) })
}

func TestAnyStepServesThroughEveryFailureThatItsEndsDo(t *testing.T) {
	strikeInMidStep(t, func(s scene, dying, others []*node) {
		before := s.groups[s.group].configs[0]
		after := member.Initial(s.metadata.Queues.Record(s.group).Desired)
		for _, n := range dying {
			s.kill(n)
		}
		if metadata := s.groups[ident.MetaGroup].config(); s.survives(before, dying) && s.survives(after, dying) && s.survives(metadata, dying) {
			s.confirm(s.queue, others[0], 1, 8*time.Second)
		}
		s.startAll(nil)
		s.consume(s.queue, others[0])
	})
}

// The operator does what status says: `proceed-without` while copies wait, and `recover` if they have no majority.
// Nothing may be lost that a survivor has. The members that were given up may come back afterwards.
func TestAnOperatorGivesUpMembersInMidStep(t *testing.T) {
	for name, stopsAll := range map[string]bool{"they die": false, "all lose power": true} {
		t.Run(name, func(t *testing.T) {
			strikeInMidStep(t, func(s scene, gone, survivors []*node) {
				defer s.consume(s.queue, survivors[0])
				if !s.survives(s.groups[ident.MetaGroup].config(), gone) {
					return // The simulator cannot follow a recovery of the metadata.
				}
				for _, n := range s.nodes {
					if n.scrapped = slices.Contains(gone, n); n.scrapped || stopsAll {
						s.cutPower(n)
					}
				}
				s.startAll(nil)
				s.pass(2 * time.Second)
				s.forgiveWhatOnlyOthersHad(survivors)
				s.followAdvice(survivors[0])
				if s.pass(s.between(0, 10*time.Second)); s.oneIn(2) {
					for _, n := range gone {
						n.scrapped = false
					}
				}
				s.atHeal = append(s.atHeal, s.keepFiveNodes)
			})
		})
	}
}

func (s scene) forgiveWhatOnlyOthersHad(survivors []*node) {
	var last uint64
	for _, n := range survivors {
		if g := n.Raft.Replica(s.group); g != nil {
			last = max(last, g.LastIndex())
		}
	}
	since, commits := s.Now(), s.groups[s.group].commits
	if i := slices.IndexFunc(commits, func(k commit) bool { return k.index > last }); i >= 0 {
		since = commits[i].at
	}
	s.forgive(func(i int) bool {
		p := s.queue.Publishes[i]
		return p.Outcome == history.Confirmed && p.Answered >= since
	})
}

// followAdvice returns once every queue has a leader, and the scene's has confirmed a message.
func (s scene) followAdvice(through *node) {
	isDown := func(q *meta.Queue) bool { return s.leader(q.Group) == nil }
	for deadline := s.Now() + 2*time.Minute; slices.ContainsFunc(s.metadata.Queues.Records(), isDown); s.pass(2 * time.Second) {
		s.expect(s.Now() < deadline, "the advice has not helped")
		if s.readStatus(); through.Feed.Connected() {
			s.recoverBlocked(through)
		}
	}
	s.confirm(s.queue, through, 1, 20*time.Second)
}

// recoverBlocked is `drover recover --all-blocked --accept-loss --recreate-empty`.
func (s scene) recoverBlocked(through *node) {
	blocking := []string{reconcile.NoMajority.String(), reconcile.NoCopyReachable.String(), reconcile.NoLeader.String()}
	through.loop.Post(func() {
		through.Feed.Queues(meta.QueueQuery{Troubled: true}, func(list *meta.QueueList, err error) {
			if err != nil {
				return
			}
			for _, q := range list.Queues {
				if slices.Contains(blocking, q.Reason) {
					through.Steward.Assess(q.Record, q.Members, func(p steward.Assessment) { s.recover(through, p) })
				}
			}
		})
	})
}

func (s scene) recover(through *node, p steward.Assessment) {
	if p.Refusal != "" {
		s.tell("group %d is not recovered: %s", p.Group, p.Refusal)
		return
	}
	s.counts[waiverCount]++
	s.groups[p.Group].forked = true
	done := func(err error) {
		s.tell("OPERATOR has recovered group %d from %s: %v", p.Group, s.name(p.Survivor.Node), err)
	}
	if p.Survivor.Replica == 0 {
		through.Steward.Recreate(p, "admin", done)
	} else {
		through.Steward.Recover(p, "admin", done)
	}
}
