package sim

import "github.com/drover-mq/drover/internal/base/invariant"

func init() { invariant.Audits = true }
