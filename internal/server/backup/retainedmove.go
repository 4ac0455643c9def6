package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

// RetainedMove keeps one cluster's retained messages up with another's, for `drover migrate`. See meta.BringRetained.
type RetainedMove struct {
	From, To Cluster

	source string
	// brought is as in the target's record. It is nil until that has been read. taken is the source's record of a move the other way.
	brought, taken map[string]map[string]uint64
}

// Update sends what has changed in a vhost of the source. It returns how many that has, and why the target lacks some, if it does.
func (m *RetainedMove) Update(ctx context.Context, vhost string) (count int, refusal string, _ error) {
	if err := m.recall(ctx, vhost); err != nil {
		return 0, "", err
	}
	messages, err := RetainedIn(ctx, m.From, vhost)
	if err != nil {
		return 0, "", err
	}
	if m.brought[vhost] == nil {
		m.brought[vhost] = map[string]uint64{}
	}
	var disputed []string
	for rest := changesSince(m.brought[vhost], m.taken[vhost], messages); len(rest) > 0; {
		batch := firstBatch(rest)
		result, err := m.send(ctx, vhost, batch)
		if err != nil {
			return 0, "", err
		}
		if int(result.Ticket) < len(batch) {
			return len(messages), result.Skipped[len(result.Skipped)-1], nil
		}
		disputed, rest = append(disputed, result.Skipped...), rest[len(batch):]
	}
	if len(disputed) > 0 {
		refusal = fmt.Sprintf("the target has others for %d routing keys, such as %q, and nothing tells which are newer. Clear the older ones, at either broker", len(disputed), disputed[0])
	}
	return len(messages), refusal, nil
}

// send notes in brought what the target has dealt with.
func (m *RetainedMove) send(ctx context.Context, vhost string, batch []amqp.Message) (meta.Result, error) {
	brought, cmd := m.brought[vhost], meta.BringRetained{Source: m.source, VHost: vhost, Messages: batch, Taken: map[string]uint64{}}
	for _, message := range batch {
		key := string(message.RoutingKey())
		brought[key] = unknownSum // If no answer comes, the target may have either form.
		if sum, isTaken := m.taken[vhost][key]; isTaken {
			cmd.Taken[key] = sum
		}
	}
	result, err := m.To.Record(ctx, cmd)
	for _, message := range batch[:result.Ticket] {
		if key := string(message.RoutingKey()); !slices.Contains(result.Skipped, key) {
			brought[key] = meta.BroughtSum(message)
		}
	}
	return result, err
}

// unknownSum is the meta.BroughtSum of no message.
const unknownSum = 2

func (m *RetainedMove) recall(ctx context.Context, vhost string) error {
	if m.brought != nil {
		return nil
	}
	identify := Query{VHost: vhost, Name: meta.QuarantineQueue} // Only the cluster's ID is wanted.
	source, sourceErr := m.From.Queues(ctx, identify)
	target, targetErr := m.To.Queues(ctx, identify)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	sources, sourceErr := m.From.Records(ctx)
	targets, targetErr := m.To.Records(ctx)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return err
	}
	m.source, m.taken, m.brought = source.Cluster, sumsIn(sources, meta.MoveFrom(target.Cluster)), sumsIn(targets, meta.MoveFrom(source.Cluster))
	counted := sumsIn(targets, meta.MoveBackTo(source.Cluster))
	for vhost, brought := range m.brought {
		for key, taken := range m.taken[vhost] {
			if sum, hasCounted := counted[vhost][key]; !hasCounted || sum != taken {
				brought[key] = unknownSum // It has been moved the other way since.
			}
		}
	}
	return nil
}

func sumsIn(runs []*meta.RestoreRun, scope meta.RestoreScope) map[string]map[string]uint64 {
	sums := map[string]map[string]uint64{}
	for _, run := range where(runs, func(run *meta.RestoreRun) bool { return run.RestoreScope == scope }) {
		for vhost, keys := range run.Brought {
			sums[vhost] = map[string]uint64{}
			maps.Copy(sums[vhost], keys)
		}
	}
	return sums
}

// changesSince begins with an empty message for each key that has been cleared, since those make room.
func changesSince(brought, taken map[string]uint64, present []amqp.Message) (changes []amqp.Message) {
	cleared := map[string]uint64{}
	maps.Copy(cleared, taken)
	maps.Copy(cleared, brought)
	for _, m := range present {
		delete(cleared, string(m.RoutingKey()))
	}
	for _, key := range slices.Sorted(maps.Keys(cleared)) {
		if cleared[key] != 0 {
			changes = append(changes, amqp.NewMessage(mqtt.Exchange, key, amqp.Properties{}.Encode(), nil))
		}
	}
	return append(changes, where(present, func(m amqp.Message) bool { return brought[string(m.RoutingKey())] != meta.BroughtSum(m) })...)
}
