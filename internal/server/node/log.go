package node

import (
	"time"

	"github.com/drover-mq/drover/internal/base/health"
)

// watchLog warns while lines of the log are being dropped, which the log itself cannot, until the node stops.
func (n *node) watchLog() {
	for n.config.DroppedLines != nil {
		dropped := n.config.DroppedLines()
		n.core.Health.Set(health.LogDropped, dropped.Lines > 0,
			"its standard error cannot be written: %d lines of the log were dropped, and %d of those were the audit's", dropped.Lines, dropped.AuditLines)
		select {
		case <-time.After(time.Second):
		case <-n.alive.Done():
			return
		}
	}
}
