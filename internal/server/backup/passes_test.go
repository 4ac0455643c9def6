package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// passOn has the messages die, and reach a target.
func (m *machine) passOn(target *machine) {
	labels := m.labels()
	m.apply(queue.Op{Kind: queue.Configure, Revision: 2, Settings: &queue.Settings{DeadLetter: true, MaxLength: queue.LimitOf(0)}})
	m.apply(queue.Op{Kind: queue.Bury, First: m.state.Store().Died(), Revision: m.state.Store().Outflow(queue.DeadLine).Outbox().Version})
	for _, label := range labels {
		target.fill(label[:len(label)-1], 1)
	}
}

// amidLetters has letters flow whenever none are held, so that a backup needs a hold.
// between is called after the marks of each pass with a hold, and before its captures.
func (r *rig) amidLetters(target *machine, between func()) {
	busy, isHeld, isMarking := r.declare("busy", queue.Settings{DeadLetter: true}), false, false
	r.beforeAsk = func(q Question) {
		if isHeld = isHeld || q.Hold > 0; !isHeld {
			busy.fill("flow", 1)
			busy.passOn(target)
		}
		if isMarking && q.Hold == 0 {
			between()
		}
		isMarking = q.Hold > 0
	}
}

func TestAQueueThatLosesItsHoldAndIsDeletedCostsAnotherPass(t *testing.T) {
	for _, end := range []*queuehost.QueueEnd{nil, {Term: 1, Departed: 1}, {Term: 2}} {
		r := newRig(t)
		target, delay := r.declare("target", queue.Settings{}), r.declare("delay", queue.Settings{DeadLetter: true})
		delay.fill("old", 1)
		r.amidLetters(target, func() { delay.isDeleted, delay.end = true, end }) // At first it only has no leader.
		flow := r.beforeAsk
		r.beforeAsk = func(q Question) {
			if flow(q); slices.Contains(q.Release, 1) {
				delay.passOn(target)
			}
		}
		job, found := r.job(), false
		job.Parallel = 1
		report, err := job.Verify(t.Context(), r.take(), func(_ meta.Name, m queue.Exported) { found = found || labelOf(m.Payload) == "old0" })
		if r.must(err); report.State != Complete || !found {
			t.Errorf("after the end %+v the backup is %s, and has the letter: %v", end, report.State, found)
		}
	}
}

func TestABackupEndsAlthoughAHeldQueueExpiresInEveryPass(t *testing.T) {
	r := newRig(t)
	target := r.declare("target", queue.Settings{})
	var idle []*machine
	for n := range passesMax {
		idle = append(idle, r.declare(fmt.Sprint("delay", n), queue.Settings{DeadLetter: true}))
	}
	r.amidLetters(target, func() { idle[0].isDeleted, idle[0].end, idle = true, &queuehost.QueueEnd{Term: 1}, idle[1:] })
	if s := r.take(); s.State != Complete || len(idle) != passesMax-1 {
		t.Errorf("the backup is %s after %d holds", s.State, passesMax-len(idle))
	}
}

func TestABackupDefinesEveryQueueOfWhichItHasMessages(t *testing.T) {
	r := newRig(t)
	r.declare("delay", queue.Settings{DeadLetter: true}).fill("m", 1)
	r.declare("empty", queue.Settings{})
	r.beforeExport = func() {
		if r.readBytes > 0 {
			r.queues = nil
		}
	}
	s := r.take()
	if added := r.restore(s, RestoreOptions{DryRun: true}).Definitions.Added; added["queues"] != 1 {
		t.Errorf("a restore would add %v", added)
	}
}

func TestOnlyNewQueuesAreListedWhileLettersWait(t *testing.T) {
	r := newRig(t)
	var listedInHold int64
	r.amidLetters(r.declare("target", queue.Settings{}), func() { listedInHold = r.listed.Load() })
	flow := r.beforeAsk
	r.beforeAsk = func(q Question) {
		if flow(q); q.Hold > 0 && len(r.queues) == 2 {
			r.declare("new", queue.Settings{})
			r.listed.Store(0)
		}
	}
	if s := r.take(); s.Queues != 3 || listedInHold != 2 { // The new queue is listed before its mark, and after.
		t.Errorf("the backup has %d queues, and listed %d during its hold", s.Queues, listedInHold)
	}
}

