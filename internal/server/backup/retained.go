package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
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
		messages, err := RetainedIn(ctx, t.Cluster, vhost.Name)
		if err != nil {
			return nil, err
		}
		if len(messages) > 0 {
			found[vhost.Name] = messages
		}
	}
	return found, nil
}

// RetainedIn returns the retained messages of one vhost, in the order of their keys.
func RetainedIn(ctx context.Context, c Cluster, vhost string) (found []amqp.Message, _ error) {
	for q := (&meta.RetainedQuery{VHost: vhost, Filters: []meta.Subscription{{Key: "#"}}, ShowsAll: true}); q != nil; {
		page, err := c.Retained(ctx, *q)
		if err != nil {
			return nil, err
		}
		for _, m := range page.Matches {
			found = append(found, m.Message)
		}
		q = page.Next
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
// A vhost that has no room for them is a gap, and holds up no other.
func (r *restoring) restoreRetained(ctx context.Context) error {
	for _, vhost := range slices.Sorted(maps.Keys(r.retained)) {
		all := r.retained[vhost]
		for from := 0; from < len(all); {
			result, err := r.putRetained(ctx, vhost, from, firstBatch(all[from:]))
			if err != nil {
				return fmt.Errorf("the retained messages of vhost %q: %w", vhost, err)
			}
			next := min(int(result.Ticket), len(all))
			if len(result.Skipped) > 0 {
				r.gaps.add(Gap{VHost: vhost, Reason: fmt.Sprintf("%d of its retained messages are not restored, and a repeat goes on with them: %s", len(all)-next, result.Skipped[0])})
			}
			if len(result.Skipped) > 0 || next == 0 { // Or another command has finished this restore.
				break
			}
			from = next
		}
	}
	return nil
}

// putRetained answers as a meta.RestoreRetained does. Before version.Seventh the cluster keeps no count, and applies its ordinary bounds.
func (r *restoring) putRetained(ctx context.Context, vhost string, from int, batch []amqp.Message) (meta.Result, error) {
	if r.active < version.Seventh {
		_, err := r.Cluster.Record(ctx, meta.PutRetained{VHost: vhost, Messages: batch, KeepsExisting: !r.OverwriteDefinitions})
		return meta.Result{Ticket: uint64(from + len(batch))}, err
	}
	return r.Cluster.Record(ctx, meta.RestoreRetained{Number: r.number, VHost: vhost, From: uint64(from), Messages: batch, KeepsExisting: !r.OverwriteDefinitions})
}

func firstBatch(messages []amqp.Message) []amqp.Message {
	count := 0
	for bytes := 0; count < len(messages) && bytes < retainedBatchBytes; count++ {
		bytes += len(messages[count])
	}
	return messages[:count]
}
