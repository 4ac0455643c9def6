package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
)

// interrupt runs a restore that stops when it comes to some queue.
func (r *rig) interrupt(s *Summary, o RestoreOptions, at *machine) {
	r.t.Helper()
	r.beforeRestore = func(batch *courier.Restoration) error {
		if r.queues[batch.Group-1] == at {
			return errors.New("killed")
		}
		return nil
	}
	job := r.job()
	job.Parallel = 1
	if _, err := job.Restore(r.t.Context(), s, o); err == nil {
		r.t.Fatal("the restore was not interrupted")
	}
	r.beforeRestore = nil
}

// twoQueues makes a backup of them, and empties them. The first is restored first.
func (r *rig) twoQueues(firsts queue.Settings) (_ *Summary, first, second *machine) {
	first, second = r.declare("first", firsts), r.declare("jobs", queue.Settings{})
	first.fill("a", 2)
	second.fill("b", 1)
	s := r.take()
	first.do(queue.Command{Verb: queue.Purge})
	second.do(queue.Command{Verb: queue.Purge})
	return s, first, second
}

func (r *rig) want(got any, want string) {
	if r.t.Helper(); fmt.Sprint(got) != want {
		r.t.Errorf("got %v, want %s", got, want)
	}
}

func TestARepeatFillsAQueueThatHasBeenFedSinceTheRestoreBegan(t *testing.T) {
	r := newRig(t)
	s, first, second := r.twoQueues(queue.Settings{})
	r.interrupt(s, RestoreOptions{Occupied: Skip}, second)
	second.fill("new", 1)
	r.want([]bool{first.state.IsStill(), second.state.IsStill()}, "[true true]")
	r.restore(s, RestoreOptions{Occupied: Skip})
	r.want([]any{first.labels(), second.labels(), first.state.IsStill()}, "[[a0 a1] [new0 b0] false]")
}

func TestAnInterruptedAgainIsSafeToRepeatWithOrWithoutTheFlag(t *testing.T) {
	for _, again := range []bool{false, true} {
		r := newRig(t)
		s, first, second := r.twoQueues(queue.Settings{})
		r.restore(s, RestoreOptions{})
		r.interrupt(s, RestoreOptions{Again: true, Occupied: Append}, second)
		r.restore(s, RestoreOptions{Again: again, Occupied: Append})
		r.want([]any{first.labels(), second.labels()}, "[[a0 a1 a0 a1] [b0 b0]]")
	}
}

func TestARepeatFillsAQueueThatWasDeletedButNotOneThatExpired(t *testing.T) {
	for isDeleted, want := range map[bool]string{true: "[a0 a1]", false: "[]"} {
		r, settings := newRig(t), queue.Settings{Expires: time.Minute}
		s, first, _ := r.twoQueues(settings)
		r.restore(s, RestoreOptions{})
		if first.isDeleted = true; isDeleted {
			r.order(meta.ExpectSeal{Group: first.standIn})
		}
		first = r.declare("first", settings)
		r.restore(s, RestoreOptions{})
		r.want(first.labels(), want)
	}
}

func TestARepeatDoesNotRefillAQueueThatItHasReleased(t *testing.T) {
	r := newRig(t)
	s, _, _ := r.twoQueues(queue.Settings{})
	r.queues = nil
	r.declare("first", queue.Settings{MaxLength: queue.LimitOf(1)}) // It keeps the restore unfinished.
	jobs := r.declare("jobs", queue.Settings{})
	r.restore(s, RestoreOptions{})
	r.want([]any{jobs.labels(), jobs.state.IsStill()}, "[[b0] false]")

	jobs.isDeleted = true
	jobs = r.declare("jobs", queue.Settings{})
	r.want([]any{len(r.restore(s, RestoreOptions{}).Gaps), jobs.labels()}, "[2 []]")
	r.restore(s, RestoreOptions{Selection: Selection{"/", "jobs"}})
	r.want([]any{len(r.restore(s, RestoreOptions{}).Gaps), jobs.labels()}, "[1 [b0]]")
}

func TestLettersStayInTheBackupUntilTheirRouteIsBack(t *testing.T) {
	r, settings := newRig(t), queue.Settings{DeadLetter: true, DeadLetterExchange: "x", MaxLength: queue.LimitOf(1)}
	r.routing = routeToJobs
	r.declare("orders", settings).fill("m", 3)
	r.declare("jobs", queue.Settings{})
	s := r.take()

	r.queues, r.routing = nil, ""
	orders := r.declare("orders", settings)
	report := r.restore(s, RestoreOptions{Selection: Selection{"/", "orders"}})
	r.want([]any{orders.labels(), len(report.Gaps), orders.state.IsStill()}, "[[m2] 1 true]")

	r.routing = routeToJobs
	r.declare("jobs", queue.Settings{})
	report = r.restore(s, RestoreOptions{})
	r.want([]any{orders.labels(), len(report.Gaps), orders.state.IsStill(), r.metadata.OpenRestores()}, "[[m2 m0 m1] 0 false []]")
}

