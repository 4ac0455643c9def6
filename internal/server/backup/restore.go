package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// Occupied says what to do with a queue that has messages already.
type Occupied string

// The choices.
const (
	Refuse Occupied = "refuse"
	Skip   Occupied = "skip"
	Append Occupied = "append"
)

// RestoreOptions say what to restore, and what the operator has agreed to.
type RestoreOptions struct {
	Selection
	// Into, if set, is an existing queue of the same vhost that takes the selected queue's messages.
	Into     string
	Occupied Occupied
	// Again starts over with the queues that have had any of this backup.
	Again bool
	// OverwriteDefinitions replaces those that differ. AcceptLoss restores what there is of a partial or damaged backup.
	OverwriteDefinitions, AcceptLoss, DryRun bool
	// Login is the user as whom it runs. That one is overwritten last, since its password may change.
	Login string
	// Predict lets a dry run foresee what the import declines. It returns that, and the export that would follow the existing one.
	Predict func(existing, file json.RawMessage) (skipped []string, after json.RawMessage, err error)
}

// RestoreReport is the outcome of a restore, or with DryRun its plan.
type RestoreReport struct {
	ID          string  `json:"id"`
	Definitions Changes `json:"definitions"`
	// Skipped is what the import could not take over.
	Skipped []string `json:"skipped,omitempty"`
	// Queues counts those that have messages in the backup. Messages were restored by this run, and Earlier by one before it.
	Queues   int   `json:"queues"`
	Messages int64 `json:"messages"`
	Earlier  int64 `json:"earlier"`
	// Retained counts MQTT's retained messages.
	Retained int `json:"retained,omitempty"`
	// Occupied counts the queues that were skipped for having messages.
	Occupied int   `json:"occupied"`
	Gaps     []Gap `json:"gaps,omitempty"`
	// Waiting are queues that have all of their messages, but no whole route for their dead letters.
	Waiting []Gap `json:"waiting,omitempty"`
	// Holds says that some of those, or of the gaps, stay still. So do its queues that could expire.
	Holds bool `json:"holds"`
}

// restoring is one restore under way.
type restoring struct {
	*Job
	RestoreOptions
	report        RestoreReport
	targets       []*target
	gaps          gapList
	sent, earlier atomic.Int64
	// These four are the whole backup's.
	defined                     *definitions
	allSaved                    []*savedQueue
	awaitsRoutes, mayLackRoutes bool
	// former is what those definitions make of the queues, and present what the cluster's do after the import.
	former, present *effects
	// retained are those of the selection.
	retained retainedMessages
	// active is the version of the cluster that it restores into.
	active version.Number
	// origin is the cluster that the backup was made of.
	origin        string
	isSameCluster bool
	// isMarked says that a verification has found damage, so that even a dry run reads the messages.
	isMarked bool
	// number is that of its record. past is by saved queue.
	number uint64
	past   map[ident.Group]pastFill
	// predicted stands for the cluster's definitions in a dry run.
	predicted *definitions
}

// target is a saved queue, and what is known of the queue that it goes to.
type target struct {
	saved *savedQueue
	name  meta.Name
	// remote is nil if there is no such queue. The rest is as of its latest snapshot.
	*remote
	messages int
	stats    queue.Stats
	receipts [2]queue.Receipt // by queue.Part
	limits   limits
	order    queue.Order
	outlet   *outlet
	// defined is what the cluster's definitions make of it, after the import.
	defined queue.Settings
	// unixMillis is when it became still.
	unixMillis int64
	// lost is as in reader, and is filled only under AcceptLoss.
	// hasLoss says that this run has passed over some of its messages. No receipt shows that if it sent none after them.
	lost    map[int]error
	hasLoss bool
	// isStillClosed says that it stands in for a closed queue which the cluster still has.
	isStillClosed bool
	// hasSettings is false while only the definitions have them, as for a queue that was never used. A hold brings them.
	hasSettings bool

	// staleTerm, stage and isAgain are as in meta.Fill. heldAs is the queue that this run has seen to be still.
	staleTerm uint64
	stage     meta.FillStage
	isAgain   bool
	heldAs    ident.Group
	// isSettled says that this run has nothing to do for it, and isAdmitted that an earlier one has begun on it.
	isSettled, isAdmitted bool
	refills               [2]*refill // by queue.Part
	// These describe the saved queue. lacksLeaving says that some of that part has yet to be restored.
	savedOutlet              *outlet
	hasResults, lacksLeaving bool
	failed, awaitsRoute      bool
}

