package broker

import (
	"bytes"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// pathHeader has the order of a letter's deaths, from its second in one queue on, since x-death then merges them.
// Clients never see it. Only version.Fourth writes it, since an older node would pass it on.
//
// It is pathDeathsMax bytes and then a list of distinct steps. Each byte is the number of a step, from 1, or zero for none.
// So a letter does not grow as it goes round a loop.
const pathHeader = trailHeader + "-path"

const pathDeathsMax = 32

// A deathStep is one death, and the address by which the letter had come to that queue.
type deathStep struct{ queue, reason, exchange, key, expiration string }

// A deathPath has the deaths that are not undone, the latest first.
type deathPath []deathStep

func (p deathPath) encode() []byte {
	b := make([]byte, pathDeathsMax)
	var distinct deathPath
	for i, s := range p[:min(len(p), pathDeathsMax)] {
		if !slices.Contains(distinct, s) {
			distinct = append(distinct, s)
			b = wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(b, s.queue), s.reason), s.exchange), s.key), s.expiration)
		}
		b[i] = byte(1 + slices.Index(distinct, s))
	}
	return b
}

// readPath reads the value of pathHeader, which a client of an older release may have written.
func readPath(v any) (p deathPath) {
	b, _ := v.([]byte)
	if len(b) < pathDeathsMax {
		return nil
	}
	var distinct deathPath
	r := wire.NewReader(b[pathDeathsMax:])
	for _, number := range bytes.TrimRight(b[:pathDeathsMax], "\x00") {
		if int(number) == len(distinct)+1 {
			distinct = append(distinct, deathStep{r.Text(), r.Text(), shortString(r.Text()), shortString(r.Text()), shortString(r.Text())})
		}
		if number == 0 || int(number) > len(distinct) {
			return nil
		}
		p = append(p, distinct[number-1])
	}
	if r.Err() != nil {
		return nil
	}
	return p
}

// pathOfDeaths is the path by x-death, given the values of undoneHeader and latestHeader.
func pathOfDeaths(history []any, undone, latest any) (p deathPath) {
	isUndone := setOfNames(undone)
	for i, entry := range history {
		death, _ := entry.(amqp.Table)
		keys, _ := death["routing-keys"].([]any)
		if len(p) == pathDeathsMax || len(keys) == 0 || isUndone[nameOfDeath(entry)] {
			continue
		}
		address := []any{death["exchange"], keys[0], death["original-expiration"]}
		if last, _ := latest.([]any); i == 0 && len(last) == len(address) {
			address = last
		}
		p = append(p, deathStep{shortString(death["queue"]), shortString(death["reason"]), shortString(address[0]), shortString(address[1]), shortString(address[2])})
	}
	return p
}

func setOfNames(v any) map[string]bool {
	names, _ := v.([]any)
	set := map[string]bool{}
	for _, name := range names {
		text, _ := name.(string)
		set[text] = true
	}
	return set
}

// extendPath precedes the readdressing of a letter.
func (c *courier) extendPath(m amqp.Message, p *amqp.Properties, why queue.Reason) {
	history, _ := p.Headers["x-death"].([]any)
	if len(history) == 0 || c.b.version() < version.Fourth {
		return
	}
	step, path := deathStep{c.queue, why.String(), string(m.Exchange()), string(m.RoutingKey()), p.Expiration}, readPath(p.Headers[pathHeader])
	if path == nil {
		path = pathOfDeaths(history, p.Headers[undoneHeader], p.Headers[latestHeader])
		if !slices.ContainsFunc(history, step.isIn) {
			return
		}
	}
	p.Headers[pathHeader] = slices.Insert(path, 0, step).encode()
}

// isIn reports whether an entry of x-death counts the step.
func (s deathStep) isIn(entry any) bool { return nameOfDeath(entry) == s.reason+" "+s.queue }