func TestARestoreThatIsGivenUpReleasesItsQueuesAndCanStillGoOn(t *testing.T) {
	r := newRig(t)
	s, first, second := r.twoQueues(queue.Settings{})
	r.interrupt(s, RestoreOptions{}, second)
	released, err := Release(t.Context(), r.cluster, s.ID)
	r.want([]any{released, err, first.state.IsStill()}, "[1 <nil> false]")
	r.restore(s, RestoreOptions{})
	r.want([]any{first.labels(), second.labels()}, "[[a0 a1] [b0]]")
}

func TestAFullQueueThatRefusesTakesBackItsUnacknowledgedMessagesToo(t *testing.T) {
	r, settings := newRig(t), queue.Settings{MaxLength: queue.LimitOf(2), Overflow: queue.RejectPublish}
	q := r.declare("q", settings)
	q.fill("held", 1)
	q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	q.fill("m", 2)
	s := r.take()
	r.queues = nil
	q = r.declare("q", settings)
	r.want([]any{r.restore(s, RestoreOptions{}).Gaps, q.labels()}, "[[] [held0 m0 m1]]")
}

func TestAgainStartsOverWithAQueueThatAnInterruptedRestoreHadBegunOn(t *testing.T) {
	r := newRig(t)
	s, first, second := r.twoQueues(queue.Settings{})
	r.interrupt(s, RestoreOptions{}, second)
	first.do(queue.Command{Verb: queue.Purge})
	r.restore(s, RestoreOptions{Again: true})
	r.want([]any{first.labels(), second.labels()}, "[[a0 a1] [b0]]")
}

func TestAFullQueueThatDropsItsHeadIsRestoredWhole(t *testing.T) {
	r, settings := newRig(t), queue.Settings{MaxLength: queue.LimitOf(2)}
	q := r.declare("q", settings)
	q.fill("held", 1)
	q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	q.fill("m", 2)
	s := r.take()
	r.queues = nil
	q = r.declare("q", settings)
	r.want([]any{r.restore(s, RestoreOptions{}).Gaps, q.labels(), q.state.IsStill()}, "[[] [held0 m0 m1] false]")
	snapshot, _, _ := q.state.Freeze().Encode()
	copied, err := queue.Restore(snapshot)
	r.must(err)
	r.want(copied.Length(), "3")
	q.fill("new", 1)
	r.want(q.labels(), "[m0 m1 new0 held0]")
	q.do(queue.Command{Verb: queue.Purge})
	q.fill("late", 3)
	r.want(q.labels(), "[late1 late2 held0]")
}

func TestWhatConsumersHeldTakesNoRoomUntilItIsConsumed(t *testing.T) {
	r, settings := newRig(t), queue.Settings{MaxLength: queue.LimitOf(2)}
	q := r.declare("q", settings)
	for _, label := range []string{"a", "b", "c"} {
		q.fill(label, 1)
		q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	}
	s := r.take()
	r.queues = nil
	q = r.declare("q", settings)
	r.restore(s, RestoreOptions{})
	q.fill("new", 2)
	r.want(q.labels(), "[a0 b0 c0 new0 new1]")
	for n, outcome := range []queue.Outcome{queue.Fail, queue.Fail, queue.Fail, queue.Ack, queue.Ack, queue.Ack} {
		r.want(q.state.Length(), fmt.Sprint(min(5, 8-n)))
		q.do(queue.Command{Verb: queue.Get, Consumer: 1})
		q.do(queue.Command{Verb: queue.Settle, Outcome: outcome, Data: queue.AppendDelivery(nil, 0, uint64(n+1))})
	}
	q.fill("late", 3)
	r.want(q.state.Length(), "2")
}

func TestAQueueThatCannotBeFilledHoldsOnlyThoseThatNeedIt(t *testing.T) {
	r := newRig(t)
	declare := func(limit queue.Limit) []*machine {
		return []*machine{
			r.declare("full", queue.Settings{MaxLength: limit}),
			r.declare("feeder", queue.Settings{DeadLetter: true, DeadLetterKey: "full", ReplacesKey: true}),
			r.declare("expiring", queue.Settings{Expires: time.Minute}),
			r.declare("other", queue.Settings{}),
		}
	}
	for _, q := range declare(queue.Limit{}) {
		q.fill("m", 2)
	}
	s := r.take()
	r.queues = nil
	queues := declare(queue.LimitOf(1))
	for range 2 {
		r.restore(s, RestoreOptions{})
		for _, q := range queues {
			r.want([]any{q.name, q.state.IsStill()}, fmt.Sprint([]any{q.name, q.name != "other"}))
		}
		r.want(queues[3].labels(), "[m0 m1]")
	}
}

