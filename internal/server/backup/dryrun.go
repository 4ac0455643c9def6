package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
)

// A dry run takes the steps that fill the queues. This file stands in for the cluster that the import would have made.

// rehearse is given the definitions that the cluster would have after the import.
func (r *restoring) rehearse(ctx context.Context, existing, wanted, outcome *definitions) error {
	r.predicted = outcome
	if err := cmp.Or(r.predictDeclined(existing, wanted), r.noteDeclined(ctx, wanted)); err != nil {
		return err
	}
	e, err := r.predicted.effects()
	if err != nil {
		return err
	}
	for _, t := range where(r.targets, func(t *target) bool { return !t.exists() || !t.hasSettings }) {
		h := hopTo(t.name.VHost, t.name.Name)
		settings := e.settings[h]
		if !h.isQueue || t.name.Name == meta.QuarantineQueue { // No definition or policy shapes these.
			saved, err := r.newReader(ctx, t.saved)
			if err != nil {
				return err
			}
			settings, _, _ = saved.state.Settings()
		}
		t.limits, t.outlet = limitsIn(settings), outletOf(t.name.VHost, settings)
	}
	return r.fillAll(ctx)
}

// predictDeclined rehearses an import that changes policies, and takes those that it would leave.
func (r *restoring) predictDeclined(existing, wanted *definitions) error {
	c := r.report.Definitions
	if r.Predict == nil || c.Added["policies"]+c.Replaced["policies"]+c.Added["parameters"]+c.Replaced["parameters"] == 0 {
		return nil
	}
	skipped, after, err := r.Predict(existing.encode(), wanted.with(c.standIns).encode())
	if err != nil {
		return fmt.Errorf("the import would fail: %w", err)
	}
	if r.report.Skipped = skipped; len(skipped) == 0 {
		return nil
	}
	made, err := readDefinitions(after)
	r.predicted = r.predicted.filter(func(section string, it item) bool { return !isPolicy(section, it) }).with(made.filter(isPolicy).lists)
	return err
}

func (r *restoring) presentDefinitions(ctx context.Context) (*definitions, error) {
	if r.DryRun {
		return r.predicted, nil
	}
	return exportDefinitions(ctx, r.Cluster)
}

// mayReachLimit reports whether a length limit could refuse the messages. It refuses none that are about to leave.
func (f *refill) mayReachLimit() bool {
	t := f.target
	return (f.part == queue.Queued || f.keepsAll) && !f.passesLimit && f.exceedsLimit(t.saved.Messages, t.saved.Bytes)
}

func (f *refill) exceedsLimit(messages int, bytes int64) bool {
	s, has := &f.target.defined, &f.target.stats
	return s.MaxLength.Set && int64(has.Ready+messages) > s.MaxLength.N || s.MaxBytes.Set && has.Bytes+bytes > s.MaxBytes.N
}

// predictAnswer assumes that nobody uses the queue meanwhile. The messages that it has already count with their headers.
func (f *refill) predictAnswer(batch []queue.Exported) courier.Restored {
	for i, m := range batch {
		if m.Died != nil || f.passesLimit {
			continue
		}
		bytes := int64(len(amqp.Message(m.Payload).Body()))
		if f.exceedsLimit(1, bytes) {
			return courier.Restored{Taken: i, Full: true}
		}
		f.target.stats.Ready++
		f.target.stats.Bytes += bytes
	}
	return courier.Restored{Taken: len(batch)}
}