// Restore brings back a backup, or a part of it. It changes nothing if it fails with ErrRefused. Otherwise it is safe to repeat,
// and then goes on where it stopped. Queues that cannot be restored are no error: the report lists them as gaps.
func (j *Job) Restore(ctx context.Context, s *Summary, o RestoreOptions) (*RestoreReport, error) {
	r := &restoring{Job: j, RestoreOptions: o, report: RestoreReport{ID: s.ID}, origin: s.Cluster, isMarked: s.FailedVerify}
	wanted, err := r.open(ctx, s)
	if err != nil {
		return nil, err
	}
	existing, err := exportDefinitions(ctx, j.Cluster)
	if err != nil {
		return nil, err
	}
	r.active = policy.RulesIn(existing.rest).Version
	if r.active < version.Fifth || r.active < version.Sixth && r.report.Retained > 0 {
		return nil, fmt.Errorf("%w: the cluster has version %d, and could drop restored messages. Upgrade it, and run `drover upgrade finalize` first", ErrRefused, r.active)
	}
	if err := r.survey(ctx); err != nil {
		return nil, err
	}
	if existing.begun, err = r.recall(ctx); err != nil {
		return nil, err
	}
	if err := r.findDamage(ctx, s); err != nil {
		return nil, err
	}
	if err = r.findClientsQueues(ctx, wanted, existing); err != nil {
		return nil, err
	}
	if existing.byIdentity("users")[identity{Name: o.Login}] == nil { // It has a token.
		r.Login = ""
	}
	selected := wanted
	wanted, r.report.Definitions = selected.restorable(existing, o.OverwriteDefinitions)
	outcome := existing.overlaid(wanted.lists)
	if err := cmp.Or(r.admit(), r.listLeftOut(selected, outcome)); err != nil {
		return nil, err
	}
	r.report.Queues, r.targets = len(r.targets), where(r.targets, func(t *target) bool { return !t.isSettled })
	for _, t := range r.targets {
		r.Progress.QueuesTotal.Add(1)
		r.Progress.BytesTotal.Add(t.saved.Bytes)
	}
	slices.SortStableFunc(r.targets, func(a, b *target) int { return cmp.Compare(b.saved.Bytes, a.saved.Bytes) })
	if o.DryRun {
		if err := r.rehearse(ctx, existing, wanted, outcome); err != nil {
			return nil, err
		}
	} else if err := r.run(ctx, wanted); err != nil {
		return nil, fmt.Errorf("the restore stopped part of the way, and is safe to repeat with --id %s. Until then it holds its queues still: %w", s.ID, err)
	}
	r.report.Messages, r.report.Earlier, r.report.Gaps = r.sent.Load(), r.earlier.Load(), r.gaps.sorted()
	return &r.report, nil
}

// open finds the selected queues and definitions in a backup.
func (r *restoring) open(ctx context.Context, s *Summary) (*definitions, error) {
	if s.isRunning() {
		return nil, fmt.Errorf("%w: backup %s is unfinished, and has nothing to restore", ErrRefused, s.ID)
	}
	x, err := r.Repository.readIndex(ctx, s)
	if err != nil {
		return nil, err
	}
	d, err := readDefinitions(x.Definitions)
	if err == nil {
		d.mendArguments(x.Queues)
		err = d.separateNamesakes(x.Queues)
	}
	if err == nil {
		r.defined, r.allSaved, r.awaitsRoutes, r.mayLackRoutes = d, x.Queues, x.AwaitsRoutes, x.MayLackRoutes
		d, err = d.only(r.Selection)
	}
	if err != nil {
		return nil, fmt.Errorf("in backup %s, %w", s.ID, err)
	}
	r.retained, r.report.Retained = x.Retained.selected(r.Selection)
	r.gaps.gaps = where(x.Gaps, func(g Gap) bool { return r.has(g.VHost, g.Queue) })
	const advice = "See `drover backup verify`. Choose another with --id, or add --accept-loss to restore what it has"
	switch {
	case r.AcceptLoss:
	case s.State == Damaged:
		return nil, fmt.Errorf("%w: backup %s is damaged: %s. %s", ErrRefused, s.ID, s.Damage, advice)
	case len(r.gaps.gaps) > 0:
		return nil, fmt.Errorf("%w: backup %s is partial, and may lack messages of %v. %s", ErrRefused, s.ID, r.gaps.gaps[0].Subject(), advice)
	}
	// A backup of v0.4.0 may have the queues of a vhost that was deleted while it ran.
	vhosts := d.byIdentity("vhosts")
	for _, q := range where(x.Queues, func(q *savedQueue) bool {
		return r.has(q.Name.VHost, q.Name.Name) && vhosts[identity{Name: q.Name.VHost}] != nil
	}) {
		r.targets = append(r.targets, &target{saved: q, name: meta.Name{VHost: q.Name.VHost, Name: cmp.Or(r.Into, q.Name.Name)}})
	}
	return d.filter(func(string, item) bool { return r.Into == "" }), nil
}