func TestATTLThatOnlyRoutedAMessageDoesNotDropItInAnotherQueue(t *testing.T) {
	for routes, want := range map[bool]string{true: "false", false: "true"} {
		r := newRig(t)
		r.declare("retry", queue.Settings{DeadLetter: routes, MessageTTLMillis: queue.LimitOf(5000)}).fill("m", 1)
		work := r.declare("work", queue.Settings{})
		r.beforeRestore = func(batch *courier.Restoration) error {
			r.want(batch.Messages[0].TTLMillis != nil, want)
			return nil
		}
		r.restore(r.take(), RestoreOptions{Selection: Selection{"/", "retry"}, Into: "work"})
		r.want(work.labels(), "[m0]")
	}
}

func TestARetrysTTLDoesNotSendItOnFromItsWorkQueue(t *testing.T) {
	r := newRig(t)
	r.declare("retry", queue.Settings{DeadLetter: true, MessageTTLMillis: queue.LimitOf(5000)}).fill("m", 1)
	work := r.declare("work", queue.Settings{DeadLetter: true, DeadLetterExchange: "amq.fanout"})
	r.beforeRestore = func(batch *courier.Restoration) error {
		r.want(batch.Messages[0].TTLMillis != nil, "false")
		return nil
	}
	r.restore(r.take(), RestoreOptions{Selection: Selection{"/", "retry"}, Into: "work"})
	r.want(work.labels(), "[m0]")
}

func TestAMissingSubscriberHoldsAQueueOnlyIfItsLettersNeedIt(t *testing.T) {
	const expires = `"policies":[{"vhost":"/","name":"p","pattern":"^gone$","definition":{"expires":1000}}],`
	for _, c := range []struct {
		key, policies, cluster string
		holds                  bool
	}{{"metrics.#", "", "first", false}, {"job.*", "", "first", true}, {"#", expires, "first", false}, {"#", expires, "second", true}} {
		r := newRig(t)
		r.routing = c.policies + `"bindings":[{"vhost":"/","source":"amq.topic","destination":"gone","destination_type":"queue","routing_key":"` + c.key + `"}],`
		retry := r.declare("retry", queue.Settings{DeadLetter: true, DeadLetterExchange: "amq.topic", DeadLetterKey: "job.run", ReplacesKey: true})
		gone := r.declare("gone", queue.Settings{})
		retry.fill("m", 1)
		s := r.take()
		gone.isDeleted, r.routing, r.id = true, c.policies, c.cluster
		if r.restore(s, RestoreOptions{Selection: Selection{"/", "retry"}, Occupied: Append}); retry.state.IsStill() != c.holds {
			t.Errorf("%+v: the opposite happened", c)
		}
	}
}

