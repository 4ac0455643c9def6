package imports

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// RabbitMQ does not apply a policy at all to a queue whose type lacks one of its keys. Drover applies the keys that it knows.

// An Origin is the broker that wrote a file. The zero value is Drover, or nobody.
type Origin struct {
	IsRabbitMQ   bool
	major, minor int
}

// OriginOf reads the sections of a file.
func OriginOf(sections map[string]json.RawMessage) (o Origin) {
	text := func(name string) (s string) {
		_ = json.Unmarshal(sections[name], &s) // Anything but a string names nothing.
		return s
	}
	release := cmp.Or(text("rabbitmq_version"), text("rabbit_version"))
	o.IsRabbitMQ = release != "" && text("product_name") != "Drover"
	_, _ = fmt.Sscanf(release, "%d.%d", &o.major, &o.minor) // A release that cannot be read counts as an old one.
	return o
}

// IsBefore reports whether the broker is older than a release.
func (o Origin) IsBefore(major, minor int) bool {
	return cmp.Or(cmp.Compare(o.major, major), cmp.Compare(o.minor, minor)) < 0
}

// applyTo returns the apply-to with which a policy would govern, in Drover, the queues that it governs at its origin.
func (o Origin) applyTo(p meta.Policy) string {
	if !o.IsRabbitMQ || p.ApplyTo == "exchanges" || p.ApplyTo == "streams" {
		return p.ApplyTo
	}
	has := func(key string) bool { return p.Definition[key] != nil }
	skipsClassic := p.ApplyTo == "quorum_queues" || slices.ContainsFunc(policy.NotForClassic, has) ||
		!o.IsBefore(3, 11) && slices.ContainsFunc(policy.NotForLaterClassic, has) || o.IsBefore(4, 0) && has("queue-leader-locator")
	skipsQuorum := p.ApplyTo == "classic_queues" || slices.ContainsFunc(policy.NotForQuorum, has) || o.IsBefore(3, 10) && has("message-ttl")
	switch {
	case skipsClassic && skipsQuorum:
		return "exchanges"
	case skipsClassic:
		return "quorum_queues"
	case skipsQuorum:
		return "classic_queues"
	}
	return p.ApplyTo
}

// narrow keeps policies that drop messages away from the queues that their origin would spare, but that have yet to be declared.
// None of them may be misplaced, so no queue that exists changes its policy. No apply-to names exchanges and
// only one type of queue, so a policy that covers exchanges stays as it is if that could change an alternate exchange.
func (o Origin) narrow(policies, existing []meta.Policy) {
	givesAlternate := func(p meta.Policy) bool { return p.Definition["alternate-exchange"] != nil }
	exchangesMatter := map[string]bool{}
	for _, p := range slices.Concat(policies, existing) {
		exchangesMatter[p.VHost] = exchangesMatter[p.VHost] || givesAlternate(p)
	}
	for i, p := range policies {
		if coversExchanges := p.ApplyTo == "" || p.ApplyTo == "all"; drops(p) && !(coversExchanges && exchangesMatter[p.VHost]) {
			policies[i].ApplyTo = o.applyTo(p)
		}
	}
}
