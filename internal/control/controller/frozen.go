package controller

import (
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// frozenViews has all that was once known of every queue. Any goroutine may read it.
type frozenViews struct {
	// tracked has the views of the tracks, the metadata's own first.
	tracked *meta.Ordered[ident.Group, view]
	groups  []*frozenGroup
	records *meta.Records
}

// frozenGroup is a groupTrack as it once was, without its tracks.
type frozenGroup struct {
	record  *meta.Queue
	size    int
	rows    flat.Map[ident.Group, row]
	classes []class
}

func (tr *tracker) freezeViews() frozenViews {
	f := frozenViews{tr.views.Freeze(), make([]*frozenGroup, 0, tr.groups.Len()), tr.state.Queues.FreezeRecords()}
	for g := range tr.groups.All() {
		f.groups = append(f.groups, g.freeze())
	}
	return f
}

func (g *groupTrack) freeze() *frozenGroup {
	if g.frozen == nil {
		g.frozen = &frozenGroup{g.record, g.size, g.rows.Freeze(), slices.Clone(g.classes)}
	}
	return g.frozen
}

// trackedQueues yields the views of the queues that have tracks.
func (f frozenViews) trackedQueues() iter.Seq2[ident.Group, *view] {
	return f.tracked.From(ident.MetaGroup + 1)
}

// alike is some queues of which the same is known: a class, or a single queue that has a track.
type alike struct {
	*view
	// demand is the sum of theirs. It hides that of the view, which a class lacks.
	demand
	queues  int
	group   *frozenGroup // nil for a single queue
	class   int32
	records *meta.Records
}

func single(v *view) alike { return alike{view: v, demand: v.demand, queues: 1} }

// allAlike covers every queue. It costs what the tracks and the classes do, however many rows there are.
func (f frozenViews) allAlike(yield func(alike) bool) {
	for _, v := range f.trackedQueues() {
		if !yield(single(v)) {
			return
		}
	}
	for _, g := range f.groups {
		for a := range g.allAlike(f.records) {
			if !yield(a) {
				return
			}
		}
	}
}

func (g *frozenGroup) allAlike(records *meta.Records) iter.Seq[alike] {
	return func(yield func(alike) bool) {
		for i := range g.classes {
			if c := &g.classes[i]; c.queues > 0 && !yield(alike{c.view, c.demand, c.queues, g, int32(i), records}) {
				return
			}
		}
	}
}

// rows yields those of a class.
func (a alike) rows(yield func(ident.Group, flat.Item[row]) bool) {
	for id, r := range a.group.rows.All() {
		if r.Value.class == a.class && !yield(id, r) {
			return
		}
	}
}

// demands yields the queues one by one. It is much cheaper than each, since it reads no record.
func (a alike) demands(yield func(ident.Group, demand) bool) {
	if a.group == nil {
		yield(a.record.Group, a.demand)
		return
	}
	for id, r := range a.rows {
		if !yield(id, r.Value.form.demand(r.Bytes)) {
			return
		}
	}
}

// each yields the queues one by one.
func (a alike) each(yield func(listed) bool) {
	if a.group == nil {
		yield(listed{a.record.Group, nameOf(a.record), a.record, &a})
		return
	}
	for id := range a.rows {
		if name, profile := a.records.Brief(id); !yield(listed{id, meta.Name{VHost: profile.VHost, Name: string(name)}, profile, &a}) {
			return
		}
	}
}

// appendBlocked adds to a list an item like b for each of the queues. It may drop those that firstBlocked would.
func (a alike) appendBlocked(list []meta.Blocked, b meta.Blocked) []meta.Blocked {
	if a.group == nil {
		return addBlocked(list, b)
	}
	for q := range a.each {
		b.VHost, b.Queue = q.name.VHost, q.name.Name
		list = addBlocked(list, b)
	}
	return list
}

// noteBlocked is appendBlocked, and also counts the queues under their cause.
func (a alike) noteBlocked(list []meta.Blocked, causes *meta.Causes, b meta.Blocked) []meta.Blocked {
	if a.group != nil {
		a.each(func(first listed) bool {
			b.VHost, b.Queue = first.name.VHost, first.name.Name
			return false
		})
	}
	causes.Add(b, a.queues)
	return a.appendBlocked(list, b)
}

// addBlocked keeps the first meta.BlockedMax items of a long list in order, and so can tell at once that most others come too late.
func addBlocked(list []meta.Blocked, b meta.Blocked) []meta.Blocked {
	if len(list) >= meta.BlockedMax && compareBlocked(b, list[meta.BlockedMax-1]) > 0 {
		return list
	}
	if list = append(list, b); len(list)%meta.BlockedMax == 0 {
		slices.SortFunc(list, compareBlocked)
		return list[:meta.BlockedMax]
	}
	return list
}

// listed is one queue in a list. Its whole view is put together only if it is needed.
type listed struct {
	id   ident.Group
	name meta.Name
	// profile is as in meta.Records.Brief.
	profile *meta.Queue
	among   *alike
}

func nameOf(q *meta.Queue) meta.Name { return meta.Name{VHost: q.VHost, Name: q.Name} }

func (q listed) figures() figures {
	if q.among.group == nil {
		return q.among.figures
	}
	r, _ := q.among.group.rows.Get(q.id)
	return figuresOfRow(r, q.among.view)
}

func (q listed) view() *view {
	if q.among.group == nil {
		return q.among.view
	}
	r, _ := q.among.group.rows.Get(q.id)
	return new(viewOfRow(q.among.records.Get(q.id), r, q.among.view))
}