// Subject is the queue or the vhost.
func (g Gap) Subject() Selection { return Selection{g.VHost, g.Queue} }

// survey finds the queue of each target, if it exists, and takes its snapshot.
func (r *restoring) survey(ctx context.Context) error {
	if err := r.locate(ctx, ""); err != nil {
		return err
	}
	return r.watch(ctx, where(r.targets, (*target).exists), nil)
}

func (r *restoring) locate(ctx context.Context, audit string) error {
	catalog, err := r.Cluster.Queues(ctx, Query{VHost: r.VHost, Name: cmp.Or(r.Into, r.Queue), WithClosed: true, Audit: audit})
	if err != nil {
		return err
	}
	r.isSameCluster = catalog.Cluster == r.origin
	byName, isClosed := map[meta.Name]Queue{}, map[ident.Group]bool{}
	for _, q := range catalog.Queues {
		byName[q.Name] = q
		if r.isSameCluster && isClosedName(q.Name.Name) {
			isClosed[q.Group] = true
		}
	}
	for _, t := range r.targets {
		t.isStillClosed = isClosed[t.saved.Group] && strings.HasPrefix(t.name.Name, standInPrefix)
		if q, exists := byName[t.name]; !exists {
			t.remote = nil
		} else if t.remote == nil || t.Group != q.Group {
			t.remote = &remote{Queue: q}
		}
	}
	return nil
}

// watch takes snapshots of some targets, until one of each is as wanted. Nil wants any.
func (r *restoring) watch(ctx context.Context, targets []*target, isWanted func(*target, snapshot) bool) error {
	var remotes []*remote
	byGroup := map[ident.Group]*target{}
	for _, t := range targets {
		remotes, byGroup[t.Group] = append(remotes, t.remote), t
	}
	return r.sweep(ctx, remotes, queuehost.BackupQuestion{}, func(_ context.Context, _ ident.Node, snapshots []snapshot) error {
		for _, s := range snapshots {
			t := byGroup[s.Group]
			r.note(t, s)
			s.done = isWanted == nil || isWanted(t, s)
		}
		return nil
	})
}

func (r *restoring) note(t *target, s snapshot) {
	settings, _, hasSettings := s.state.Settings()
	t.hasSettings = hasSettings
	t.messages, t.limits, t.order, t.outlet = countOf(s.state), limitsOf(s.state), settings.Order, outletOf(t.name.VHost, settings)
	t.unixMillis = s.given.UnixMillis - max(s.given.NowMillis-s.state.StillSinceMillis(), 0)
	t.stats = s.state.Stats()
	for part := range t.receipts {
		t.receipts[part] = s.state.Inbox().Receipt(r.sourceOf(t, queue.Part(part)))
	}
	t.disregard(t.staleTerm)
}

// disregard takes the receipts up to some term to be from an earlier restore of the same messages.
func (t *target) disregard(term uint64) {
	t.staleTerm = max(t.staleTerm, term)
	for part, receipt := range t.receipts {
		if receipt.Round.Term <= t.staleTerm {
			t.receipts[part] = queue.Receipt{Ticket: receipt.Ticket}
		}
	}
}

// had counts the messages of the backup that the queue has taken.
func (t *target) had() int {
	return int(position(t.receipts[queue.Queued]) + position(t.receipts[queue.Leaving]))
}

func (t *target) exists() bool { return t.remote != nil && !t.deleted }

func (t *target) isUnfinished() bool { return t.failed || t.awaitsRoute }

func (t *target) gap(reason string) Gap { return Gap{t.name.VHost, t.name.Name, reason} }

func (t *target) subject() Selection { return Selection{t.name.VHost, t.name.Name} }

// admit refuses to mix a backup with other messages unasked.
func (r *restoring) admit() error {
	for _, t := range r.targets {
		switch {
		case t.exists() && !t.done:
			return fmt.Errorf("%w: %v does not answer. See `drover status`", ErrRefused, t.subject())
		case !t.exists() && r.Into != "":
			return fmt.Errorf("%w: there is no %v. Declare it first", ErrRefused, t.subject())
		}
	}
	isOccupied := func(t *target) bool { return (t.messages > 0 || t.isStillClosed) && !t.isAdmitted && !t.isSettled }
	switch occupied := where(r.targets, isOccupied); {
	case r.Occupied == Skip:
		r.targets, r.report.Occupied = slices.DeleteFunc(r.targets, isOccupied), len(occupied)
	case r.Occupied != Append && len(occupied) > 0:
		return fmt.Errorf("%w: %d of the queues have messages already, such as %v. Nothing was changed. "+
			"Add --if-not-empty=append to put the backup's behind them, or --if-not-empty=skip to leave those queues alone. "+
			"A single queue can also go --into another, which you declare first", ErrRefused, len(occupied), occupied[0].subject())
	}
	return nil
}

