package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/pattern"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// matchStepsMax ends a round of matching, after about 100 ms of the costliest patterns. The
	// next round uses the policies as they are then, so deleting a costly one helps at once.
	matchStepsMax = 10_000_000
	// Once so many patterns or single names have changed, every name is matched again instead.
	patternsMax = 16
	namesMax    = 10_000
)

// matcher matches names against policies off the loop, and commits what it finds in small
// entries. It compares each record with the policies as they are, so nothing records its
// progress: a new leader matches every name again.
type matcher struct {
	*term
	proposer *proposer
	births   births

	// vhosts are those with work to do. Each has one round under way at most, so costly
	// patterns take one core and delay only their own vhost.
	vhosts map[string]*matching
	// heldBack has, by vhost, the names that a hold may have kept from their final settings. With more than namesMax it stands for all.
	heldBack map[string][]string
	// No sweep starts until the entries of earlier leaders have been applied.
	catchingUp, caughtUp bool
}

// matching is one vhost's work.
type matching struct {
	vhost        string
	declarations []*declaration

	// These have changed since the sweep began.
	names    []string
	patterns []*pattern.Pattern
	all      bool
	waiting  []func()
	// resumes says that the hold has entered a phase which allows more.
	resumes bool

	sweep *meta.Sweep
	// answers follow the end of the sweep.
	answers []func()
}

// declaration is a command that waits for its policies.
type declaration struct {
	cmd meta.Command
	// isImported has it matched against the policies that the vhost's import will leave.
	isImported bool
	deadline   time.Duration
	dropped    func()
	next       func(meta.Command)
}

func newMatcher(t *term, proposer *proposer) *matcher {
	m := &matcher{term: t, proposer: proposer, births: births{}, vhosts: map[string]*matching{}, heldBack: map[string][]string{}}
	if t.state.HadPolicies {
		m.catchUp()
	}
	return m
}

// catchUp finishes whatever an earlier leader left.
func (m *matcher) catchUp() {
	if m.catchingUp || m.caughtUp {
		return
	}
	m.catchingUp = true
	m.proposer.barrier(func() {
		m.catchingUp, m.caughtUp = false, true
		for _, vhost := range m.state.Access().VHosts {
			w := m.work(vhost)
			w.all, w.waiting = true, append(w.waiting, func() {}) // The status waits for it too.
		}
	})
}

// work returns a vhost's work, for the caller to add to. It starts later in this turn.
func (m *matcher) work(vhost string) *matching {
	w := m.vhosts[vhost]
	if w == nil {
		w = &matching{vhost: vhost}
		m.vhosts[vhost] = w
		m.soon(func() { m.round(w) })
	}
	return w
}

// applying reports whether some change of policies has yet to reach all queues.
func (m *matcher) applying() bool {
	for _, w := range m.vhosts {
		if len(w.waiting)+len(w.answers) > 0 {
			return true
		}
	}
	return m.catchingUp
}

// withMatch passes on a command, with its policies filled in if it is a declaration. It drops
// one whose sender may have given up, or costly policies would fill the leader with requests.
func (m *matcher) withMatch(cmd meta.Command, dropped func(), next func(meta.Command)) {
	switch c := cmd.(type) {
	case meta.Readmit:
		cmp.Or(c.Queue, new(meta.Queue)).Match = policy.Match{} // Its old record may name a policy that is about to be set anew.
	case meta.Import:
		m.withMatches(c, dropped, next)
		return
	}
	if vhosts := birthplaces(cmd); len(vhosts) > 0 && m.state.VHosts.Policies(vhosts[0]).Len() > 0 {
		m.enlist(vhosts[0], declaration{cmd: cmd, dropped: dropped, next: next})
	} else {
		next(cmd)
	}
}

func (m *matcher) enlist(vhost string, d declaration) {
	w := m.work(vhost)
	d.deadline = m.loop.Now() + jobPatience
	w.declarations = append(w.declarations, &d)
}

