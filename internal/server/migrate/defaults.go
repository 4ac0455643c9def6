package migrate

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"
)

// Drover's import gives each vhost the defaults that RabbitMQ's version implies. A live source can say more.

// usualConsumerTimeout is RabbitMQ's, unless its configuration file has another.
const usualConsumerTimeout = 30 * time.Minute

// carryConsumerTimeout writes the timeout of RabbitMQ's configuration into the vhosts of the definitions. The API shows
// it only for a consumer that has no other. If nodes differ it takes the longest, which closes no channel that RabbitMQ would have left open.
func (j *Job) carryConsumerTimeout(ctx context.Context) {
	if !j.fromProduct.atLeast(3, 9) {
		return
	}
	var consumers []struct {
		Queue     struct{ VHost, Name string }
		Arguments any
		Timeout   any `json:"consumer_timeout"` // "undefined" if it is turned off
	}
	_ = list(ctx, j.From, http.MethodGet, "/api/consumers", nil, &consumers) // It fails if statistics are off, which the note covers.
	plain := map[[2]string]bool{}
	for _, l := range j.listed {
		plain[[2]string{l.VHost, l.Name}] = !l.has("consumer-timeout")
	}
	const none = -1
	var seen []int64
	for _, c := range consumers {
		arguments, _ := c.Arguments.(map[string]any)
		if c.Timeout == nil || !plain[[2]string{c.Queue.VHost, c.Queue.Name}] || arguments["x-consumer-timeout"] != nil {
			continue
		}
		if millis, isSet := c.Timeout.(float64); isSet {
			seen = append(seen, int64(millis))
		} else {
			seen = append(seen, none)
		}
	}
	if len(seen) == 0 {
		j.note("No consumer shows RabbitMQ's consumer_timeout, so a vhost that has no default timeout at the target gets the usual %v. "+
			"If RabbitMQ's configuration has another, give it to `drover vhost set`.", usualConsumerTimeout)
		return
	}
	millis := slices.Max(seen)
	if slices.Contains(seen, none) {
		millis = none
	}
	if millis != usualConsumerTimeout.Milliseconds() {
		j.definitions.filter("vhosts", func(v item) bool {
			v["default_consumer_timeout"], _ = json.Marshal(millis) // A number always encodes.
			return true
		})
	}
}

// noteLostDefaults says what a RabbitMQ target puts in place of the defaults of Drover's vhosts.
func (j *Job) noteLostDefaults() {
	if !j.fromProduct.isDrover {
		return
	}
	j.note("RabbitMQ does not take a vhost's default delivery limit or consumer timeout. Where no argument or policy says otherwise, " +
		"its own consumer_timeout applies, and from 4.0 a quorum queue drops or dead-letters a message after 20 failed deliveries.")
}
