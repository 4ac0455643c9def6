package feed

import (
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// build gives a draft the bindings of a grant, and then the changes that its lease has gathered meanwhile.
// A small one is done at once. A large one is fetched in pages, and indexed off the loop.
type build struct {
	c            *Client
	key          meta.Name
	lease, draft *lease
	pages        []meta.BindingPage
	listed       []*meta.Binding // in place of pages, before version.Sixth
	done         func()
}

// take takes the first page or a later one.
func (b *build) take(g *protocol.Grant) {
	b.pages = append(b.pages, g.Page)
	if g.Next == 0 {
		b.index()
		return
	}
	b.fallBehind()
	request := protocol.Request{Op: protocol.LeasePage, Name: b.key, Version: b.draft.version, Serial: g.Next}
	ask(b.c, request, callTimeout, func(g *protocol.Grant, err error) {
		if err != nil {
			*b.draft = lease{} // It is void, so the lease is asked for again.
			b.finish()
			return
		}
		b.take(g)
	})
}

func (b *build) fallBehind() {
	if b.lease.behind == nil {
		b.lease.behind = new(backlog)
	}
}

func (b *build) index() {
	changes := b.lease.early
	b.lease.early = nil
	fill := func() {
		for binding := range b.bindings {
			b.draft.Router.Add(binding)
		}
		for _, change := range changes {
			b.draft.apply(change)
		}
	}
	if b.isLight(changes) {
		fill()
		b.finish()
		return
	}
	b.fallBehind()
	b.c.loop.Go(fill, func() {
		for _, change := range b.lease.early { // The backlog has let through no more than can be done at once.
			b.draft.apply(change)
		}
		b.finish()
	})
}

func (b *build) bindings(yield func(meta.Binding) bool) {
	for _, page := range b.pages {
		for binding := range page.Bindings(b.key) {
			if !yield(binding) {
				return
			}
		}
	}
	for _, binding := range b.listed {
		if binding != nil && !yield(*binding) {
			return
		}
	}
}

func (b *build) isLight(changes []meta.RouteChange) bool {
	total := 0
	for _, change := range changes {
		total += weight(change.Binding)
	}
	for binding := range b.bindings {
		if total += weight(&binding); total > inlineWeightMax {
			break
		}
	}
	return total <= inlineWeightMax
}

// finish lets the Router serve before it takes the changes that were postponed.
func (b *build) finish() {
	behind := b.lease.behind
	b.lease.behind, b.lease.early = nil, nil
	b.done()
	if behind != nil && len(behind.postponed) > 0 {
		b.c.onRoutes(behind.from, behind.postponed)
	}
}
