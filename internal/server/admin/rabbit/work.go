package rabbit

import "github.com/drover-mq/drover/internal/control/meta"

// Waiting counts those of a queue's ready messages that wait for a retry or for their key.
//
// A queue looks at a message's key only when no other is ahead of it, and the rest may be on disk.
// So BehindKeys and BlockedKeys are lower bounds while it has ready messages that are not set aside.
type Waiting struct {
	Retries      uint64 `json:"retries"`
	BehindKeys   uint64 `json:"behind_keys"`
	BlockedKeys  uint64 `json:"blocked_keys"`
	OrderedByKey bool   `json:"ordered_by_key"`
	// IsLowerBound says that more keys may be blocked, and up to BehindKeysAtMost messages may be behind them.
	IsLowerBound     bool   `json:"lower_bound"`
	BehindKeysAtMost uint64 `json:"behind_keys_at_most"`
}

// WaitingOf returns nil for a queue that has neither delayed retry nor order by key, once nothing waits for them.
func WaitingOf(q meta.QueueStatus) *Waiting {
	if q.Record != nil {
		rules := q.Record.Settings.Work.Rules()
		q.HasRetries, q.HasKeys = rules.Retry.Type != 0, rules.OrdersByKey()
	}
	e := q.Stats.Extra
	if !q.HasRetries && !q.HasKeys && e.Paused == 0 && e.Parked == 0 {
		return nil
	}
	w := &Waiting{Retries: e.Paused, BehindKeys: e.Parked, BlockedKeys: e.BlockedKeys, BehindKeysAtMost: e.Parked}
	w.OrderedByKey = q.HasKeys || e.Parked > 0
	if ready := uint64(q.Stats.Ready); w.OrderedByKey && ready > e.Paused+e.Parked {
		w.IsLowerBound, w.BehindKeysAtMost = true, ready-e.Paused
	}
	return w
}
