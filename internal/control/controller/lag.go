package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A queue acts on the settings in its own log, and not on those in its record. So a change of
// policy is answered only when the queues that it concerns have reported that they have applied it.

const (
	// policyPatience is how long the answer waits for the next of those queues. It spans an election.
	policyPatience = 5 * time.Second
	// policyPatienceMax is how long it waits in all. Even after a revocation's wait, the feed is still waiting then.
	policyPatienceMax = 15 * time.Second
	// laggardsNamed is how many queues an error names.
	laggardsNamed = 10
)

// lag says which policies a queue may have missed a change of.
type lag struct {
	// matches are all that its record has had, from the last whose settings it is known to have applied.
	matches []policy.Match
	// inherited says that it began under an earlier leader, and so any policy that the queue has ever had may be the cause.
	inherited bool
}

// noteLag follows a change of a track's record. A track that is new has no old record.
func (tr *tracker) noteLag(t *track, old *meta.Queue) {
	q := t.record
	if t.follows >= q.SettingsSince.Latest() {
		return
	}
	l := tr.lags[q.Group]
	if l == nil {
		l = &lag{inherited: old == nil}
		tr.lags[q.Group] = l
	}
	for _, m := range []policy.Match{cmp.Or(old, q).Match, q.Match} {
		if !slices.Contains(l.matches, m) {
			l.matches = append(l.matches, m)
		}
	}
}

// noteFollows takes any copy's word, since what it has applied is committed.
func (tr *tracker) noteFollows(t *track, report *meta.Report) {
	if report.Lags || report.Sealed && t.record.Delays() { // The latter is about to take its exchange along: see delays.go.
		return
	}
	// A revision beyond the record's is from entries that the metadata has lost, and says nothing of changes to come.
	if t.follows = max(t.follows, min(report.Revision, t.record.Revision)); t.follows >= t.record.SettingsSince.Latest() {
		delete(tr.lags, report.Group)
	}
}

// laggards returns the records of the queues that may not yet follow what a command says, in order of group.
// A repeated command changes nothing, but the first may still not have reached them.
func (tr *tracker) laggards(cmd meta.Command) (records []*meta.Queue) {
	policies, queues, named := map[meta.Name]bool{}, map[meta.Name]bool{}, map[string][]string{}
	name := func(vhost, name string) {
		policies[meta.Name{VHost: vhost, Name: name}], named[vhost] = true, append(named[vhost], name)
	}
	var whole []string // the vhosts of which every queue may have changed
	switch c := cmd.(type) {
	case meta.LabelVHost:
		whole = defaultedVHosts(c.Label)
	case meta.PutPolicy:
		name(c.Policy.VHost, c.Policy.Name)
	case meta.DeletePolicy:
		name(c.VHost, c.Name)
	case meta.CommitImport:
		return tr.laggardsIn(func(vhost string) bool {
			_, setsDefaults := c.Defaults[vhost]
			return (setsDefaults || tr.state.Hold(vhost).SetsPolicies()) && slices.Contains(c.VHosts, vhost)
		})
	case meta.Import:
		whole = defaultedVHosts(c.Definitions.VHostLabels...)
		for _, p := range c.Definitions.Policies {
			name(p.VHost, p.Name)
		}
		for _, p := range c.Withdrawn {
			name(p.VHost, p.Name)
		}
		for _, q := range c.Definitions.Queues {
			if q != nil {
				queues[meta.Name{VHost: q.VHost, Name: q.Name}] = true
			}
		}
	}
	for g, l := range tr.lags {
		q := tr.tracks.Get(g).record
		isNamed := func(m policy.Match) bool {
			return slices.ContainsFunc(m.Names(), func(name string) bool { return policies[meta.Name{VHost: q.VHost, Name: name}] })
		}
		if slices.Contains(whole, q.VHost) || l.inherited && slices.ContainsFunc(named[q.VHost], q.MayHaveHad) || queues[meta.Name{VHost: q.VHost, Name: q.Name}] || slices.ContainsFunc(l.matches, isNamed) {
			records = append(records, q)
		}
	}
	slices.SortFunc(records, byGroup)
	return records
}

func byGroup(a, b *meta.Queue) int { return cmp.Compare(a.Group, b.Group) }

// laggardsIn is laggards for any change in some vhosts.
func (tr *tracker) laggardsIn(isChosen func(vhost string) bool) (records []*meta.Queue) {
	for g := range tr.lags {
		if q := tr.tracks.Get(g).record; isChosen(q.VHost) {
			records = append(records, q)
		}
	}
	slices.SortFunc(records, byGroup)
	return records
}