// withMatches matches the queues of an import, so that none is ever without its policies.
func (m *matcher) withMatches(c meta.Import, dropped func(), next func(meta.Command)) {
	left, isDropped := 1, false
	drop := func() {
		if !isDropped {
			isDropped = true
			dropped()
		}
	}
	matched := func() {
		if left--; left == 0 {
			next(c)
		}
	}
	for i, q := range c.Definitions.Queues {
		if q == nil || m.state.VHosts.PoliciesAfterImport(q.VHost).Len() == 0 {
			continue
		}
		if left++; c.Matches == nil {
			c.Matches = make([]meta.Matched, len(c.Definitions.Queues))
		}
		m.enlist(q.VHost, declaration{cmd: q.Declaration(), isImported: c.Ticket != 0, dropped: drop, next: func(cmd meta.Command) {
			found := cmd.(meta.DeclareQueue)
			c.Matches[i] = meta.Matched{Match: found.Match, Digest: found.Digest}
			matched()
		}})
	}
	matched()
}

func (d *declaration) match(policies, afterImport *policy.Set, active version.Number) (steps int) {
	if d.isImported {
		policies = afterImport
	}
	switch c := d.cmd.(type) {
	case meta.DeclareQueue:
		c.Match, steps = policies.MatchQueue(c.Declaration())
		c.Match = c.Match.Under(active)
		c.Digest = policies.Digest(c.Match)
		d.cmd = c
	case meta.DeclareExchange:
		c.Match, steps = policies.MatchExchange(c.Exchange.Name)
		c.Digest = policies.Digest(c.Match)
		d.cmd = c
	case meta.Readmit:
		c.Queue.Match, steps = policies.MatchQueue(c.Queue.Declaration().Declaration())
		c.Queue.Match = c.Queue.Match.Under(active)
		c.Digest = policies.Digest(c.Queue.Match)
		d.cmd = c
	}
	return steps
}

func (m *matcher) changed(c meta.PolicyChange) {
	if m.catchUp(); !m.caughtUp {
		return // Every name is about to be matched.
	}
	switch w := m.work(c.VHost); {
	case w.all || c.All:
		w.all = true
	case c.Pattern == nil:
		w.names = append(w.names, c.Name)
		w.all = len(w.names) > namesMax
	default:
		w.patterns = append(w.patterns, c.Pattern)
		w.all = len(w.patterns) > patternsMax
	}
}

// whenMatched calls done once the records of queues and exchanges follow the policies that some vhosts have now.
// That includes those whose declarations are on their way, and may have been matched against earlier policies.
func (m *matcher) whenMatched(vhosts []string, done func()) {
	left := len(vhosts)
	swept := func() {
		if left--; left == 0 {
			done()
		}
	}
	wait := func() {
		for _, vhost := range vhosts {
			m.births.await(vhost, func() {
				w := m.work(vhost)
				w.waiting = append(w.waiting, swept)
			})
		}
	}
	if m.catchUp(); m.caughtUp {
		wait()
	} else {
		m.proposer.barrier(wait)
	}
}

// policedVHosts names those in which a command changes policies or defaults, or makes names without matching them.
func policedVHosts(cmd meta.Command) (vhosts []string) {
	switch c := cmd.(type) {
	case meta.PutPolicy:
		return []string{c.Policy.VHost}
	case meta.DeletePolicy:
		return []string{c.VHost}
	case meta.LabelVHost:
		return defaultedVHosts(c.Label)
	case meta.CommitImport:
		return c.VHosts
	case meta.ReleaseHold:
		return c.VHosts
	case meta.Import:
		vhosts = defaultedVHosts(c.Definitions.VHostLabels...)
		for _, p := range c.Definitions.Policies {
			vhosts = append(vhosts, p.VHost)
		}
		for _, p := range c.Withdrawn {
			vhosts = append(vhosts, p.VHost)
		}
		for _, x := range c.Definitions.Exchanges {
			vhosts = append(vhosts, x.VHost)
		}
		for _, q := range c.Definitions.Queues {
			if q != nil {
				vhosts = append(vhosts, q.VHost)
			}
		}
	}
	slices.Sort(vhosts)
	return slices.Compact(vhosts)
}

