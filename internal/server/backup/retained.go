package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
)

// retainedBatchBytes is where a restore ends one command of retained messages.
const retainedBatchBytes = 64 << 10

// retainedMessages are MQTT's, by vhost. They are in the metadata, and in no export of definitions.
type retainedMessages map[string][]amqp.Message

// readRetained returns those of the vhosts that the backup has. Each is as it was at some moment of the call.
func (t *taking) readRetained(ctx context.Context) (retainedMessages, error) {
	if meta.CheckDevices(policy.RulesIn(t.defined.rest).Version) != nil {
		return nil, nil
	}
	found := retainedMessages{}
	for _, vhost := range t.defined.lists["vhosts"] {
		for q := (&meta.RetainedQuery{VHost: vhost.Name, Filters: []meta.Subscription{{Key: "#"}}, ShowsAll: true}); q != nil; {
			page, err := t.Cluster.Retained(ctx, *q)
			if err != nil {
				return nil, err
			}
			for _, m := range page.Matches {
				found[vhost.Name] = append(found[vhost.Name], m.Message)
			}
			q = page.Next
		}
	}
	return found, nil
}

// selected leaves those of a vhost, or of all. A single queue has none.
func (all retainedMessages) selected(s Selection) (kept retainedMessages, count int) {
	kept = retainedMessages{}
	for vhost, messages := range all {
		if s.Queue == "" && s.has(vhost, "") {
			kept[vhost], count = messages, count+len(messages)
		}
	}
	return kept, count
}

// restoreRetained keeps a topic's present message, which is newer, unless definitions are overwritten.
func (r *restoring) restoreRetained(ctx context.Context) error {
	for _, vhost := range slices.Sorted(maps.Keys(r.retained)) {
		for rest := r.retained[vhost]; len(rest) > 0; {
			count, bytes := 0, 0
			for ; count < len(rest) && bytes < retainedBatchBytes; count++ {
				bytes += len(rest[count])
			}
			if _, err := r.Cluster.Record(ctx, meta.PutRetained{VHost: vhost, Messages: rest[:count], KeepsExisting: !r.OverwriteDefinitions}); err != nil {
				return fmt.Errorf("the retained messages of vhost %q: %w", vhost, err)
			}
			rest = rest[count:]
		}
	}
	return nil
}
