package controller

import (
	"maps"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The planner acts on silence before a node is marked down, since it risks only some small moves. See journal/a-hung-target.md.

// silentShare is the part of the nodes beyond which silence looks like overload, which further moves would only feed.
const silentShare = 8

// noticeSilence has the moves that are under way planned around a silent node, half a second before that is marked down. Every queue
// that has it as a target, or as a member beside a leaver, waits for that plan. If the node is back by then, only small queues have moved in vain.
func (p *planner) noticeSilence() {
	var silent []*node
	for _, record := range p.state.Nodes.All() {
		n := p.roster.nodes[record.ID]
		if !n.Down && !n.Unwanted() && !p.mesh.Alive(n.ID) && !p.mesh.Refuses(n.ID) && !p.tracker.atRest() {
			silent = append(silent, n)
		} else {
			n.isPassedOver = false
		}
	}
	isRare := len(silent) <= max(len(p.state.Nodes.All())/silentShare, 1)
	for _, n := range silent {
		p.wanted = p.wanted || isRare && !n.isPassedOver
		n.isPassedOver = isRare
	}
}

// The failure detector is most patient when moves have made this node's links slow, and it judges each cell alone. But slow links delay
// frames, and do not stop them. So a target is mute if none of its cells has sent anything since it was asked, while other machines
// have answered a later question. That cannot hold if all are slow together, or if this node is the one that is behind.

const (
	// A target is asked after askTargetAfter of silence, and later if there are so many that they would be under askTargetGap apart.
	askTargetAfter = 300 * time.Millisecond
	askTargetGap   = 2500 * time.Microsecond
	// The witnesses are asked witnessesLater than the target, and two round trips. A node that has stood still for all that time is sick.
	witnessesLater = 450 * time.Millisecond
	witnessesMax   = 7
	// While a target owes an answer, it is judged this often. Its share of a drain begins only after the verdict.
	judgeTargetsEvery = tickPeriod / 5
)

// targets are the machines that the last plan has left with copies to receive.
type targets map[ident.Machine]*target

type target struct {
	since, heardAt, askedAt time.Duration
	isMute                  bool
}

// judge reports whether a machine is mute, and whether it has been silent for longer than it has been a target.
func (all targets) judge(m ident.Machine) (isMute, hasNothing bool) {
	t := all[m]
	isMute = t != nil && t.isMute
	return isMute, isMute && t.heardAt < t.since
}

// update takes what a plan leaves each machine to do.
func (all targets) update(left map[ident.Machine]*haul, now time.Duration) {
	maps.DeleteFunc(all, func(m ident.Machine, _ *target) bool { return left[m] == nil || !left[m].receives })
	for m, h := range left {
		if h.receives && all[m] == nil {
			all[m] = &target{since: now}
		}
	}
}

// noticeMuteTargets finds no more of them once one machine in silentShare is avoided.
func (p *planner) noticeMuteTargets() {
	if len(p.targets) == 0 || p.tracker.atRest() && !p.needed {
		return
	}
	var firstCells []*node
	avoided := 0
	for _, record := range p.state.Nodes.All() {
		n := p.roster.nodes[record.ID]
		if t := p.targets[n.ID.Machine()]; t != nil && p.mesh.HeardAt(n.ID) > t.heardAt {
			*t = target{since: t.since, heardAt: p.mesh.HeardAt(n.ID)}
		}
		if n.IsFirst() && !n.Unwanted() {
			if firstCells = append(firstCells, n); n.avoided.isOn {
				avoided++
			}
		}
	}
	now, askAfter := p.loop.Now(), max(askTargetAfter, time.Duration(len(p.targets))*askTargetGap)
	for _, n := range firstCells {
		switch t := p.targets[n.ID.Machine()]; {
		case t == nil || t.isMute || now-t.heardAt < askAfter || n.ID == p.mesh.Self() || !p.mesh.Alive(n.ID):
		case t.askedAt == 0:
			t.askedAt = now
			p.mesh.AnsweredSince(n.ID, now)
		case avoided >= max(len(firstCells)/silentShare, 1):
		case p.witnessesAnswered(t.askedAt + witnessesLater + 2*p.mesh.RoundTrip(n.ID)):
			p.log.Warn("node does not answer; its new copies go to other nodes, if there are any", "node", n.Name)
			t.isMute, avoided = true, avoided+1
		case now+tickPeriod > t.askedAt+witnessesLater && !p.targetsTimer.Pending():
			p.targetsTimer = p.after(judgeTargetsEvery, func() {
				p.reviewTargets()
				p.finished()
			})
		}
	}
}

// reviewTargets has a plan made if a node begins or ceases to be avoided.
func (p *planner) reviewTargets() {
	if p.noticeMuteTargets(); p.reviewAvoided() {
		p.placed()
	}
	p.watchClosely()
}

// closelyWatchedMax is the size of cluster up to which all nodes are judged that promptly.
const closelyWatchedMax = 100

// watchClosely has the leavers, and the targets that owe an answer, judged as promptly as in a small cluster. A drain
// ends only once its silent leavers are marked down, and a new leader waits for every silent node that is not.
func (p *planner) watchClosely() {
	chosen := map[*node]bool{}
	for _, n := range p.roster.nodes {
		t := p.targets[n.ID.Machine()]
		if n.watched && !n.Down && (n.State == meta.Draining || t != nil && t.askedAt != 0) {
			chosen[n] = true
		}
	}
	for _, record := range p.state.Nodes.All() {
		n := p.roster.nodes[record.ID]
		p.roster.watchClosely(n, chosen[n] && len(chosen) <= closelyWatchedMax)
	}
}

// witnessesAnswered reports whether most of a few machines have completed a round trip that began at some time or later. It asks those that have not.
func (p *planner) witnessesAnswered(since time.Duration) bool {
	if p.loop.Now() < since {
		return false
	}
	witnesses, answers := p.mesh.Sickness.Witnesses(witnessesMax), 0
	for _, id := range witnesses {
		if p.mesh.AnsweredSince(id, since) {
			answers++
		}
	}
	return 2*answers > len(witnesses)
}
