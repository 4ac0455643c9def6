package sim

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// rankedSingleActive has consumers of three priorities, which keep reconnecting. So the active one is often outranked while it holds messages.
func (c *cluster) rankedSingleActive(name string) {
	q := c.declareNow(name, amqp.Table{"x-queue-type": "quorum", "x-single-active-consumer": true})
	c.newPublisher(q).start()
	for priority := range 3 {
		o := c.newConsumer(q)
		o.shared, o.gets, o.args = true, false, amqp.Table{"x-priority": priority}
		o.start()
		c.repeat(c.between(time.Second, 5*time.Second), func() {
			if o.connection != nil && !c.calm {
				o.connection.abandon()
			}
		})
	}
}

// giveDefaults changes the settings of every queue, by limits that no workload reaches. It ends once the metadata has them.
func (c *cluster) giveDefaults() {
	defaults := policy.Defaults{DeliveryLimit: new(int64(1_000_000)), ConsumerTimeoutMillis: new((24 * time.Hour).Milliseconds())}
	if c.metadata.Definitions(false).LabelOf("/").Defaults.Equal(defaults) {
		return
	}
	c.busy++
	c.order(meta.LabelVHost{Label: meta.VHostLabel{Name: "/", DefaultQueueType: pick(c, "classic", "quorum"), Defaults: defaults}})
	c.After(time.Second, func() {
		c.busy--
		c.giveDefaults()
	})
}
