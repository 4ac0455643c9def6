package backup

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// A message that leaves its queue is dropped if its route is missing. So a backup must have the routes as they were when it
// found the message, and a restore lets none leave before they are back. Both compare two sets of definitions for that.
// This file routes no message, so it counts every binding that one could take.

// An outlet is where a queue's dead or delayed messages go first.
type outlet struct {
	vhost, exchange, key string
	hasKey               bool
}

// outletOf returns nil for a queue that passes nothing on.
func outletOf(vhost string, s queue.Settings) *outlet {
	if !s.DeadLetter {
		return nil
	}
	return &outlet{vhost, s.DeadLetterExchange, s.DeadLetterKey, s.ReplacesKey}
}

// A hop is a queue, an exchange or, if it has a source, a binding that leads to one.
type hop struct {
	meta.Name
	isQueue     bool
	source, key string
}

func (h hop) String() string {
	text := fmt.Sprintf("exchange %q", h.Name.Name)
	if h.isQueue {
		text = fmt.Sprintf("queue %q", h.Name.Name)
	}
	if h.source != "" {
		return fmt.Sprintf("the binding from %q to %s", h.source, text)
	}
	return text
}

func (h hop) destination() hop { return hop{Name: h.Name, isQueue: h.isQueue} }

// hopTo stands for a queue, or for the exchange whose own queue it is.
func hopTo(vhost, queue string) hop {
	name, isDelayed := strings.CutPrefix(queue, meta.DelayQueuePrefix)
	return hop{Name: meta.Name{VHost: vhost, Name: name}, isQueue: !isDelayed}
}

// routes indexes some definitions.
type routes struct {
	// count is above one for bindings that differ only in their arguments.
	count map[hop]int
	// onward has the hops from each exchange, and also by their keys.
	onward   map[outlet][]hop
	isDirect map[outlet]bool
	// topics has the binding keys of each topic exchange.
	topics map[outlet]*routing.TopicKeys
	// alternates are by exchange. Those that policies name are under the vhost alone, and count for all of its exchanges.
	alternates map[outlet][]hop
}

func (d *definitions) routes() *routes {
	r := &routes{map[hop]int{}, map[outlet][]hop{}, map[outlet]bool{}, map[outlet]*routing.TopicKeys{}, map[outlet][]hop{}}
	lead := func(exchange, key string, h hop) {
		r.count[h]++
		for _, o := range [...]outlet{{vhost: h.VHost, exchange: exchange}, {h.VHost, exchange, key, true}} {
			r.onward[o] = append(r.onward[o], h)
		}
	}
	divert := func(o outlet, alternate any) {
		if name, isSet := alternate.(string); isSet {
			r.alternates[o] = append(r.alternates[o], hop{Name: meta.Name{VHost: o.vhost, Name: name}})
		}
	}
	for _, it := range d.lists["queues"] {
		lead("", it.Name, hopTo(it.VHost, it.Name))
	}
	for _, it := range d.lists["vhosts"] {
		r.topics[outlet{vhost: it.Name, exchange: "amq.topic"}] = new(routing.TopicKeys)
	}
	for _, it := range d.lists["exchanges"] {
		o, doc := outlet{vhost: it.VHost, exchange: it.Name}, it.routing()
		r.count[hop{Name: meta.Name{VHost: it.VHost, Name: it.Name}}], r.isDirect[o] = 1, doc.Type == "direct"
		divert(o, doc.Arguments["alternate-exchange"])
		if doc.Type == "topic" {
			r.topics[o] = new(routing.TopicKeys)
		}
	}
	for _, it := range d.lists["bindings"] {
		doc := it.routing()
		key := amqp.ExactText(doc.Key, doc.RawKey)
		lead(it.Source, key, hop{meta.Name{VHost: it.VHost, Name: it.Destination}, it.DestinationType == "queue", it.Source, key})
		if keys := r.topics[outlet{vhost: it.VHost, exchange: it.Source}]; keys != nil {
			keys.Add(key)
		}
	}
	for _, it := range d.lists["policies"] {
		divert(outlet{vhost: it.VHost}, it.routing().Definition["alternate-exchange"])
	}
	return r
}

// routingFields are those of a binding, an exchange or a policy that say where messages go.
type routingFields struct {
	Key                   string `json:"routing_key"`
	RawKey                []byte `json:"amqp_routing_key"`
	Type                  string
	Arguments, Definition map[string]any
}

func (it item) routing() (doc routingFields) {
	_ = json.Unmarshal(it.text, &doc) // A cluster wrote it, and it has been read once already.
	return doc
}

// A routeCheck finds the first hop from an outlet that has some fault.
type routeCheck struct {
	*routes
	isFaulty func(hop) bool
	found    map[outlet]*hop
	// beyond has the outlets of the queues that it is to look past.
	beyond map[hop]*outlet
}

func (r *routes) check(isFaulty func(hop) bool) *routeCheck {
	return &routeCheck{r, isFaulty, map[outlet]*hop{}, map[hop]*outlet{}}
}

// faultFrom returns nil if there is none, or no outlet.
func (c *routeCheck) faultFrom(from *outlet) *hop {
	if from == nil {
		return nil
	}
	o, seen := c.simplified(*from), map[outlet]bool{}
	if c.found[o] = c.search(o, seen); c.found[o] == nil {
		for passed := range seen {
			c.found[passed] = nil
		}
	}
	return c.found[o]
}

// simplified drops the key, unless the exchange is a direct or a topic one.
func (r *routes) simplified(o outlet) outlet {
	if plain := (outlet{vhost: o.vhost, exchange: o.exchange}); o.exchange != "" && o.exchange != "amq.direct" && !r.isDirect[plain] && r.topics[plain] == nil {
		return plain
	}
	return o
}

// hopsFrom returns those that a message can take from a simplified outlet.
func (r *routes) hopsFrom(o outlet) (hops []hop) {
	keys := r.topics[outlet{vhost: o.vhost, exchange: o.exchange}]
	if keys == nil || !o.hasKey {
		return r.onward[o]
	}
	for _, key := range keys.Matching(o.key) {
		hops = append(hops, r.onward[outlet{o.vhost, o.exchange, key, true}]...)
	}
	return hops
}

func (c *routeCheck) search(o outlet, seen map[outlet]bool) *hop {
	if fault, isKnown := c.found[o]; isKnown || seen[o] {
		return fault
	}
	seen[o] = true
	if self := (hop{Name: meta.Name{VHost: o.vhost, Name: o.exchange}}); o.exchange != "" && c.isFaulty(self) {
		return &self
	}
	lists := [][]hop{c.hopsFrom(o)}
	if o.exchange != "" {
		lists = append(lists, c.alternates[outlet{vhost: o.vhost, exchange: o.exchange}], c.alternates[outlet{vhost: o.vhost}])
	}
	for _, hops := range lists {
		for _, h := range hops {
			if fault := c.searchVia(h, o, seen); fault != nil {
				return fault
			}
		}
	}
	return nil
}

func (c *routeCheck) searchVia(h hop, o outlet, seen map[outlet]bool) *hop {
	for _, part := range [...]hop{h.destination(), h} {
		if c.count[part] > 0 && c.isFaulty(part) {
			return &part
		}
	}
	switch next := c.beyond[h.destination()]; {
	case !h.isQueue:
		o.exchange = h.Name.Name
	case next == nil:
		return nil
	default:
		o = *next
	}
	return c.search(c.simplified(o), seen)
}
