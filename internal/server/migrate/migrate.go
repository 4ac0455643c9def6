// Package migrate moves definitions and messages from one live broker, the source, to another,
// the target. Each may be RabbitMQ or Drover. It is an ordinary client of both.
//
// One worker at a time moves a queue, in order, and acknowledges a message at the source only
// after the target has confirmed it. So the source's queue is the only record of progress, and a
// mover that was killed resumes by being run again. The source lets a worker hold at most one
// window of messages, so an interruption repeats at most that many in each queue that was moving.
// The exception is a source that forgets acknowledgements, as RabbitMQ's classic queues do in a crash.
package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/backup"
)

// ErrObstacle is the error of a run that Report.Obstacles keep from starting.
var ErrObstacle = errors.New("it is not safe to follow this source")

// Config says what to move.
type Config struct {
	From, To Broker
	// Only and Skip, if set, choose the queues whose messages move, by VHOST/NAME. Only also narrows the definitions: see only.go.
	Only, Skip *regexp.Regexp
	// Window is how many messages of a queue may be under way, and Parallel how many queues.
	Window, Parallel int
	// Follow keeps moving what arrives at the source, until the context ends.
	Follow bool
	// AllowReordering moves messages that the target may deliver in another order, because of their priorities.
	AllowReordering bool
	// AllowLastAttempts moves the queues that have a delivery limit, at a source that counts the mover's deliveries as attempts,
	// if they have a dead-letter route there.
	AllowLastAttempts bool
	// AllowEviction moves messages into queues of RabbitMQ that drop their oldest at a length limit.
	AllowEviction bool
	// AllowConversion moves messages of AMQP 1.0 in their form for AMQP 0-9-1, where they cannot move whole.
	AllowConversion bool
	// AllowNewTTL moves messages into queues of RabbitMQ that have a TTL or an expiry.
	AllowNewTTL bool
}

// Report is what a migration has found and done so far.
type Report struct {
	// Refused lists the definitions that the target does not take.
	Refused []string `json:"refused"`
	// LeftBehind lists what else stays at the source, or may, although the operator has not left it out.
	LeftBehind []string `json:"left_behind"`
	// Obstacles lists why the mover will not start with Config.Follow.
	Obstacles []string `json:"obstacles"`
	// Notes lists what works, but may surprise.
	Notes  []string  `json:"notes"`
	Queues []Account `json:"queues"`
	// Changes lists how the source's definitions differ from those that the run has copied.
	Changes []string `json:"changes"`
	// Trouble says why Changes may be out of date.
	Trouble error `json:"-"`
}

// Account is what became of one queue's messages in this run. Brokers count
// only the messages that no consumer holds.
type Account struct {
	VHost string `json:"vhost"`
	Name  string `json:"name"`
	// Found were at the source when the run began, and Left when it last looked.
	Found int `json:"found"`
	Left  int `json:"left"`
	// Moved were confirmed by the target.
	Moved      int   `json:"moved"`
	MovedBytes int64 `json:"moved_bytes"`
	// Repeats are those of the moved that carry RepeatHeader.
	Repeats int `json:"possible_repeats"`
	// Gone were found, but expired or were consumed at the source. New arrivals hide as many.
	Gone int `json:"gone"`
	// AtTarget were in the target's queue when the run ended.
	AtTarget int `json:"at_target"`
	// Consumers are those at the source. A queue that has any is not moved, since that would split its order.
	Consumers int `json:"consumers"`
	// Held are the source's other messages at the end: those that clients have not acknowledged, and dead letters that wait.
	// Uncounted says that the source does not tell. Both are found out only if nothing else is left in any queue.
	Held      int  `json:"held"`
	Uncounted bool `json:"uncounted,omitempty"`
	// Withheld says that the source counts messages which it does not deliver, as in a pause before a retry.
	Withheld bool `json:"withheld,omitempty"`
	// KeptFor, while the mover keeps a message that the source would drop if it went back, says why the target does not take it.
	KeptFor string `json:"-"`
	// Skipped says why the queue is left alone on purpose, and Error why it could not be moved.
	Skipped string `json:"skipped,omitempty"`
	Error   string `json:"error,omitempty"`
	// Feeds says that it is skipped, and can pass messages on to a queue that is not. Held then counts all of its messages.
	Feeds bool `json:"feeds,omitempty"`
	// Stays says that the mover cannot empty it, and that the operator has not left it out. Held then counts all of its messages too.
	Stays bool `json:"stays,omitempty"`
}

