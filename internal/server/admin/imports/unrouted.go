package imports

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A queue's arguments may shed messages into a dead-letter route that reaches no queue. Either a name is misspelt, or an
// application declares the route later. Nothing tells those apart, so the queue is made, keeps its letters, and is listed.
// A broker's export is not judged, since its queues shed just so at their origin.

// mayShedUnrouted reports whether the file needs that check.
func (in *importer) mayShedUnrouted() bool {
	return !in.IsExport && slices.ContainsFunc(in.Queues, func(q *meta.Queue) bool { return hasLimit(q.Args) })
}

// shedsUnrouted also returns the queue's dead-letter exchange. It does not count policy.KeepLettersArgument as a route.
func (in *importer) shedsUnrouted(q *meta.Queue, sets map[string]*policy.Set, routes *routes) (exchange string, _ bool) {
	if !hasLimit(q.Args) {
		return "", false
	}
	declared, own := q.Governed(), meta.Policy{Definition: amqp.Table{}}
	declared.Args = maps.Clone(q.Args)
	delete(declared.Args, policy.KeepLettersArgument)
	for _, key := range droppingKeys {
		own.Definition[key] = q.Args["x-"+key]
	}
	s := resolve(sets, declared, in.cluster.Version).Settings
	return s.DeadLetterExchange, s.DeadLetter && sheds(own, s) && !routes.keepLetters(q.VHost, s)
}

// keepUnrouted adds that argument to such queues of d.
func (in *importer) keepUnrouted(d, existing *meta.Definitions) {
	if !in.mayShedUnrouted() {
		return
	}
	c := newChange(existing, d, in.cluster.Version)
	for _, q := range d.Queues {
		if _, isUnrouted := in.shedsUnrouted(q, c.after, c.routes); isUnrouted {
			q.Args[policy.KeepLettersArgument] = true
		}
	}
}

// listUnrouted lists those that the cluster has at the end of an import.
func (in *importer) listUnrouted(made *meta.Definitions) {
	if !in.mayShedUnrouted() {
		return
	}
	isWanted := map[stop]bool{}
	for _, q := range in.Queues {
		isWanted[stopOfQueue(q)] = true
	}
	sets, routes := setsOf(Origin{}, made.Policies), newRoutes(made, made.Policies)
	for _, q := range where(made.Queues, func(q *meta.Queue) bool { return isWanted[stopOfQueue(q)] }) {
		exchange, isUnrouted := in.shedsUnrouted(q, sets, routes)
		fate := "is dropped"
		if q.Settings.KeepUnroutable {
			fate = "waits in it"
		}
		if isUnrouted {
			in.skip("the dead-letter route of %s: the queue was made, but what it sheds reaches no queue through exchange '%s', and %s. "+
				"Check the names on that route, or add it to the file", inVHost("queue", q.Name, q.VHost), exchange, fate)
		}
	}
}
