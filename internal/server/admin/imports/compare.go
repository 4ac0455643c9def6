package imports

import (
	"maps"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// A Difference is how a queue behaves at the target of a move, beside how it does at the source.
type Difference struct {
	// LosesLetters says that its dead letters reach a queue only at the source.
	LosesLetters bool
	// Changes each complete the words "these queues".
	Changes []string
}

// aspects are the settings that are compared. Each has the zero value if a queue lacks it.
var aspects = []struct {
	name string
	of   func(queue.Settings) any
}{
	{"dead-lettering", func(s queue.Settings) any {
		return [...]any{s.DeadLetter, s.DeadLetterExchange, s.ReplacesKey, s.DeadLetterKey}
	}},
	{"at-least-once dead-lettering", func(s queue.Settings) any { return s.KeepUnroutable }},
	{"a TTL", func(s queue.Settings) any { return s.MessageTTLMillis }},
	{"an expiry", func(s queue.Settings) any { return s.Expires }},
	{"a length limit", func(s queue.Settings) any { return [...]queue.Limit{s.MaxLength, s.MaxBytes} }},
	{"an overflow that refuses", func(s queue.Settings) any { return s.Overflow }},
	{"a delivery limit of their own", func(s queue.Settings) any { return s.DeliveryLimit }},
	{"a consumer timeout of their own", func(s queue.Settings) any { return s.ConsumerTimeout }},
	{"a single active consumer", func(s queue.Settings) any { return s.SingleActiveConsumer }},
	{"Drover's de-duplication", func(s queue.Settings) any { return s.Dedup }},
	{"delayed retry", func(s queue.Settings) any { return s.Work.Rules().Retry }},
	{"crash-blames", func(s queue.Settings) any { return s.Work.Rules().BlamesOldest }},
	{"order by key", func(s queue.Settings) any {
		r := s.Work.Rules()
		return [...]any{r.KeyHeader, r.KeyIsRoutingKey, r.KeyPrefetch}
	}},
}

// Compare returns, by vhost and name, the queues that behave differently under the definitions of two brokers. It leaves out the vhosts' defaults.
func Compare(source, target File) map[[2]string]Difference {
	differences, atTarget := map[[2]string]Difference{}, behaviours(target)
	sourceRoutes, targetRoutes := newRoutes(&source.Definitions, source.Policies), newRoutes(&target.Definitions, target.Policies)
	for name, from := range behaviours(source) {
		to, exists := atTarget[name]
		if !exists {
			continue
		}
		d := Difference{sourceRoutes.keepLetters(name.VHost, from) && !targetRoutes.keepLetters(name.VHost, to), changes(from, to)}
		if d.LosesLetters && to.DeadLetter {
			d.Changes = append(d.Changes, "have a dead-letter exchange that leads to no queue")
		}
		if d.Changes != nil {
			differences[[2]string{name.VHost, name.Name}] = d
		}
	}
	return differences
}

func changes(from, to queue.Settings) (found []string) {
	for _, a := range aspects {
		switch before, after, none := a.of(from), a.of(to), a.of(queue.Settings{}); {
		case before == after:
		case after == none:
			found = append(found, "lose "+a.name)
		case before == none:
			found = append(found, "gain "+a.name)
		default:
			found = append(found, "have other values for "+a.name)
		}
	}
	return found
}

// behaviours resolves the queues of an export as its broker does.
func behaviours(f File) map[meta.Name]queue.Settings {
	sets, all := setsOf(f.Origin, f.Policies), map[meta.Name]queue.Settings{}
	for _, q := range f.Queues {
		declared := q.Governed()
		all[meta.Name{VHost: q.VHost, Name: q.Name}] = f.Origin.honoured(resolve(sets, declared, f.OriginVersion).Settings, declared.Type())
	}
	return all
}

// setsOf compiles a broker's policies by vhost, without the keys that Drover refuses. Of two with the same name, the later counts.
func setsOf(o Origin, policies []meta.Policy) map[string]*policy.Set {
	sets := map[string]*policy.Set{}
	for _, p := range policies {
		known := amqp.Table{"queue-version": int64(2)} // It has no effect on any type of queue, and a definition cannot be empty.
		for key, value := range p.Definition {
			if !isRefused(meta.Policy{Name: p.Name, Operator: p.Operator, Definition: amqp.Table{key: value}}) {
				known[key] = value
			}
		}
		p.ApplyTo = o.applyTo(p)
		p.Definition = known
		if compiled, err := p.Compile(); err == nil {
			sets[p.VHost] = sets[p.VHost].With(compiled)
		}
	}
	return sets
}

// honoured returns the settings without those that the broker accepts and ignores, for a queue of some type.
func (o Origin) honoured(s queue.Settings, kind string) queue.Settings {
	if !o.IsRabbitMQ {
		return s
	}
	retry := s.Work.Rules().Retry
	s.Dedup, s.Work = queue.Dedup{}, queue.Work{}
	if kind == "classic" {
		s.DeliveryLimit, s.KeepUnroutable = queue.Limit{}, false
		return s
	}
	if s.Overflow != queue.RejectPublish {
		s.Overflow, s.KeepUnroutable = queue.DropHead, false
	}
	if !o.IsBefore(4, 3) {
		s.Work = queue.WorkOf(queue.WorkRules{Retry: retry})
	}
	return s
}

// UnknownKey returns a key of one of Drover's policies for which RabbitMQ refuses it, or "".
func (o Origin) UnknownKey(p meta.Policy) string {
	prefixes := []string{"group-", "message-deduplication", "crash-blames", "delayed-retry-multiplier"}
	if o.IsBefore(4, 3) {
		prefixes = append(prefixes, "delayed-retry-")
	}
	for _, key := range slices.Sorted(maps.Keys(p.Definition)) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			return key
		}
	}
	return ""
}