// Pending reports whether the source may still hold messages that should move.
func (a Account) Pending() bool {
	if a.Skipped != "" {
		return a.counts() && (a.Held > 0 || a.Uncounted)
	}
	return a.Left > 0 || a.Consumers > 0 || a.Held > 0 || a.Uncounted || a.Error != ""
}

// counts reports whether the queue's messages decide if the move is done.
func (a Account) counts() bool { return a.Skipped == "" || a.Feeds || a.Stays }

// queue is one of the source's. Only the worker that has it writes its account, under Job.mu.
type queue struct {
	Account
	window int
	// deliveryLimit is the lowest against which the source may count the mover's deliveries, or unlimited.
	deliveryLimit int64
	// isCaught says that another queue at the source gets each message that exceeds that limit.
	isCaught bool
	// dropsReturns says that its delivery limit is zero.
	dropsReturns bool
	// isFragile says that its delivery limit is below fewAttempts.
	isFragile bool
	// countsTruly says that it is a classic queue of RabbitMQ, which answers for itself or not at all, and so needs no probe.
	countsTruly bool
	// countsDeliveries says that the source writes its count of attempts into the headers of a delivery.
	countsDeliveries bool
	// killsRefused says that its overflow is reject-publish-dlx, at either broker.
	killsRefused bool
	// room is nil unless the target has a length limit for it.
	room *room
	// pause is nil unless its last move has given messages back, because the target was full.
	pause *pause
	// sourceRanking and targetRanking are how each broker orders it by priority.
	sourceRanking, targetRanking ranking
	// isKeyed says that the source orders it by key, and so delivers a key's next message only after an ack.
	isKeyed bool
	// guardsOrder says that it stops at a message that the target would put in another place.
	guardsOrder bool
	// expiry is the shortest time for which either broker keeps it unused, or zero if both do for ever.
	expiry time.Duration
	// isCopied says that the target is given its definition.
	isCopied bool
	// needsConsumer says that at the source only a consumer renews it, and that one without credit can be had.
	needsConsumer bool
	// turn is held by the worker that has the queue, or by that consumer.
	turn sync.Mutex
	// losses counts its consumers and probes that were lost since it was last moved to the end. It fails at lossesMax.
	losses, lossesMax int
	// lostSource says that its last consumer was lost, and that no probe has seen that consumer gone.
	lostSource bool
	// consumerLostAt is set from such a loss until the source counts no consumer. countsDeadConsumer says that it still counts that one.
	consumerLostAt     atomic.Pointer[time.Time]
	countsDeadConsumer bool
	// singles is how many of its next messages are taken one at a time, to find the one that breaks the consumer.
	singles int
	// firstWithheldAt is when Withheld was first set since a message of the backlog moved.
	firstWithheldAt time.Time
	// drops says how the target could drop its messages, if that is RabbitMQ.
	drops drops
	// mayConvert says that its vhost has clients of AMQP 1.0, whose messages the source would convert without a sign.
	mayConvert bool
	// isLate says that it was declared during the run, and is only reported.
	isLate bool
	// foreseen is the error with which the survey expects it to fail once it has a message.
	foreseen error
	// mayRecover says that its error may have passed by its next turn, and that to try costs no delivery attempt.
	mayRecover bool
}

// fail keeps the first error.
func (q *queue) fail(err error) {
	if q.Error == "" {
		q.Error, q.mayRecover = err.Error(), mayPass(err)
	}
}

// mayPass is false if another try could cost a delivery attempt, or repeat messages.
func mayPass(err error) bool {
	return (isHindrance(err) || isConnectionLimit(err) || isAway(err) || errors.Is(err, errFull) || errors.Is(err, errOtherConsumer)) && !errors.Is(err, errUnreadable)
}

func (q *queue) hasFailedForGood() bool { return q.Error != "" && !q.mayRecover }

// readmit begins a turn.
func (q *queue) readmit() {
	q.Withheld = false
	if q.mayRecover {
		q.Error, q.mayRecover = "", false
	}
}

