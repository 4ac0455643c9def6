package broker

import (
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// respellTopics gives MQTT's open connections the topic permissions of version.Seventh, by which their wills will be judged.
func (b *Broker) respellTopics(cluster *meta.Cluster) {
	if b.spellsAsTopics || cluster.Upgrade.Active < version.Seventh {
		return
	}
	b.spellsAsTopics = true
	if len(b.conns) == 0 {
		return
	}
	loop.InParts(b.node.Loop, b.connsOf(nil, false), func(ids []uint64, _ bool) {
		for _, id := range ids {
			if c := b.conns[id]; c != nil && c.clientID != "" {
				c.takeUpUser()
			}
		}
	})
}
