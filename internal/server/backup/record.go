package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// This file keeps a restore's record in the cluster's metadata: see meta.RestoreRun.

// These bound a meta.NoteFills and a meta.BeginRestore.
const fillsPerCommand, definesPerCommand = 500, 2000

// pastFill is what a record says of a target, and the queue that it had then.
type pastFill struct {
	meta.Fill
	run   *meta.RestoreRun
	group ident.Group
}

func (r *restoring) scope() meta.RestoreScope {
	return meta.RestoreScope{Backup: r.report.ID, VHost: r.VHost, Queue: r.Queue, Into: r.Into}
}

// recall reads the records, and returns the definitions that an earlier run may have left half made. It must follow the
// survey, or it could take the work of another command that runs at the same time for that of a finished restore.
func (r *restoring) recall(ctx context.Context) (begun map[uint64]bool, _ error) {
	runs, err := r.Cluster.Records(ctx)
	if err != nil {
		return nil, err
	}
	var resumed *meta.RestoreRun
	isUnderWay := map[uint64]bool{}
	begun, r.past = map[uint64]bool{}, map[ident.Group]pastFill{}
	for _, run := range runs {
		if refusal := run.Obstructs(r.scope()); refusal != nil {
			return nil, fmt.Errorf("%w: %s", ErrRefused, refusal.Text)
		}
		if !run.Agrees(r.scope()) {
			continue
		}
		if run.Open && run.RestoreScope == r.scope() {
			resumed = run
		}
		for _, digest := range run.Defines {
			begun[digest], isUnderWay[digest] = true, isUnderWay[digest] || run.Open
		}
		for g, f := range run.Fills {
			if g > r.past[f.Saved].group { // A later queue has a greater number.
				r.past[f.Saved] = pastFill{f, run, g}
			}
		}
	}
	for _, t := range r.targets {
		r.plan(t, r.past[t.saved.Group], resumed)
		t.isAdmitted = t.isAdmitted || isUnderWay[t.digest()]
		if hasNoRecord := t.exists() && r.past[t.saved.Group].group != t.Group; hasNoRecord && !t.isSettled && t.had() > 0 {
			r.passOver(t, "a restore of which there is no record has begun on it, so it is not known which messages it lacks. "+startOverAdvice)
		}
	}
	return begun, nil
}

// plan decides what is left to do for a target. resumed is the open record of this restore, if it has one.
func (r *restoring) plan(t *target, past pastFill, resumed *meta.RestoreRun) {
	isSameQueue := t.exists() && past.group == t.Group
	if isSameQueue {
		t.disregard(past.StaleTerm)
	}
	isRecorded, lossy := isSameQueue || past.Expired, slices.ContainsFunc(t.receipts[:], isLossy)
	isFilled := isRecorded && past.Stage == meta.Filled || !isRecorded && t.had() >= t.saved.Messages
	// A repeat of --again does not start over what that restore has begun on, or another has filled since.
	// But a restore of one queue has had its end once that is filled, even if it still waits for a route.
	t.isAgain = r.Again || resumed != nil && resumed.Again
	isResumed := isRecorded && past.Again && (past.Stage < meta.Filled || past.run.Open && past.run.Queue == "")
	isNewer := isRecorded && resumed != nil && past.run.Number > resumed.Number
	startsOver := (r.Again || t.isAgain && past.run != resumed) && !isResumed && !isNewer
	t.isAgain = t.isAgain || isResumed
	switch {
	case startsOver, r.Again && (lossy && !r.AcceptLoss || past.Expired && !isFilled):
		t.startOver()
	case lossy && !r.AcceptLoss:
		r.passOver(t, "it was restored with --accept-loss before. Add that to go on, or --again to start over")
	case isFilled && !lossy && !past.Holds && isSameQueue && t.had() < t.saved.Messages:
		r.passOver(t, "it has had this backup, but may have lost those messages in a recovery, or to --accept-loss. Add --again to restore them all")
	case isFilled && !lossy && !past.Holds:
		t.isSettled = true
		r.earlier.Add(int64(t.saved.Messages))
	case past.Expired:
		r.passOver(t, "it has expired since a restore was given up, and may have passed some messages on. Add --again to restore them all")
	case !isSameQueue && past.Stage == meta.Filled && past.run == resumed && r.Queue == "":
		r.passOver(t, "it has been deleted since this restore filled it, and its messages may have been consumed. To have them once more, restore it alone with --queue")
	default:
		t.isAdmitted = isSameQueue || t.had() > 0
	}
}

