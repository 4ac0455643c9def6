package transaction

import "github.com/drover-mq/drover/internal/control/meta"

type lookupAnswer = func(*meta.Queue, error)

// recheck asks for a name's record. While one such question is open, all later askers share the next. They cannot
// share the open one, whose answer may be from before their publishes.
func (b *Hub) recheck(name meta.Name, askers ...lookupAnswer) {
	if waiting, isOpen := b.openRechecks[name]; isOpen {
		b.openRechecks[name] = append(waiting, askers...)
		return
	}
	b.openRechecks[name] = nil
	b.Metadata.LookupFresh(name.VHost, name.Name, func(q *meta.Queue, err error) {
		waiting := b.openRechecks[name]
		delete(b.openRechecks, name)
		if len(waiting) > 0 {
			b.recheck(name, waiting...)
		}
		for _, done := range askers {
			done(q, err)
		}
	})
}