// An operator moves the letters back after their target's capture, and then deletes their queue.
func TestAQueueThatIsMovedBackAndDeletedCostsAnotherPass(t *testing.T) {
	for _, isFirstPass := range []bool{true, false} {
		r := newRig(t)
		work, failed := r.declare("work", queue.Settings{DeadLetter: true}), r.declare("failed", queue.Settings{})
		failed.fill("old", 1)
		asksLeft := 1
		if !isFirstPass {
			other := r.declare("other", queue.Settings{})
			other.fill("gone", 1)
			other.passOn(work)
			work.do(queue.Command{Verb: queue.Purge})
			asksLeft = 3
		}
		r.beforeAsk = func(q Question) {
			if len(q.Snapshots) == 0 {
				return
			}
			if asksLeft--; asksLeft == 0 {
				failed.isDeleted = true // At first it only has no leader.
			} else if asksLeft == -1 {
				failed.passOn(work)
			}
		}
		r.expect(r.take(), []string{"old0"})
	}
}

func TestTheOnlyQueueOfAVHostPassesItsLetterToANewOneAndIsDeleted(t *testing.T) {
	r := newRig(t)
	delay := r.declare("delay", queue.Settings{DeadLetter: true})
	want := delay.fill("old", 1)
	r.beforeAsk = func(Question) {
		if !delay.isDeleted {
			delay.passOn(r.declare("target", queue.Settings{}))
			delay.isDeleted = true
		}
	}
	r.expect(r.take(), want)
}

// work has a worker without transactions take the first job, publish its result, and acknowledge it.
func (m *machine) work(results *machine) {
	if labels := m.labels(); len(labels) > 0 {
		m.do(queue.Command{Verb: queue.Get, Consumer: 1})
		results.do(queue.Command{Verb: queue.Publish, Data: amqp.NewMessage("", results.name, nil, fmt.Appendf(nil, "%-20s", labels[0]))})
		m.do(queue.Command{Verb: queue.Settle, Data: queue.AppendDelivery(nil, 0, m.state.Session(1).LastDelivery())})
	}
}

// Each step of the pipeline is captured before the one that feeds it.
func TestABackupHasEachJobOfAPipelineOrItsResult(t *testing.T) {
	r := newRig(t)
	var steps []*machine
	var groups []ident.Group
	for n := range 3*queuehost.BackupItemsMax + 1 {
		if q := r.declare(fmt.Sprint(n), queue.Settings{}); n%queuehost.BackupItemsMax == 0 {
			steps, groups, q.keepsLog = append(steps, q), append(groups, ident.Group(n+1)), true
		}
	}
	want, isHeld := steps[3].fill("job", 200), map[ident.Group]bool{}
	r.beforeAsk = func(q Question) {
		for i := 1; i < len(steps); i++ {
			if !isHeld[groups[i]] {
				steps[i].work(steps[i-1])
			}
		}
		for _, g := range q.Freeze {
			isHeld[g] = isHeld[g] || q.Hold > 0
		}
		for _, g := range q.Release {
			isHeld[g] = false
		}
		if len(q.Reads) > 0 && isHeld[q.Reads[0].Group] || q.Hold > firstHold {
			t.Errorf("clients wait for a read, or for %v", q.Hold)
		}
	}
	defer func() {
		if len(isHeld) == 0 || len(steps[3].labels()) == 0 {
			t.Error("the backup needed no hold, or outlasted the jobs")
		}
	}()
	var got []string
	job := r.job()
	job.Parallel = 1
	taken, err := job.Take(t.Context(), TakeOptions{})
	r.must(err)
	report, err := job.Verify(t.Context(), &taken.Summary, func(_ meta.Name, m queue.Exported) { got = append(got, labelOf(m.Payload)) })
	if r.must(err); report.State != Complete || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the backup is %s, and has %d messages for %d jobs", report.State, len(got), len(want))
	}
}

const routeToJobs = `"exchanges":[{"vhost":"/","name":"x"}],"bindings":[{"vhost":"/","source":"x","destination":"jobs","destination_type":"queue"}],`

