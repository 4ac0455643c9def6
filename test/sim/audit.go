package sim

import machine "github.com/drover-mq/drover/internal/queue"

func init() { machine.Audits = true }
