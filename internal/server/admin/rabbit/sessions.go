package rabbit

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

// leaveOutSessions takes RabbitMQ's sessions of MQTT out of a file. Its bindings spell a topic's dot as they spell a slash, so nothing
// tells what a device has subscribed to. A device that is told of a session does not subscribe again, and one that is told of none does.
func (in *importer) leaveOutSessions(d *meta.Definitions) {
	if !in.origin.IsRabbitMQ {
		return
	}
	queuesIn := map[string]int{}
	d.Queues = slices.DeleteFunc(d.Queues, func(q *meta.Queue) bool {
		if mqtt.IsSessionQueue(q.Name) {
			queuesIn[q.VHost]++
		}
		return mqtt.IsSessionQueue(q.Name)
	})
	d.Bindings = slices.DeleteFunc(d.Bindings, func(b meta.Binding) bool {
		return !b.ToExchange && queuesIn[b.VHost] > 0 && mqtt.IsSessionQueue(b.Destination)
	})
	for _, vhost := range slices.Sorted(maps.Keys(queuesIn)) {
		in.skip("the sessions of MQTT in vhost '%s', with %d queues: RabbitMQ's bindings do not tell a dot in a topic from a slash. "+
			"Each device is told that it has no session, and must subscribe again. In your own bindings and topic permissions, spell a topic's dot as a slash", vhost, queuesIn[vhost])
	}
}
