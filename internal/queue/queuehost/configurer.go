package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A configurer brings a queue's settings from its record into its log.
type configurer struct {
	leader *leader
	// proposed is nil once it has been applied.
	proposed     *configuration
	shedsThrough uint64 // see shedsFirst
	shedsSince   time.Duration
	// lagging says that Options.Configured is due once the settings are applied.
	lagging bool
}

// latest returns the settings under which the next command proposed will apply.
func (cf *configurer) latest() (_ queue.Settings, revision uint64, configured bool) {
	settings, revision, configured := cf.leader.state().Settings()
	if p := cf.proposed; p != nil && (!configured || p.revision > revision) {
		return p.settings, p.revision, true
	}
	cf.proposed = nil
	return settings, revision, configured
}

// configure puts newer settings ahead of all that waits, and reports whether
// the queue has any. A revision that changes nothing, as each move brings,
// gets no entry of its own.
func (cf *configurer) configure() bool {
	l := cf.leader
	settings, revision, configured := cf.latest()
	w := l.wanted
	if w == nil || configured && w.revision <= revision {
		return configured
	}
	next := w.over(settings, revision, configured)
	if cf.shedsFirst(&next) {
		return true
	}
	if l.log.urgent = l.log.urgent || next != settings || next != w.settings || revision < w.since.Latest(); l.log.urgent || len(l.log.ops) > 0 {
		cf.proposed, cf.shedsThrough = &configuration{revision: w.revision, settings: next}, 0
		l.log.addFirst(queue.Op{Kind: queue.Configure, Revision: w.revision, Settings: &cf.proposed.settings})
	}
	if next != w.settings {
		l.host.options.Log.Warn("the metadata has lost a change of this queue's policy, so the looser of each limit holds, and each other setting stays, until that is changed", "group", l.id)
	}
	return true
}

// shedsFirst reports whether settings must wait for the messages that the old ones have taken, and that die only as their
// pages are loaded. They wait for no more messages than the queue had, since publishers may go on. The wait has no
// time limit, since a disk that stands still may come back. A salvage ends it if a page is lost.
func (cf *configurer) shedsFirst(next *queue.Settings) bool {
	l := cf.leader
	if !l.state().WouldDisown(next) {
		cf.shedsThrough = 0
		return false
	}
	if cf.shedsThrough == 0 {
		cf.shedsThrough, cf.shedsSince = l.state().Store().Died()+uint64(l.state().Stats().Ready), l.now()
	}
	return l.state().Store().Died() < cf.shedsThrough && (l.now()-cf.shedsSince < outrunPatience || !l.paging.isOutrun())
}

// reviewLag tells when changed settings have been applied, since the answer to a policy's change waits for that.
func (cf *configurer) reviewLag() {
	l := cf.leader
	lagged := cf.lagging
	cf.lagging = l.wanted != nil && l.host.Lags(l.id, l.wanted.since.Latest())
	if lagged && !cf.lagging && l.host.options.Configured != nil {
		l.host.options.Configured(l.id)
	}
}