// defaultedVHosts names those whose labels set defaults for their queues.
func defaultedVHosts(labels ...meta.VHostLabel) (vhosts []string) {
	for _, l := range labels {
		if l.Defaults != (policy.Defaults{}) {
			vhosts = append(vhosts, l.Name)
		}
	}
	return vhosts
}

// round matches some of the declarations that wait, and some of the sweep's names. It commits
// the latter, and starts the next round.
func (m *matcher) round(w *matching) {
	for len(w.declarations) > 0 && w.declarations[0].deadline < m.loop.Now() {
		w.declarations[0].dropped()
		w.declarations = w.declarations[1:]
	}
	if w.sweep.Done() {
		m.nextSweep(w)
	}
	if w.sweep == nil && len(w.declarations) == 0 {
		delete(m.vhosts, w.vhost)
		return
	}
	policies, declarations, sweep, matchesMax := m.state.VHosts.Policies(w.vhost), w.declarations, w.sweep, m.proposer.groupsPerEntry()
	afterImport, active := m.state.VHosts.PoliciesAfterImport(w.vhost), m.state.Upgrade.Active
	var found []meta.Matched
	matched := 0
	m.offLoop(func() {
		for steps := 0; matched < len(declarations) && steps < matchStepsMax; matched++ {
			steps += declarations[matched].match(policies, afterImport, active)
		}
		if sweep != nil {
			found = sweep.Next(policies, matchesMax, matchStepsMax)
		}
	}, func() {
		w.declarations = w.declarations[matched:]
		for _, d := range declarations[:matched] {
			d.next(d.cmd)
		}
		if len(found) == 0 {
			m.round(w)
			return
		}
		m.proposer.propose(meta.ApplyPolicies{VHost: w.vhost, Matches: found}, func(meta.Outcome) {
			// A match is ignored if its policy has been replaced meanwhile. Its name then keeps its old settings until the next sweep.
			mayBeIgnored := func(f meta.Matched) bool { return !policies.Shares(m.state.VHosts.Policies(w.vhost), f.Match) }
			if slices.ContainsFunc(found, mayBeIgnored) {
				w.answers, w.waiting = nil, append(w.answers, w.waiting...)
			}
			m.round(w)
		})
	})
}

// resume has the names that a hold has kept back matched again.
func (m *matcher) resume(vhost string) { m.work(vhost).resumes = true }

// holdBack follows the end of a sweep. So each phase of a hold goes over only the names that the one before has left.
func (m *matcher) holdBack(w *matching) {
	names := m.heldBack[w.vhost]
	if w.sweep != nil {
		names = append(names, w.sweep.Differed...)
	}
	names = names[:min(len(names), namesMax+1)]
	delete(m.heldBack, w.vhost)
	if w.resumes {
		w.names = append(w.names, names...)
		w.all, w.resumes = w.all || len(w.names) > namesMax, false
	} else if len(names) > 0 && m.state.Hold(w.vhost).Active() {
		m.heldBack[w.vhost] = names
	}
}

// nextSweep answers those who waited for the last sweep, and begins one over all that has changed since.
func (m *matcher) nextSweep(w *matching) {
	m.holdBack(w)
	for _, answer := range w.answers {
		answer()
	}
	switch {
	case w.all, len(w.names) > 0 && len(w.patterns) > 0:
		w.sweep = m.state.SweepVHost(w.vhost)
	case len(w.patterns) > 0:
		w.sweep = m.state.SweepVHost(w.vhost, w.patterns...)
	case len(w.names)+len(w.waiting) > 0:
		w.sweep = m.state.SweepNames(w.vhost, w.names)
	default:
		w.sweep = nil
	}
	w.answers = w.waiting
	w.names, w.patterns, w.all, w.waiting = nil, nil, false, nil
}
