package differential

import (
	"maps"
	"slices"
	"strings"
)

// This file has what the deliberate differences ask about a game.

func isUntyped(declare Step) bool { return declare.Table["x-queue-type"] == nil }

// declaresQuorum reports whether a step asks RabbitMQ for a quorum queue.
func (g *game) declaresQuorum(s Step) bool {
	mayBe := s.has("durable") && !s.has("exclusive") && !s.has("auto-delete")
	return s.Table["x-queue-type"] == "quorum" || isUntyped(s) && mayBe && g.defaultType == "quorum"
}

func (g *game) isQuorum(queue string) bool { return g.declaresQuorum(g.rabbit.queues[queue]) }

func (g *game) hasQuorum() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(g.rabbit.queues)), g.isQuorum)
}

func (g *game) isSingleActive(queue string) bool {
	return g.rabbit.queues[queue].Table["x-single-active-consumer"] == true
}

// mentions reports whether some step so far has a word.
func (g *game) mentions(word string) bool { return strings.Contains(g.played, word) }

// holdsWithoutConsumer reports whether a get or a cancelled consumer has an unsettled message of a queue.
func (c *client) holdsWithoutConsumer(queue string) bool {
	for _, ch := range c.channels {
		for _, d := range slices.Concat(ch.held, ch.uncommitted) {
			if _, runs := ch.consumers[d.consumer]; !runs && d.queue == queue {
				return true
			}
		}
	}
	return false
}

func from(queue string) func(delivery) bool { return func(d delivery) bool { return d.queue == queue } }

// hasRivals reports whether two of a queue's consumers take turns.
func (c *client) hasRivals(queue string) bool {
	priorities := map[int]bool{}
	for _, ch := range c.channels {
		for _, s := range ch.consumers {
			if priority, _ := s.Table["x-priority"].(int); s.word(0) == queue {
				if priorities[priority] {
					return true
				}
				priorities[priority] = true
			}
		}
	}
	return false
}

// refusal returns the event by which the broker closed a channel or a connection in this step, if it did.
func (c *client) refusal() (e event) {
	if i := slices.IndexFunc(c.events, func(e event) bool { return e.kind == "closed" }); i >= 0 {
		e = c.events[i]
	}
	return e
}

func (e event) code() int {
	code, _ := e.fields["code"].(int)
	return code
}

func (e event) body() string {
	body, _ := e.fields["body"].(string)
	return body
}

func (e event) ready() int {
	ready, _ := e.fields["ready"].(int)
	return ready
}

// quorumHasMore reports whether some quorum queue has more ready messages in RabbitMQ.
func (g *game) quorumHasMore() bool {
	return slices.ContainsFunc(g.rabbit.counts, func(theirs event) bool {
		isFewer := func(ours event) bool { return ours.queue == theirs.queue && ours.ready() < theirs.ready() }
		return g.isQuorum(theirs.queue) && slices.ContainsFunc(g.drover.counts, isFewer)
	})
}

func (e event) isLetter() bool { return e.headers["x-death"] != nil }

// A parting is the deliveries that one step has settled or given back.
type parting struct {
	by  Step
	all []delivery
}

// unsettled returns what the client's channels hold.
func (c *client) unsettled() (all []delivery) {
	for _, ch := range c.channels {
		all = slices.Concat(all, ch.held, ch.uncommitted)
	}
	return all
}

// leftTogether reports whether the current step has parted with two deliveries of some queues.
func (g *game) leftTogether(isOfQueue func(string) bool) bool {
	left := slices.Clone(g.partings[len(g.partings)-1].all)
	return len(slices.DeleteFunc(left, func(d delivery) bool { return !isOfQueue(d.queue) })) > 1
}

// everLeftTogether reports whether any step has parted with two deliveries of a queue.
func (g *game) everLeftTogether(queue string) bool {
	return slices.ContainsFunc(g.partings, func(p parting) bool {
		first := slices.IndexFunc(p.all, from(queue))
		return first >= 0 && slices.ContainsFunc(p.all[first+1:], from(queue))
	})
}

// spansConsumers reports whether the current step has parted with the deliveries of more than one consumer.
func (g *game) spansConsumers() bool {
	left := g.partings[len(g.partings)-1].all
	return slices.ContainsFunc(left, func(d delivery) bool { return d.consumer != left[0].consumer })
}

func (g *game) wereRejectedTogether(a, b string) bool {
	return slices.ContainsFunc(g.partings, func(p parting) bool {
		has := func(body string) bool {
			return slices.ContainsFunc(p.all, func(d delivery) bool { return d.body == body })
		}
		return (p.by.Verb == "nack" && !p.by.has("requeue") || p.by.Verb == "commit") && has(a) && has(b)
	})
}