// hasApplied reports whether a queue has applied the settings of a record or of a later one, or is gone. One that has not keeps its track.
func (tr *tracker) hasApplied(q *meta.Queue) bool {
	t := tr.tracks.Get(q.Group)
	return t == nil || t.follows >= q.SettingsSince.Latest()
}

// whenInForce calls done once the queues and exchanges follow the policies that a command has changed, or with an error that says which may not.
func (a *answerer) whenInForce(cmd meta.Command, done func(*meta.Error)) {
	vhosts := policedVHosts(cmd)
	if c, ok := cmd.(meta.Import); ok && c.Ticket != 0 { // Its commit waits for those.
		vhosts = slices.DeleteFunc(vhosts, func(vhost string) bool { return a.state.Hold(vhost).Active() })
	}
	if _, commits := cmd.(meta.CommitImport); len(vhosts) == 0 || !a.state.HadPolicies && !commits {
		done(nil)
		return
	}
	deadline := a.loop.Now() + policyPatienceMax
	timer := a.after(policyPatienceMax, func() {
		done(cmp.Or(a.whyHeld(vhosts),
			meta.Errorf(meta.Incomplete, "the change is saved, but has not reached all queues yet, and the rest still act on their old settings. It has once `drover status` says converged")))
	})
	a.whenUnheld(vhosts, timer, func(err *meta.Error) {
		timer.Stop()
		if err != nil {
			done(err)
			return
		}
		a.tracker.whenAllAreKnown(func() {
			a.withLaggards(cmd, func(records []*meta.Queue) { a.awaitQueues(records, a.loop.Now()+policyPatience, deadline, done) })
		})
	})
}

// withLaggards passes on a command's laggards. For a policy that is set, it adds all that its pattern matches.
// A higher policy may have got to such a queue's record first, while the queue still acts on one that both outrank.
func (a *answerer) withLaggards(cmd meta.Command, next func([]*meta.Queue)) {
	records := a.tracker.laggards(cmd)
	put, setsPolicy := cmd.(meta.PutPolicy)
	all := a.tracker.laggardsIn(func(vhost string) bool { return setsPolicy && vhost == put.Policy.VHost })
	if len(all) <= len(records) {
		next(records)
		return
	}
	a.offLoop(func() {
		p, err := put.Policy.Compile()
		all = slices.DeleteFunc(all, func(q *meta.Queue) bool {
			_, isListed := slices.BinarySearchFunc(records, q, byGroup)
			return !isListed && err == nil && !p.Matcher.Matches(q.Name)
		})
	}, func() { next(all) })
}

// outranked says that a policy which was set or deleted by hand may have no effect yet, because of interim policies that an import of the first release has left.
func (a *answerer) outranked(cmd meta.Command) *meta.Error {
	var vhost, name string
	switch c := cmd.(type) {
	case meta.PutPolicy:
		vhost, name = c.Policy.VHost, c.Policy.Name
	case meta.DeletePolicy:
		vhost, name = c.VHost, c.Name
	}
	if strings.HasPrefix(name, meta.InterimPrefix) || !a.state.VHosts.IsOutranked(vhost) {
		return nil
	}
	return meta.Errorf(meta.Incomplete, "the change is saved, but some queues or exchanges do not follow it, since they are under the interim policies "+
		"of an import into vhost '%s' that has not finished. %s", vhost, meta.HoldAdvice)
}

// awaitQueues gives up at quietUntil unless the first of the queues has reported by then, and in any case at the deadline.
func (a *answerer) awaitQueues(records []*meta.Queue, quietUntil, deadline time.Duration, done func(*meta.Error)) {
	now := a.loop.Now()
	for len(records) > 0 && a.tracker.hasApplied(records[0]) {
		records, quietUntil = records[1:], now+policyPatience
	}
	switch {
	case len(records) == 0:
		done(nil)
	case now >= min(quietUntil, deadline):
		done(unapplied(slices.DeleteFunc(records, a.tracker.hasApplied)))
	default:
		a.after(waitPoll, func() { a.awaitQueues(records, quietUntil, deadline, done) })
	}
}

func unapplied(records []*meta.Queue) *meta.Error {
	return meta.Errorf(meta.Incomplete, "the change is saved, but these queues have not confirmed it, and may still act on their old settings: %s. "+
		"Each takes it up once it has a majority and hears the metadata. All have once `drover status` says converged", nameQueues(records))
}

func nameQueues(records []*meta.Queue) string {
	var names []string
	for _, q := range records[:min(len(records), laggardsNamed)] {
		names = append(names, fmt.Sprintf("'%s' in vhost '%s'", q.Name, q.VHost))
	}
	if more := len(records) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}
