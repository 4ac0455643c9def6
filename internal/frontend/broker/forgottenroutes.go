package broker

import (
	"strings"

	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// A recovery of the metadata may have forgotten bindings and queues, and nothing tells those from ones that never were.
// So during meta.RerouteWait the quarantine takes what would be confirmed without a route. See journal/bugs/forgotten-bindings-drop-publishes.md.

// mayHaveLostItsRoute is for a message that has reached no queue.
func mayHaveLostItsRoute(ch *Channel, msg *publisher.Message) bool {
	if msg.Mandatory || msg.Unconfirmed || msg.IsAtMostOnce || msg.IsRetained || msg.Committing && ch.publisher.HasCommit() && !msg.IsAddressed {
		return false
	}
	isReply := len(msg.Payload.Exchange()) == 0 && strings.HasPrefix(form.View(msg.Payload.RoutingKey()), "amq.")
	return !isReply && ch.b.node.Metadata.Cluster().AwaitsRoutes(ch.b.node.Loop.Wall())
}

// keepForItsRoute refuses the result of a commit that also acks, since that fixes its targets before it stores anything. Its job then comes again.
func keepForItsRoute(ch *Channel, msg publisher.Message) {
	const reason = "it has no route, and a recovery of the metadata may have forgotten that"
	if !msg.Committing || !ch.publisher.HasCommit() {
		holdBack(ch).quarantine(msg, reason)
		return
	}
	ch.b.node.Warn("refusing a transaction's message", "vhost", ch.conn.vhost, "exchange", msg.Exchange, "reason", reason)
	ch.answered(msg, publisher.GivenUp)
}
