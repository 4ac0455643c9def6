package mqtt

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
)

// A session's queue is named as in RabbitMQ, so that the permissions and policies which were written there fit.
// RabbitMQ has a queue for each QoS. A persistent session here has the name of that for QoS 1. A clean one has that for QoS 0,
// and a random tail, so that it need not wait for the end of its predecessor's.

const (
	queuePrefix = "mqtt-subscription-"
	// TailBytes is the length of the random part of a clean session's name.
	TailBytes = 8
)

// QueueName returns RabbitMQ's name for the queue of a client's subscriptions with a QoS of 0 or 1.
func QueueName(clientID string, qos byte) string {
	return queuePrefix + clientID + [...]string{"qos0", "qos1"}[qos]
}

// CleanQueueName returns the name of a clean session's queue.
func CleanQueueName(clientID, tail string) string { return QueueName(clientID, 0) + "-" + tail }

// ClientOfCleanQueue undoes CleanQueueName.
func ClientOfCleanQueue(name string) (clientID string, isClean bool) {
	rest, hasPrefix := strings.CutPrefix(name, queuePrefix)
	clientID, isClean = strings.CutSuffix(rest[:max(0, len(rest)-TailBytes)], "qos0-")
	return clientID, isClean && hasPrefix
}

// MayNameASession reports whether a name begins as those of sessions do.
func MayNameASession(name string) bool { return strings.HasPrefix(name, queuePrefix) }

// IsPersistentQueue reports whether a name is that of a persistent session's queue.
func IsPersistentQueue(name string) bool {
	return MayNameASession(name) && strings.HasSuffix(name, "qos1")
}

// QueueArguments are those that every session's queue states, so that no default of its vhost decides. A classic queue has no delivery limit
// and no priorities. De-duplication is for wills. A clean session also says which QoS its first subscription has.
func QueueArguments(isClean bool, qos byte) amqp.Table {
	args := amqp.Table{"x-queue-type": "classic", "x-message-deduplication": true}
	if isClean && qos > 0 {
		args[qosArgument] = int64(qos)
	}
	return args
}

// RabbitMQsName returns the name that a clean session's queue would have there.
func RabbitMQsName(name string, args amqp.Table) (_ string, isClean bool) {
	clientID, isClean := ClientOfCleanQueue(name)
	switch {
	case !isClean:
		return name, false
	case args[qosArgument] == nil:
		return QueueName(clientID, 0), true
	}
	return QueueName(clientID, 1), true
}
