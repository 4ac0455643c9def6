package migrate

import (
	"context"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// A feeder is a queue that is not moved, but can pass messages on to one that is, as a retry queue does.
// While it holds any, the source is not done with. See journal/bugs/migrate-strands-a-skipped-queues-letters.md.

// routes tells which queues of the source are feeders. It disregards the keys of bindings, and the patterns
// of policies that set an alternate exchange, so it may take a queue for a feeder that is none.
type routes struct {
	// fed has the chosen queues, their feeders, and the exchanges that lead to either.
	fed map[resource]bool
	// vhosts has those with a fed queue, and diverting those with an alternate exchange that leads to one.
	vhosts, diverting map[string]bool
	// depth is how many feeders a message may have to pass through.
	depth int
}

// routesTo works back from the chosen queues, one dead-letter route at a time.
func routesTo(source definitions, all []listed, isChosen func(listed) bool) routes {
	r := routes{fed: map[resource]bool{}, vhosts: map[string]bool{}, diverting: map[string]bool{}}
	for reached := where(all, isChosen); len(reached) > 0; r.depth++ {
		for _, l := range reached {
			r.fed[l.resource()], r.vhosts[l.VHost] = true, true
		}
		r.addExchanges(source)
		if reached = where(all, r.isFeeder); len(reached) == 0 {
			break
		}
	}
	r.depth = max(r.depth, r.longestChain(source, all, isChosen))
	return r
}

// depthMax bounds the routes among feeders that lead in a circle, on which a message can stay for ever.
const depthMax = 4

// longestChain counts the feeders on the longest way to a chosen queue, where the first pass has found each one's shortest.
func (r routes) longestChain(source definitions, all []listed, isChosen func(listed) bool) (length int) {
	feeders := where(all, func(l listed) bool { return r.fed[l.resource()] && !isChosen(l) })
	for further := feeders; len(further) > 0 && length < depthMax; length++ {
		next := routes{fed: map[resource]bool{}, vhosts: map[string]bool{}, diverting: map[string]bool{}}
		for _, l := range further {
			next.fed[l.resource()], next.vhosts[l.VHost] = true, true
		}
		next.addExchanges(source)
		further = where(feeders, next.leadsOn)
	}
	return length
}

// listDelayedExchanges names those of RabbitMQ's plugin. It keeps their messages in no queue, so nothing shows when the last has fallen due.
func (j *Job) listDelayedExchanges(context.Context) error {
	var delaying []string
	for _, x := range j.source.items("exchanges") {
		l := listed{VHost: x.text("vhost"), Name: x.text("name")}
		isAccepted := j.Skip != nil && j.Skip.MatchString(listed{VHost: l.VHost, Name: rabbit.DelayQueuePrefix + l.Name}.path())
		if x.text("type") == "x-delayed-message" && !j.fromProduct.isDrover && j.routes.fed[resource{"exchange", l.VHost, l.Name}] && !isAccepted {
			delaying = append(delaying, l.path())
		}
	}
	if len(delaying) > 0 {
		j.leftBehind = append(j.leftBehind, "any messages that wait in these delayed exchanges, which RabbitMQ does not show: "+someOf(delaying)+". "+
			"Keep --follow running for their longest delay after the last publisher has moved. Then give --skip "+rabbit.DelayQueuePrefix+" to the last run")
	}
	return nil
}

func where(all []listed, is func(listed) bool) []listed {
	return slices.DeleteFunc(slices.Clone(all), func(l listed) bool { return !is(l) })
}

func (l listed) resource() resource { return resource{"queue", l.VHost, l.Name} }

func (r routes) addExchanges(source definitions) {
	for x := range source.leadingTo(func(to resource) bool { return r.fed[to] }) {
		r.fed[x] = true
	}
	note := func(vhost string, settings item) {
		if name := settings.text("alternate-exchange"); settings["alternate-exchange"] != nil && (name == "" || r.fed[resource{"exchange", vhost, name}]) {
			r.diverting[vhost] = r.vhosts[vhost]
		}
	}
	for _, x := range source.items("exchanges") {
		note(x.text("vhost"), x.object("arguments"))
	}
	for _, p := range source.items("policies") {
		note(p.text("vhost"), p.object("definition"))
	}
}

// isFeeder is for a queue that is not yet known to be fed.
func (r routes) isFeeder(l listed) bool { return !r.fed[l.resource()] && r.leadsOn(l) }

// leadsOn reports whether a message that dies in a queue, or falls due in it, can reach a fed queue.
func (r routes) leadsOn(l listed) bool {
	exchanges, keys := l.values("dead-letter-exchange"), l.values("dead-letter-routing-key")
	if name, delays := strings.CutPrefix(l.Name, rabbit.DelayQueuePrefix); delays {
		exchanges = []any{name}
	}
	isFed := func(kind string) func(any) bool {
		return func(value any) bool {
			name, _ := value.(string)
			return r.fed[resource{kind, l.VHost, name}]
		}
	}
	switch {
	case l.Type == "stream", len(exchanges) == 0, !r.vhosts[l.VHost]:
		return false
	case slices.Contains(exchanges, "") && (len(keys) == 0 || slices.ContainsFunc(keys, isFed("queue"))): // Without a key, each message has its own.
		return true
	}
	return r.diverting[l.VHost] && slices.ContainsFunc(exchanges, func(x any) bool { return x != "" }) || slices.ContainsFunc(exchanges, isFed("exchange"))
}