func TestARepeatCompletesAUserButUndoesNoLaterChange(t *testing.T) {
	read := func(fields string) *definitions {
		d, err := readDefinitions(json.RawMessage(`{"users":[{"name":"app",` + fields + `}]}`))
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	saved := read(`"password_hash":"old","tags":["administrator"],"limits":{"max-connections":10}`)
	_, first := saved.restorable(&definitions{}, false)
	for fields, want := range map[string]int{
		`"password_hash":"old","tags":["administrator"],"limits":{}`:                    1,
		`"password_hash":"new","tags":["administrator"],"limits":{}`:                    0,
		`"password_hash":"old","tags":[],"limits":{}`:                                   0,
		`"password_hash":"old","tags":["administrator"],"limits":{"max-connections":5}`: 0,
	} {
		existing := read(fields)
		existing.begun = map[uint64]bool{first.defines[0]: true}
		if _, c := saved.restorable(existing, false); c.Replaced["users"] != want {
			t.Errorf("%s: %d users are replaced", fields, c.Replaced["users"])
		}
	}
}

func TestAMessageThatWaitedForARetryIsRestoredInItsPlace(t *testing.T) {
	r := newRig(t)
	q := r.declare("q", queue.Settings{Work: queue.WorkOf(queue.WorkRules{Retry: queue.Retry{Type: queue.RetryAll, MinMillis: 1000, MaxMillis: 1000}})})
	want := q.fill("m", 2)
	for range want {
		q.do(queue.Command{Verb: queue.Get, Consumer: 1})
	}
	q.do(queue.Command{Verb: queue.Settle, Outcome: queue.Requeue, Data: queue.AppendDelivery(nil, 0, 1)})
	r.expect(r.take(), want)
}

func TestTheMessagesOfAForgottenDelayedExchangeAreRestored(t *testing.T) {
	r := newRig(t)
	r.declare(meta.DelayQueuePrefix+"later", queue.Settings{Order: queue.Order{Delays: true}, DeadLetter: true, DeadLetterExchange: "later"}).fill("m", 1)
	s := r.take()
	r.queues = nil
	r.want(fmt.Sprint(r.restore(s, RestoreOptions{}).Gaps), "[]")
}

func TestARetryThatWaitedForItsWorkQueueBecomesReadyThere(t *testing.T) {
	r := newRig(t)
	r.declare("retry", queue.Settings{DeadLetter: true, MaxLength: queue.LimitOf(1)}).fill("m", 2)
	work := r.declare("work", queue.Settings{DeadLetter: true, DeadLetterExchange: "amq.fanout"})
	report := r.restore(r.take(), RestoreOptions{Selection: Selection{"/", "retry"}, Into: "work"})
	r.want([]any{work.state.Length(), work.labels(), report.Messages, report.Earlier}, "[2 [m0 m1] 2 0]")
}

func TestAQueueStaysStillIfThePolicyThatGivesItsKeysIsLeftOut(t *testing.T) {
	policy := func(more string) string {
		return `"policies":[{"vhost":"/","name":"p","pattern":"","definition":{"dead-letter-exchange":""` + more + `}}],`
	}
	for more, want := range map[string]string{
		`,"dead-letter-strategy":"at-least-once"`: "[[m0] false]",
		`,"group-header":"k"`:                     "[[] true]",
		`,"delivery-limit":3`:                     "[[m0] false]",
	} {
		r, saved := newRig(t), queue.Settings{DeadLetter: true}
		if strings.Contains(more, "group") {
			saved.Work = queue.WorkOf(queue.WorkRules{KeyHeader: "k"})
		}
		r.routing = policy(more)
		r.declare("q", saved).fill("m", 1)
		s := r.take()
		r.queues, r.routing = nil, policy("")
		q := r.declare("q", queue.Settings{DeadLetter: true})
		r.restore(s, RestoreOptions{})
		r.want([]any{q.labels(), q.state.IsStill()}, want)
	}
}

func TestNoPolicyIsSetOverAServerNamedQueue(t *testing.T) {
	r := newRig(t)
	r.routing = `"policies":[{"vhost":"/","name":"cap","pattern":"","definition":{"max-length":1}}],`
	s := r.take()
	r.routing = ""
	r.declare("amq.gen-live", queue.Settings{})
	r.want(r.restore(s, RestoreOptions{DryRun: true}).Definitions.Added, "map[]")
}

func TestTheWaitForRoutesBeginsBeforeAnyQueueIsReleased(t *testing.T) {
	r := newRig(t)
	r.awaitsRoutes = true
	s, _, _ := r.twoQueues(queue.Settings{})
	r.queues = nil
	r.declare("first", queue.Settings{MaxLength: queue.LimitOf(1)}) // It keeps the restore unfinished.
	jobs := r.declare("jobs", queue.Settings{})
	r.restore(s, RestoreOptions{})
	r.want([]bool{jobs.state.IsStill(), r.metadata.RoutesDueMillis != 0}, "[false true]")
}

func TestARepeatImportsTheSameNamesAfterAnApplicationsDeclare(t *testing.T) {
	const own = `{"vhost":"/","name":"x","type":"topic"}`
	r := newRig(t)
	r.routing = `"exchanges":[{"vhost":"/","name":"x","type":"direct"}],`
	s := r.take()
	r.routing = `"held_vhosts":[{"name":"/"}],"exchanges":[` + own + `],`
	_, _ = r.job().Restore(t.Context(), s, RestoreOptions{}) // This cluster refuses every import.
	r.want(strings.Contains(string(r.imported), own), "true")
}

func TestARepeatDoesNotSkipAQueueThatItsImportHadMade(t *testing.T) {
	r := newRig(t)
	r.declare("q", queue.Settings{}).fill("m", 1)
	s := r.take()
	r.queues = nil
	if _, err := r.job().Restore(t.Context(), s, RestoreOptions{Occupied: Skip}); err == nil {
		t.Fatal("the import was not interrupted")
	}
	q := r.declare("q", queue.Settings{})
	q.fill("new", 1)
	r.restore(s, RestoreOptions{Occupied: Skip})
	r.want(q.labels(), "[new0 m0]")
}