func (r *restoring) run(ctx context.Context, wanted *definitions) error {
	isLogin := func(section string, it item) bool {
		return section == "users" && it.Name == r.Login && r.OverwriteDefinitions
	}
	define := func(ctx context.Context) error {
		return r.define(ctx, wanted.filter(func(section string, it item) bool { return !isLogin(section, it) }))
	}
	overwriteLogin := func(ctx context.Context) error {
		if login := wanted.filter(isLogin); len(login.lists["users"]) > 0 && !r.report.Holds {
			return r.importAll(ctx, login)
		}
		return nil
	}
	// The queues that exist are held before the import gives their letters a route.
	for _, step := range []func(context.Context) error{r.begin, r.hold, define, r.hold, r.noteDefined, r.fillAll, r.restoreRetained, r.end, overwriteLogin} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// fillAll follows the import. A queue's own messages are older than those that were on their way to it.
func (r *restoring) fillAll(ctx context.Context) error {
	fill := func(p queue.Part) error {
		return each(ctx, r.Parallel, r.targets, func(ctx context.Context, t *target) error { return r.restorePart(ctx, t, p) })
	}
	err := r.surveySettings(ctx)
	if err == nil {
		err = fill(queue.Queued)
	}
	if err == nil {
		err = r.checkRoutes(ctx)
	}
	if err == nil {
		err = fill(queue.Leaving)
	}
	r.report.Holds = slices.ContainsFunc(r.targets, (*target).isUnfinished)
	return err
}

func (r *restoring) importAll(ctx context.Context, d *definitions) error {
	skipped, err := r.Cluster.Import(ctx, d.encode())
	r.report.Skipped = append(r.report.Skipped, skipped...)
	return err
}

// define imports the definitions, and finds the queues that they make.
func (r *restoring) define(ctx context.Context, wanted *definitions) error {
	if c := r.report.Definitions; len(c.Added)+len(c.Replaced) > 0 || c.finishesImport {
		if err := r.importAll(ctx, wanted.with(c.standIns)); err != nil {
			return err
		}
		if err := r.noteDeclined(ctx, wanted); err != nil {
			return err
		}
	}
	if err := r.makeUndefinedQueues(ctx); err != nil {
		return err
	}
	return r.locate(ctx, fmt.Sprintf("restore %v from %s", r.Selection, r.report.ID))
}

// makeUndefinedQueues makes the quarantine queues, and those that a recovery had parted from their delayed exchanges.
func (r *restoring) makeUndefinedQueues(ctx context.Context) error {
	exchanges := r.defined.byIdentity("exchanges")
	for _, t := range r.targets {
		q, own := Query{VHost: t.name.VHost, Name: t.name.Name, Make: true}, hopTo(t.name.VHost, t.name.Name)
		if exchange := (item{text: exchanges[identity{VHost: own.VHost, Name: own.Name.Name}]}); !own.isQueue && exchange.routing().Type != routing.Delayed {
			saved, err := r.newReader(ctx, t.saved)
			if err != nil {
				return err
			}
			q.DelaysFor = saved.state.LetterSettings().DeadLetterExchange
		} else if q.Name != meta.QuarantineQueue {
			continue
		}
		if _, err := r.Cluster.Queues(ctx, q); err != nil {
			return err
		}
	}
	return nil
}

// end releases the queues if all are filled. Otherwise it records how far each has come, and releases those that wait for nothing.
func (r *restoring) end(ctx context.Context) error {
	fillsAny := len(r.targets) > 0
	if _, err := r.Cluster.Record(ctx, meta.NoteFills{Number: r.number, AwaitsRoutes: r.awaitsRoutes && fillsAny, MayLackRoutes: r.mayLackRoutes && fillsAny}); err != nil {
		return err
	}
	if r.report.Holds {
		if err := r.noteFills(ctx, where(r.targets, func(t *target) bool { return t.exists() && t.isUnfinished() }), false); err != nil {
			return err
		}
		return r.noteFills(ctx, where(r.targets, func(t *target) bool { return t.exists() && !t.isUnfinished() }), true)
	}
	if err := r.noteFills(ctx, where(r.targets, func(t *target) bool { return t.exists() && t.hasLoss }), true); err != nil {
		return err
	}
	return endRestore(ctx, r.Cluster, meta.EndRestore{Number: r.number})
}
