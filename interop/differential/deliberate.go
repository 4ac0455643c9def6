package differential

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
)

// Known is a difference that Drover keeps. It has one of four ways to be set aside.
type Known struct {
	// Name is how its row of docs/compatibility.md begins.
	Name string

	// refusal matches RabbitMQ's words for a step that Drover takes. Drover's client then closes what RabbitMQ has closed.
	refusal *regexp.Regexp
	// blurs takes the difference out of an event.
	blurs func(*game, *event)
	// avoids leaves out a step after which the brokers' states would part.
	avoids func(*game, Step) bool
	// explains ends a script in which they have parted. It is given the first event that only each broker has.
	explains func(g *game, s Step, ours, theirs event) bool
}

// ofOneType matches Drover's refusal of a redeclare for an argument that only one of RabbitMQ's types has.
var ofOneType = regexp.MustCompile(`arg 'x-(dead-letter-strategy|delivery-limit|quorum-initial-group-size|max-priority)'|invalid property`)

// looseValues matches the values of headers that Drover takes to equal some of another type, and RabbitMQ does not.
var looseValues = regexp.MustCompile(`"(float32|float64|time|int16):1"`)

var badTimeout = regexp.MustCompile(`consumer-timeout":(0|"1")`)

// Deliberate lists them.
var Deliberate = []Known{
	{
		Name:    "Every type of queue has every feature",
		refusal: regexp.MustCompile(`invalid arg '\S+' for .* of queue type \w+$|not supported by \S*quorum|does not support global qos`),
		avoids: func(g *game, s Step) bool {
			return s.Verb == "consume" && s.has("exclusive") && (g.isQuorum(s.word(0)) || g.isSingleActive(s.word(0)))
		},
		explains: func(_ *game, _ Step, ours, theirs event) bool {
			return theirs.kind == "QueueDeclareOk" && ofOneType.MatchString(ours.remark)
		},
	},
	{
		Name:    "Ignored arguments are not checked",
		refusal: regexp.MustCompile(`inequivalent arg 'x-queue-(mode|version)'`),
		avoids: func(_ *game, s Step) bool {
			return s.Verb == "operator-policies" && strings.Contains(s.String(), "queue-mode")
		},
	},
	{
		Name: "A queue without any type counts as a quorum queue",
		avoids: func(g *game, s Step) bool {
			byType := s.Table["apply-to"] == "quorum_queues" || s.Table["apply-to"] == "classic_queues"
			return byType && g.defaultType == nil && isUntyped(g.rabbit.queues[s.word(0)])
		},
	},
	{
		Name: "A redeclare may leave out the type",
		avoids: func(g *game, s Step) bool {
			first, exists := g.rabbit.queues[s.word(0)]
			return s.Verb == "declare" && exists && (isUntyped(s) || isUntyped(first)) && g.declaresQuorum(s) != g.declaresQuorum(first)
		},
	},
	{
		Name: "A method with two faults may get the other's code",
		blurs: func(g *game, e *event) {
			ours, theirs := g.drover.refusal().code(), g.rabbit.refusal().code()
			lookedUpFirst := theirs >= amqp.NotFound || theirs == amqp.AccessRefused && ours == amqp.PreconditionFailed
			if e.kind == "closed" && lookedUpFirst && theirs < ours && ours <= amqp.PreconditionFailed {
				delete(e.fields, "code")
			}
		},
		explains: func(g *game, s Step, ours, _ event) bool {
			return s.Verb == "unbind" && ours.code() == amqp.ResourceLocked
		},
	},
	{
		Name:    "A passive declare without a name asks about the channel's last queue",
		refusal: regexp.MustCompile(`no queue '' in vhost`),
	},
	{
		Name: "A single active consumer goes on if the one that outranked it leaves",
		explains: func(g *game, s Step, ours, theirs event) bool {
			wasActive := func(d delivery) bool { return strings.HasSuffix(ours.stream, " "+d.consumer) }
			return ours.kind == "delivery" && theirs.kind == "has" && g.isQuorum(ours.queue) && g.isSingleActive(ours.queue) &&
				slices.Contains([]string{"cancel", "close", "disconnect"}, s.Verb) && slices.ContainsFunc(g.rabbit.unsettled(), wasActive)
		},
	},
	{
		Name: "A declare counts exactly the consumers",
		blurs: func(g *game, e *event) {
			if g.isQuorum(e.queue) && (g.rabbit.holdsWithoutConsumer(e.queue) || g.isSingleActive(e.queue)) {
				delete(e.fields, "consumers")
			}
		},
	},
	{
		Name: "A quorum queue has 32 priorities",
		avoids: func(g *game, s Step) bool {
			return s.Verb == "publish" && s.Table["priority"] != nil && (g.isQuorum(s.word(1)) || g.mentions("dead-letter") && g.hasQuorum())
		},
	},
	{
		Name: "A message that is given back returns to its place",
		explains: func(g *game, s Step, ours, theirs event) bool {
			goesToTheBack := g.mentions(`delivery-limit":-1`) && slices.ContainsFunc(slices.Collect(maps.Values(g.rabbit.deliveredBy)), g.isQuorum)
			if g.mentions("max-length") && ours.kind == "has" && (goesToTheBack || g.leftTogether(g.isQuorum)) {
				return true // The limit has dropped another one.
			}
			if g.mentions("expiration") && ours.kind == "has" && strings.HasSuffix(s.Verb, "policies") && g.mentions("max-length") && g.everLeftTogether(ours.queue) && g.isQuorum(ours.queue) {
				return true // The new limit has brought another one to the head, and only one of the two has expired.
			}
			if (s.Verb == "recover" || s.has("multiple") && g.spansConsumers()) && ours.fields["redelivered"] == true && theirs.kind == "delivery" && ours.body() != theirs.body() {
				return true
			}
			wasGivenBack := func(e event) bool { return g.isQuorum(g.rabbit.deliveredBy[e.body()]) }
			return ours.body() != theirs.body() && (wasGivenBack(ours) && wasGivenBack(theirs) || goesToTheBack)
		},
	},
	{
		Name: "Consumers of equal priority take turns in another order",
		explains: func(g *game, _ Step, ours, theirs event) bool {
			isShared := func(e event) bool {
				return e.kind == "delivery" && g.rabbit.hasRivals(e.queue) && !g.isSingleActive(e.queue)
			}
			return isShared(ours) || isShared(theirs)
		},
	},
	{
		Name: "An ack does not make room for a message of the same transaction",
		avoids: func(g *game, s Step) bool {
			ch := g.rabbit.channels[s.Channel]
			return ch != nil && (s.Verb == "publish" && slices.ContainsFunc(ch.uncommitted, from(s.word(1))) ||
				s.settles() && slices.ContainsFunc(ch.unsent, func(queue string) bool { return slices.ContainsFunc(ch.held, from(queue)) }))
		},
	},
	{
		Name: "A commit routes its messages",
		explains: func(g *game, s Step, _, _ event) bool {
			lostItsQueue := g.rabbit.refusal().code() == amqp.ResourceError || g.mentions("delete") && strings.Contains(g.rabbit.refusal().remark, "partial tx")
			ours := g.drover.refusal().remark
			return s.Verb == "commit" && (lostItsQueue || g.mentions("delete") && strings.Contains(ours, "had no effect") && strings.Contains(ours, "deleted"))
		},
		avoids: func(g *game, s Step) bool {
			_, exists := g.rabbit.queues[s.word(1)]
			return s.Verb == "publish" && s.Channel[0] == 't' && !exists
		},
	},
	{
		Name: "An ack waits for the publishes before it",
		explains: func(g *game, _ Step, _, _ event) bool {
			return strings.Contains(g.drover.refusal().remark, "acknowledgement was undone")
		},
	},
	{
		Name: "A prefetch counts only consumers that ack",
		avoids: func(g *game, s Step) bool {
			ch := g.rabbit.channels[s.Channel]
			if ch == nil || s.Verb != "qos" {
				return ch != nil && s.Verb == "consume" && s.has("no-ack") && (ch.qos.has("global") || ch.qos.Verb != "" && g.isQuorum(s.word(0)))
			}
			return s.has("global") && (len(ch.held)+len(ch.uncommitted)+len(ch.consumers) > 0)
		},
	},
	{
		Name: "Under a global prefetch, a message is back before its room is used",
		explains: func(g *game, s Step, ours, theirs event) bool {
			ch := g.rabbit.channels[s.Channel]
			return ch != nil && ch.qos.has("global") && (s.has("requeue") || s.Verb == "commit") && ours.kind == "delivery" && theirs.kind == "delivery"
		},
	},
	{
		Name: "`reject-publish` is exact",
		explains: func(g *game, s Step, ours, _ event) bool {
			refused := ours.kind == "nacked" && g.isQuorum(s.word(1)) || s.Verb == "commit" && ours.kind == "closed" && g.hasQuorum()
			return g.mentions("reject-publish") && (refused || ours.kind == "has" && g.quorumHasMore())
		},
	},
	{
		Name: "`reject-publish` never drops what a queue has taken",
		explains: func(g *game, s Step, ours, theirs event) bool {
			keepsLetter := g.mentions("dead-letter") && (ours.ready() > theirs.ready() || ours.isLetter() && ours.body() != theirs.body())
			return g.mentions("reject-publish") && (keepsLetter || strings.HasSuffix(s.Verb, "policies") && ours.kind == "has")
		},
	},
	{
		Name: "A malformed consumer timeout is refused",
		avoids: func(_ *game, s Step) bool {
			return badTimeout.MatchString(s.String())
		},
	},
	{
		Name: "An auto-delete queue takes back its messages before it ends",
		explains: func(g *game, s Step, ours, theirs event) bool {
			return (s.Verb == "close" || s.Verb == "disconnect") && g.mentions("auto-delete") && g.mentions("dead-letter") && (ours.ready() > theirs.ready() || ours.isLetter())
		},
	},
	{
		Name: "A closing channel is given nothing more",
		explains: func(g *game, s Step, ours, theirs event) bool {
			closes := s.Verb == "close" || s.Verb == "disconnect"
			return closes && g.isQuorum(ours.queue) && g.mentions("delivery-limit") && ours.queue == theirs.queue && ours.ready() > theirs.ready()
		},
	},
	{
		Name: "A length limit drops only what no consumer can take",
		explains: func(g *game, s Step, ours, _ event) bool {
			return ours.kind == "delivery" && ours.fields["redelivered"] == true && !g.isQuorum(ours.queue) && g.mentions("max-length")
		},
	},
	{
		Name: "A message expires as soon as it reaches the head",
		blurs: func(g *game, e *event) {
			if g.mentions("expiration") || g.mentions("message-ttl") {
				delete(e.fields, "left")
			}
		},
		avoids: func(g *game, s Step) bool {
			return s.Table["priority"] != nil && g.mentions("x-max-priority") && (s.Table["expiration"] != nil || g.mentions("message-ttl"))
		},
		explains: func(_ *game, _ Step, ours, theirs event) bool {
			blurred := func(e event) string { return strings.ReplaceAll(e.String(), "maxlen", "expired") }
			return blurred(ours) == blurred(theirs) && strings.Count(ours.String(), "maxlen") < strings.Count(theirs.String(), "maxlen")
		},
	},
	{
		Name: "A headers exchange compares values, and not their types",
		explains: func(g *game, s Step, ours, theirs event) bool {
			matchesMore := ours.ready() > theirs.ready() || theirs.kind == "returned" || g.mentions("alternate-exchange")
			return s.Verb == "publish" && s.word(0) != "" && matchesMore && looseValues.MatchString(g.played)
		},
	},
	{
		Name: "Messages that are rejected together die in the order of their tags",
		explains: func(g *game, _ Step, ours, theirs event) bool {
			return ours.isLetter() && theirs.isLetter() && ours.body() != theirs.body() && g.wereRejectedTogether(ours.body(), theirs.body())
		},
	},
	{
		Name: "A dead letter is new to its queue",
		blurs: func(g *game, e *event) {
			if e.isLetter() && g.rabbit.abandoned[e.body()] && g.isQuorum(e.queue) {
				e.headers["x-delivery-count"] = "any"
			}
			if e.isLetter() && e.headers["x-delivery-count"] != nil {
				delete(e.fields, "redelivered")
			}
		},
	},
	{
		Name: "A dead letter with a new routing key loses its `CC` header",
		blurs: func(g *game, e *event) {
			if e.isLetter() && g.mentions("dead-letter-routing-key") {
				delete(e.headers, "CC")
			}
		},
	},
}