// Job is one run of a migration. Report may be called from any goroutine.
type Job struct {
	Config
	// source is what the source has exported, and definitions what the target is given.
	source, definitions definitions
	// existing is what the target had exported before the run.
	existing definitions
	listed   []listed
	routes   routes
	catchers catchers
	// targetHas has the vhosts of the target after the copy.
	targetHas map[string]bool
	// foreignReaders has the queues that a client of another protocol than AMQP consumes, with that protocol.
	foreignReaders map[[2]string]string
	// envelopeKey is the routing key of the envelopes that the source sends. No publisher can know it.
	envelopeKey string
	// fromProduct and toProduct are what the two brokers are.
	fromProduct, toProduct product
	// exactBindings are made over AMQP, and are not among the definitions.
	exactBindings []rabbit.Binding
	workers       []*worker
	// workersMax is how many of the workers may connect to a vhost that has a limit on connections.
	workersMax map[string]int
	// fromClients and toClients are the applications that were connected when the survey began.
	fromClients, toClients []connection
	// lockQueue is the exclusive queue that the run holds at the source.
	lockQueue queue
	// loginUses counts the connections and channels that applications hold under each of the source's logins, by the name of their limit.
	loginUses map[[2]string]float64
	// usesMax takes the place of usesAtOnce under a limit on channels.
	usesMax map[string]int
	// sourceUses lowers that at the source, where all vhosts share the limit of one login.
	sourceUses   map[string]int
	watch        watch
	retainedMove backup.RetainedMove

	mu                        sync.Mutex
	refused, obstacles, notes []string
	leftBehind                []string
	retained                  retainedAccount
	// leftOut has what the named queues need, and Config.Only does not let the run change.
	leftOut []string
	// importNotes are what the target says of the definitions, or would say.
	importNotes []string
	// targetNotes say how queues behave differently at the target, or would.
	targetNotes []string
	queues      []*queue
}

// Survey reads both brokers, and changes neither. The job's report then says
// what would move and what would break. The caller must close the job.
func Survey(ctx context.Context, c Config) (*Job, error) {
	j := &Job{Config: c, envelopeKey: rand.Text()}
	j.retainedMove = backup.RetainedMove{From: c.From.Store, To: c.To.Store}
	j.From.interrupt, j.To.interrupt = ctx.Done(), ctx.Done()
	for i := range c.Parallel {
		j.workers = append(j.workers, &worker{job: j, from: link{broker: &j.From, next: i}, to: link{broker: &j.To, next: i}})
	}
	for _, step := range []func(context.Context) error{j.findTarget, j.readDefinitions, j.checkAddresses, j.noteIdleSkip, j.listQueues, j.listDelayedExchanges, j.checkRoomInVHosts, j.noteClients, j.noteLeftovers, j.countFirst, j.readStatistics, j.leaveSubscribersQueues, j.surveyRetained, j.rehearse} {
		if err := cmp.Or(step(ctx), ctx.Err()); err != nil {
			j.Close()
			return nil, err
		}
	}
	for _, q := range j.queues {
		q.Found = q.Left
	}
	return j, nil
}