func (t *target) startOver() {
	t.disregard(max(t.receipts[queue.Queued].Round.Term, t.receipts[queue.Leaving].Round.Term))
}

func (r *restoring) passOver(t *target, reason string) {
	t.isSettled = true
	r.gaps.add(t.gap(reason))
}

// digest stands in meta.RestoreRun.Defines for a queue that the restore has set out to make.
func (t *target) digest() uint64 {
	return checksum(fmt.Appendf(nil, "queue %q %q", t.name.VHost, t.name.Name))
}

func (r *restoring) begin(ctx context.Context) error {
	defines := slices.Clone(r.report.Definitions.defines)
	for _, t := range where(r.targets, func(t *target) bool { return !t.exists() }) {
		defines = append(defines, t.digest())
	}
	slices.Sort(defines) // The record sorts all of its digests for each command, which is quick if they come in order.
	for {
		n := min(len(defines), definesPerCommand)
		begun, err := r.Cluster.Record(ctx, meta.BeginRestore{RestoreScope: r.scope(), Again: r.Again, Defines: defines[:n]})
		if r.number, defines = begun.Ticket, defines[n:]; err != nil || len(defines) == 0 {
			return err
		}
	}
}

// noteDefined must follow the hold of the new queues, since until then only their digests tell them from queues in use.
func (r *restoring) noteDefined(ctx context.Context) error {
	_, err := r.Cluster.Record(ctx, meta.NoteFills{Number: r.number, HasDefined: len(r.report.Skipped) == 0})
	return err
}

func (r *restoring) noteFills(ctx context.Context, targets []*target, releases bool) error {
	for batch := range slices.Chunk(targets, fillsPerCommand) {
		fills := map[ident.Group]meta.Fill{}
		for _, t := range batch {
			stage := t.stage
			if t.hasLoss && stage == meta.Filled {
				stage = meta.PassedOver
			}
			fills[t.Group] = meta.Fill{Saved: t.saved.Group, StaleTerm: t.staleTerm, Stage: stage, Again: t.isAgain}
		}
		if _, err := r.Cluster.Record(ctx, meta.NoteFills{Number: r.number, Fills: fills, Releases: releases}); err != nil {
			return err
		}
	}
	return nil
}

// hold enters the targets that exist in the record, and waits until each is still, or another command has filled it.
func (r *restoring) hold(ctx context.Context) error {
	targets := where(r.targets, func(t *target) bool { return t.exists() && t.heldAs != t.Group })
	if err := r.noteFills(ctx, targets, false); err != nil {
		return err
	}
	return r.watch(ctx, targets, func(t *target, s snapshot) bool {
		if s.state.IsStill() || t.had() >= t.saved.Messages {
			t.heldAs = t.Group
		}
		return t.heldAs == t.Group
	})
}

func endRestore(ctx context.Context, c Cluster, end meta.EndRestore) error {
	for {
		if result, err := c.Record(ctx, end); err != nil || !result.Changed {
			return err
		}
	}
}

// Release gives up the unfinished restores of a backup, and returns how many there were.
func Release(ctx context.Context, c Cluster, id string) (int, error) {
	runs, err := c.Records(ctx)
	if runs = where(runs, func(run *meta.RestoreRun) bool { return run.Open && run.Backup == id }); err != nil {
		return 0, err
	}
	for _, run := range runs {
		if err := endRestore(ctx, c, meta.EndRestore{Number: run.Number, GivesUp: true}); err != nil {
			return 0, err
		}
	}
	return len(runs), nil
}
