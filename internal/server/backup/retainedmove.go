package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/mqtt"
)

// RetainedMove keeps one cluster's retained messages up with another's, for `drover migrate`. See meta.BringRetained.
type RetainedMove struct {
	From, To Cluster
	// Kept counts the topics that have kept a message which was published at the target.
	Kept int

	source string
	// brought is as in the target's record. It is nil until that has been read.
	brought map[string]map[string]uint64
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
	for rest := changesSince(m.brought[vhost], messages); len(rest) > 0; {
		batch := firstBatch(rest)
		for _, message := range batch { // If no answer comes, the target may have either form.
			m.brought[vhost][string(message.RoutingKey())] = unknownSum
		}
		result, err := m.To.Record(ctx, meta.BringRetained{Source: m.source, VHost: vhost, Messages: batch})
		if err != nil {
			return 0, "", err
		}
		m.Kept += int(result.Ticket)
		if len(result.Skipped) > 0 {
			return len(messages), result.Skipped[0], nil
		}
		for _, message := range batch {
			m.brought[vhost][string(message.RoutingKey())] = meta.BroughtSum(message)
		}
		rest = rest[len(batch):]
	}
	return len(messages), "", nil
}

// unknownSum is the meta.BroughtSum of no message.
const unknownSum = 2

func (m *RetainedMove) recall(ctx context.Context, vhost string) error {
	if m.brought != nil {
		return nil
	}
	catalog, err := m.From.Queues(ctx, Query{VHost: vhost, Name: meta.QuarantineQueue}) // Only the cluster's ID is wanted.
	if err != nil {
		return err
	}
	runs, err := m.To.Records(ctx)
	if err != nil {
		return err
	}
	m.source, m.brought = catalog.Cluster, map[string]map[string]uint64{}
	for _, run := range where(runs, func(run *meta.RestoreRun) bool { return run.RestoreScope == meta.MoveFrom(m.source) }) {
		maps.Copy(m.brought, run.Brought)
	}
	return nil
}

// changesSince begins with an empty message for each key that has been cleared, since those make room.
func changesSince(brought map[string]uint64, present []amqp.Message) (changes []amqp.Message) {
	cleared := maps.Clone(brought)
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