// Run copies the definitions, and moves the messages that each queue holds when its turn comes.
// When ctx ends, it finishes what is under way, so that nothing is repeated.
func (j *Job) Run(ctx context.Context) error {
	if j.Follow && len(j.obstacles) > 0 {
		return fmt.Errorf("%w: %s", ErrObstacle, strings.Join(j.obstacles, " "))
	}
	lock, err := j.lock(ctx)
	if err != nil {
		return err
	}
	defer lock.close()
	if err := j.copyDefinitions(ctx); err != nil {
		return err
	}
	if err := j.readTargetsSettings(ctx); err != nil {
		return err
	}
	if err := j.addLogin(ctx); err != nil {
		return err
	}
	cleanup := beyondInterrupt(ctx)
	defer j.removeLogin(cleanup)
	defer j.keepFromExpiring(cleanup)()
	if err := j.checkDistinct(ctx); err != nil {
		return err
	}
	if err := j.restoreExpired(ctx); err != nil {
		return err
	}
	if err := j.bindExactly(ctx); err != nil {
		return err
	}
	if err := j.moveRetained(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	if err := j.moveAll(ctx); err != nil {
		return err
	}
	if interrupted := ctx.Err() != nil && !j.Follow; interrupted {
		return errors.Join(j.countSource(cleanup), j.countTarget(cleanup))
	}
	if err := errors.Join(j.proveCounts(cleanup), j.countTarget(cleanup)); err != nil {
		return err
	}
	return errors.Join(j.countHeld(cleanup), j.compareDefinitions(cleanup), j.moveRetained(cleanup), j.lookLast(cleanup))
}

// Close ends the job's connections.
func (j *Job) Close() {
	var closing sync.WaitGroup
	for _, w := range j.workers {
		closing.Go(w.from.close)
		closing.Go(w.to.close)
	}
	closing.Wait()
}

// Report returns the present state, with the queues sorted by name, and then any that were declared during the run.
func (j *Job) Report() Report {
	j.mu.Lock()
	defer j.mu.Unlock()
	r := Report{Refused: append([]string{}, slices.Concat(j.refused, j.leftOut)...), Obstacles: append([]string{}, j.obstacles...), Notes: append([]string{}, slices.Concat(j.importNotes, j.notes, j.targetNotes, j.retained.notes())...), Queues: []Account{}}
	r.LeftBehind = append([]string{}, slices.Concat(j.leftBehind, j.retained.leftBehind)...)
	r.Changes, r.Trouble = append([]string{}, j.watch.changes...), j.watch.failure
	if orphans := j.watch.orphans; len(orphans) > 0 {
		r.Notes = append(r.Notes, "The source no longer has these queues, and their copies at the target go on filling. Delete those that no consumer will use: "+strings.Join(orphans, ", ")+".")
	}
	for _, q := range j.queues {
		a := q.Account
		a.Gone = max(0, a.Found-a.Moved-a.Left)
		r.Queues = append(r.Queues, a)
	}
	return r
}

// Forecast is the report of a dry run. It also fails the queues that are empty now, and could not be moved with a message.
func (j *Job) Forecast() Report {
	r := j.Report()
	for i, q := range j.queues {
		if q.foreseen != nil && q.Error == "" {
			r.Queues[i].Error = q.foreseen.Error()
		}
	}
	return r
}

func (j *Job) update(change func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change()
}

func (j *Job) note(format string, args ...any) {
	j.update(func() { j.notes = append(j.notes, fmt.Sprintf(format, args...)) })
}

// countSource takes the source's word, though it may wrongly say that a queue is empty.
func (j *Job) countSource(ctx context.Context) error {
	return j.each(ctx, j.queues, j.takeCount)
}

// countFirst also counts the queues that the survey has failed, since the report must not call them empty.
func (j *Job) countFirst(ctx context.Context) error {
	return j.eachEvenIfFailed(ctx, j.chosen(), j.takeCount)
}

func (j *Job) takeCount(ctx context.Context, w *worker, q *queue) error {
	state, err := w.inspect(ctx, q)
	if err == nil {
		j.update(func() { q.Left, q.Consumers = state.Messages, state.Consumers })
	}
	return err
}

// proveCounts is countSource for the last count, on which an operator may switch the source off.
func (j *Job) proveCounts(ctx context.Context) error {
	return j.each(ctx, j.queues, func(ctx context.Context, w *worker, q *queue) error {
		_, err := w.count(ctx, q)
		return err
	})
}

func (j *Job) countTarget(ctx context.Context) error {
	return j.eachEvenIfFailed(ctx, j.chosen(), func(ctx context.Context, w *worker, q *queue) error {
		state, err := w.to.inspect(ctx, q)
		j.update(func() { q.AtTarget = state.Messages })
		if isAway(err) {
			return fmt.Errorf("at the target: %w", err)
		}
		if refused(err) && q.Moved > 0 {
			return fmt.Errorf("the target no longer has the queue to which %d messages were moved: %w", q.Moved, err)
		}
		if refused(err) {
			return nil // The report already lists the queues that the target did not take.
		}
		return err
	})
}

// moveAll begins with the queues that expire, and then the longest, which would otherwise decide the end alone.
func (j *Job) moveAll(ctx context.Context) error {
	defer j.watchDefinitions(ctx)()
	movable := slices.DeleteFunc(j.chosen(), (*queue).hasFailedForGood)
	slices.SortStableFunc(movable, func(a, b *queue) int {
		return cmp.Or(cmp.Compare(min(b.expiry, 1), min(a.expiry, 1)), cmp.Compare(b.Left, a.Left))
	})
	err := j.repeat(ctx, movable, j.takeTurn, j.needsAnotherTurn)
	if err == nil && j.Follow { // Even with no queue left to move, it keeps others from expiring.
		<-ctx.Done()
	}
	return err
}

// takeTurn also tries a queue that is said to be empty, unless that is sure or a later turn will count it again.
func (j *Job) takeTurn(ctx context.Context, w *worker, q *queue) error {
	j.update(q.readmit)
	if err := j.takeCount(ctx, w, q); err != nil || q.Consumers > 0 || q.Left == 0 && (j.Follow || q.countsTruly) {
		return err
	}
	return w.move(ctx, q)
}

// needsAnotherTurn lets a single run wait a while for messages that the source keeps back.
func (j *Job) needsAnotherTurn(q *queue) bool {
	if j.Follow {
		return !q.hasFailedForGood()
	}
	return q.Error == "" && q.Withheld && time.Since(q.firstWithheldAt) < patience
}

// sleep waits for d, and reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
