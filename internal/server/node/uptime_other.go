//go:build !linux

package node

import (
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

func uptime(loop.Loop) queuehost.Uptime { return queuehost.Uptime{} }