func TestARouteThatIsRetiredDuringABackupCostsAnotherPass(t *testing.T) {
	r := newRig(t)
	jobs, wait := r.declare("jobs", queue.Settings{}), r.declare("wait", queue.Settings{DeadLetter: true, DeadLetterExchange: "x"})
	wait.fill("m", 1)
	r.routing = routeToJobs
	r.beforeExport = func() {
		if r.readBytes > 0 && r.routing != "" {
			wait.passOn(jobs)
			r.routing = ""
		}
	}
	var holders []string
	_, err := r.job().Verify(t.Context(), r.take(), func(q meta.Name, _ queue.Exported) { holders = append(holders, q.Name) })
	if r.must(err); fmt.Sprint(holders) != "[jobs]" {
		t.Errorf("the backup has the message in %v", holders)
	}
}

func TestARouteThatIsRetiredBeyondAnUnusedQueueCostsAnotherPass(t *testing.T) {
	r := newRig(t)
	jobs, wait := r.declare("jobs", queue.Settings{}), r.declare("wait", queue.Settings{DeadLetter: true, ReplacesKey: true, DeadLetterKey: "relay"})
	r.declareUnused("relay")
	wait.fill("m", 1)
	const policies = `"policies":[{"vhost":"/","name":"p","pattern":"relay","definition":{"dead-letter-exchange":"x"}}],`
	r.routing = policies + routeToJobs
	r.beforeExport = func() {
		if r.readBytes > 0 && r.routing != policies {
			wait.passOn(jobs)
			r.routing = policies
		}
	}
	var holders []string
	_, err := r.job().Verify(t.Context(), r.take(), func(q meta.Name, _ queue.Exported) { holders = append(holders, q.Name) })
	if r.must(err); fmt.Sprint(holders) != "[jobs]" {
		t.Errorf("the backup has the message in %v", holders)
	}
}

func TestALetterThatReachesItsTargetBetweenTheirCapturesCostsAnotherPass(t *testing.T) {
	r := newRig(t)
	source := r.declare("source", queue.Settings{DeadLetter: true, DeadLetterExchange: "x"})
	for n := range queuehost.BackupItemsMax {
		r.declare(fmt.Sprint(n), queue.Settings{})
	}
	target, want := r.declare("target", queue.Settings{}), source.fill("m", 1)
	r.beforeAsk = func(q Question) {
		if len(q.Snapshots) == 2 && source.state.Store().Died() == 0 {
			source.passOn(target)
			target.do(queue.Command{Verb: queue.Forward, Stamp: &queue.Stamp{Source: 1, Round: queue.Round{Term: 1, Count: 1}}})
		}
	}
	job := r.job()
	job.Parallel = 1
	report, err := job.Take(t.Context(), TakeOptions{})
	r.must(err)
	r.expect(&report.Summary, want)
}

func TestABusyQueueIsReleasedBeforeTheQuietOnesAreCaptured(t *testing.T) {
	r := newRig(t)
	r.amidLetters(r.declare("target", queue.Settings{}), func() {})
	r.declare("idle", queue.Settings{})
	const busy, idle = 2, 3
	flow, isHeld, holds := r.beforeAsk, false, 0
	r.beforeAsk = func(q Question) {
		flow(q)
		switch {
		case q.Hold > 0 && slices.Contains(q.Freeze, busy):
			isHeld, holds = true, holds+1
		case slices.Contains(q.Release, busy):
			isHeld = false
		case isHeld && slices.Contains(slices.Concat(q.Freeze, q.Snapshots), idle):
			t.Errorf("the busy queue waits for %+v", q)
		}
	}
	if s := r.take(); s.State != Complete || holds == 0 {
		t.Errorf("it is %s after %d holds", s.State, holds)
	}
}

func TestKeysThatAreGivenUpDuringABackupCostAnotherPass(t *testing.T) {
	r := newRig(t)
	r.routing = `"policies":[{"vhost":"/","name":"p","pattern":"","definition":{"group-header":"k"}}],`
	q := r.declareUnderPolicies("q")
	want := q.fill("m", 2)
	r.beforeExport = func() {
		if r.readBytes > 0 && r.routing != "" {
			q.apply(queue.Op{Kind: queue.Configure, Revision: 3, Settings: &queue.Settings{}})
			r.routing = ""
		}
	}
	s := r.take()
	r.queues = nil
	q = r.declare("q", queue.Settings{})
	if gaps := r.restore(s, RestoreOptions{}).Gaps; !slices.Equal(q.labels(), want) || len(gaps) > 0 {
		t.Errorf("the queue has %v, and the gaps are %v", q.labels(), gaps)
	}
}
