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
	if msg.Mandatory || msg.Unconfirmed || msg.IsAtMostOnce || msg.IsRetained || msg.Committing && ch.publisher.HasCommit() {
		return false
	}
	isReply := len(msg.Payload.Exchange()) == 0 && strings.HasPrefix(form.View(msg.Payload.RoutingKey()), "amq.")
	return !isReply && ch.b.node.Metadata.Cluster().AwaitsRoutes(ch.b.node.Loop.Wall())
}
