package migrate

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// RabbitMQ keeps a subscription of another protocol in a queue. Its client cannot resume that at Drover, and so will look for
// its messages at the source. Such a queue is neither emptied, nor declared at the target, where it would fill for ever.

// subscriptionPrefixes begin the names that RabbitMQ's plugins give such queues. Their forms over WebSocket share them.
var subscriptionPrefixes = []struct{ prefix, protocol string }{
	{"mqtt-subscription-", "MQTT"}, {"mqtt-will-", "MQTT"}, {"stomp-subscription-", "STOMP"}, {"federation: ", "federation"},
}

// protocolOf returns the protocol whose subscription a queue of the source holds, or "".
func (j *Job) protocolOf(l listed) string {
	if j.fromProduct.isDrover {
		return ""
	}
	for _, s := range subscriptionPrefixes {
		if strings.HasPrefix(l.Name, s.prefix) {
			return s.protocol
		}
	}
	return ""
}

// failIfReadByOthers deals with a queue of any other name. It may be one client's subscription, or shared with applications
// that move, and nothing tells which. So it is declared at the target, and its messages stay until an operator decides.
func (j *Job) failIfReadByOthers(q *queue) {
	if protocol := j.foreignReaders[q.key()]; protocol != "" && q.Skipped == "" {
		q.fail(fmt.Errorf("a client reads it over %s, and could not at Drover. If the queue is that client's own, give it to --skip, "+
			"and delete it at the target. Otherwise stop that client first", protocol))
	}
}

func (c connection) speaksAMQP() bool {
	return c.Protocol == "" || strings.HasPrefix(c.Protocol, "Direct") || c.Protocol == "AMQP 0-9-1" || c.Protocol == protocolV1
}

// findForeignReaders finds the queues that have another name, and are consumed over such a protocol now. It follows listClients.
func (j *Job) findForeignReaders(ctx context.Context) error {
	foreign := slices.DeleteFunc(slices.Clone(j.fromClients), connection.speaksAMQP)
	if len(foreign) == 0 {
		return nil
	}
	var consumers []struct {
		Queue   struct{ VHost, Name string }
		Channel any `json:"channel_details"` // Some versions give an empty one as a list.
	}
	if err := list(ctx, j.From, http.MethodGet, "/api/consumers", nil, &consumers); err != nil {
		return fmt.Errorf("the source has clients of %s, and does not say which queues they read: %w", foreign[0].Protocol, err)
	}
	protocols := map[string]string{}
	for _, c := range foreign {
		protocols[c.Address] = c.Protocol
	}
	j.foreignReaders = map[[2]string]string{}
	for _, c := range consumers {
		channel, _ := c.Channel.(map[string]any)
		if name, _ := channel["connection_name"].(string); protocols[name] != "" {
			j.foreignReaders[[2]string{c.Queue.VHost, c.Queue.Name}] = protocols[name]
		}
	}
	return nil
}

// leaveSubscriptions keeps them out of the definitions.
func (j *Job) leaveSubscriptions() {
	j.definitions.removeQueues(func(key [2]string) bool { return j.protocolOf(listed{VHost: key[0], Name: key[1]}) != "" })
}
