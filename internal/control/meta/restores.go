package meta

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// A restore of a backup takes many steps, and may stop after any of them. Its record says what a repeat must know and no queue
// can keep: what it has begun on, and which queues have expired since. docs/internals/backup.md explains the steps.
//
// Invariant: a queue is queue.Still exactly if a fill holds it. Only one does, and its restore is open.

// RestoreAdvice tells an operator how to go on.
const RestoreAdvice = "Repeat that restore, or give it up with `drover restore release ID`"

const (
	// releasesPerEntry bounds the work of an EndRestore.
	releasesPerEntry = 1000
	// scopeBytesMax has room for the longest names.
	scopeBytesMax = 1024
	// The oldest restores that have ended are forgotten beyond either of these, but never the latest.
	endedRestoresMax, endedFillsMax = 1000, 100_000
)

// RestoreScope is what a restore was asked for. VHost and Queue, if set, are the only ones. Into takes that queue's messages.
type RestoreScope struct{ Backup, VHost, Queue, Into string }

func (c RestoreScope) String() string {
	switch {
	case c.Queue != "":
		return fmt.Sprintf("%s into queue '%s' in vhost '%s'", c.Backup, c.target(), c.VHost)
	case c.VHost != "":
		return fmt.Sprintf("%s into vhost '%s'", c.Backup, c.VHost)
	}
	return c.Backup
}

func (c RestoreScope) target() string { return cmp.Or(c.Into, c.Queue) }

// covers reports whether it may fill a queue, or with empty names all of a vhost or of the cluster.
func (c RestoreScope) covers(vhost, queue string) bool {
	return c.VHost == "" || c.VHost == vhost && (c.Queue == "" || c.target() == queue)
}

// Agrees reports whether two restores would give the same messages to any queue that both cover.
func (c RestoreScope) Agrees(o RestoreScope) bool {
	return c == o || c.Backup == o.Backup && c.Into == "" && o.Into == ""
}

// RestoreRun is the record of a restore, with all of its repeats.
type RestoreRun struct {
	RestoreScope
	// Number is greater for a later one.
	Number uint64
	// Open says that it has neither finished nor been GivenUp.
	Open, GivenUp bool `cbor:",omitempty"`
	// Again says that it restores the queues which earlier ones have filled, too.
	Again bool `cbor:",omitempty"`
	// Defines has a digest of each definition that it has set out to make. It is emptied once their import has ended.
	Defines []uint64 `cbor:",omitempty"`
	// Fills is by the queue that is filled.
	Fills map[ident.Group]Fill `cbor:",omitempty"`
	// Retained is by vhost. It needs version.Seventh.
	Retained map[string]RetainedProgress `cbor:",omitempty"`
	// Brought is only in a record of MoveFrom. It has a BroughtSum by vhost and key, and needs version.Seventh.
	Brought map[string]map[string]uint64 `cbor:",omitempty"`

	// releasing is nil, or has in order all queues that it holds, and perhaps others. It spares each EndRestore a pass over the Fills.
	releasing []ident.Group
}

// items counts what the record has to say.
func (r *RestoreRun) items() int {
	count := len(r.Fills) + len(r.Defines) + len(r.Retained)
	for _, keys := range r.Brought {
		count += len(keys)
	}
	return count
}

// FillStage is how far a restore has come with one queue. Within a stage, the queue's own receipts say more.
type FillStage uint8

// The stages.
const (
	Filling FillStage = iota
	// HasBacklog says that only the messages which were about to leave the queue may be missing.
	HasBacklog
	Filled
	// PassedOver is Filled, but for messages that could not be read. Before version.Seventh an EndRestore makes it Filled.
	PassedOver
)

// Fill is a restore's part in one queue.
type Fill struct {
	_     struct{} `cbor:",toarray"`
	VHost string
	// Saved is the queue in the backup. It is zero for one that gets no messages, and is only kept from expiring.
	Saved ident.Group
	// StaleTerm is the greatest term of the receipts that are from an earlier restore of the same messages.
	StaleTerm uint64
	Stage     FillStage
	// Expired says that the queue has since ended by itself, and Again that the fill began under RestoreRun.Again.
	Holds, Expired, Again bool
}

// BeginRestore opens a record, or finds the open one of the same scope. It takes over the open ones of that backup which
// lie within the scope. Its answer has the Number as the Ticket.
type BeginRestore struct {
	RestoreScope
	Again   bool
	Defines []uint64
}

// NoteFills enters some fills in an open record, and holds their queues. It takes each from any other record of the same messages.
type NoteFills struct {
	Number uint64
	Fills  map[ident.Group]Fill
	// HasDefined says that the import of the definitions has ended.
	HasDefined bool
	// AwaitsRoutes begins a RerouteWait, since the backup was made during one.
	AwaitsRoutes bool
	// MayLackRoutes raises Cluster.RestoredUpTo, since the backup may lack routes that its queues need.
	MayLackRoutes bool
	// Releases lets these queues go on, but for those that could expire before the restore ends and their clients are back.
	Releases bool
}

// EndRestore releases some of a restore's queues, and closes its record after the last. Repeat it until it changes nothing.
type EndRestore struct {
	Number  uint64
	GivesUp bool
	By      string
}

// CheckRestores refuses the commands of this file while the cluster has nodes that could not apply them.
func CheckRestores(active version.Number) *Error {
	if active >= version.Fourth {
		return nil
	}
	return Errorf(Precondition, "a restore needs cluster version %d. Finalize the upgrade first, with `drover upgrade finalize`", version.Fourth)
}

// restores is the part of the counters that has the runs.
type restores struct {
	// Restores are in the order of their numbers, which RestoreCount issues. Both need version.Fourth.
	Restores     []*RestoreRun `cbor:",omitempty"`
	RestoreCount uint64        `cbor:",omitempty"`
}

// OpenRestores returns the scope of each restore that has not ended.
func (rs *restores) OpenRestores() (scopes []string) {
	for _, r := range rs.Restores {
		if r.Open {
			scopes = append(scopes, r.String())
		}
	}
	return scopes
}

func cloneRestores(runs []*RestoreRun) (cloned []*RestoreRun) {
	for _, r := range runs {
		c := *r
		c.releasing = nil
		c.Fills, c.Retained, c.Brought = maps.Clone(r.Fills), maps.Clone(r.Retained), maps.Clone(r.Brought)
		for vhost, keys := range r.Brought {
			c.Brought[vhost] = maps.Clone(keys)
		}
		cloned = append(cloned, &c)
	}
	return cloned
}

func (rs *restores) findRestore(is func(*RestoreRun) bool) *RestoreRun {
	if i := slices.IndexFunc(rs.Restores, is); i >= 0 {
		return rs.Restores[i]
	}
	return nil
}

// Obstructs returns the refusal of another restore, if that would mix its messages with those of an unfinished one.
func (r *RestoreRun) Obstructs(o RestoreScope) *Error {
	if !r.rivals(o) || len(r.held()) == 0 {
		return nil
	}
	return Errorf(Precondition, "the restore of %v has not finished. %s", r.RestoreScope, RestoreAdvice)
}

func (r *RestoreRun) rivals(o RestoreScope) bool {
	return r.Open && !r.Agrees(o) && (r.covers(o.VHost, o.target()) || o.covers(r.VHost, r.target()))
}

// held returns, in order, the queues that it holds.
func (r *RestoreRun) held() (groups []ident.Group) {
	for g, f := range r.Fills {
		if f.Holds {
			groups = append(groups, g)
		}
	}
	slices.Sort(groups)
	return groups
}

func (r *RestoreRun) put(g ident.Group, f Fill) {
	if r.Fills == nil {
		r.Fills = map[ident.Group]Fill{}
	}
	r.Fills[g], r.releasing = f, nil
}

// nextHeld returns the first of the queues that it holds, up to so many. They are asked for again unless they are released.
func (r *RestoreRun) nextHeld(most int) (groups []ident.Group) {
	if r.releasing == nil {
		r.releasing = r.held()
	}
	for len(r.releasing) > 0 && !r.Fills[r.releasing[0]].Holds {
		r.releasing = r.releasing[1:]
	}
	for i := 0; i < len(r.releasing) && len(groups) < most; i++ {
		if r.Fills[r.releasing[i]].Holds {
			groups = append(groups, r.releasing[i])
		}
	}
	return groups
}

func (c BeginRestore) apply(s *State) (Result, *Error) {
	if c.Backup == "" || len(c.Backup)+len(c.VHost)+len(c.Queue)+len(c.Into) > scopeBytesMax {
		return Result{}, Errorf(Invalid, "a restore needs a backup, and names of at most %d bytes in all", scopeBytesMax)
	}
	for _, r := range s.Restores {
		if err := r.Obstructs(c.RestoreScope); err != nil {
			return Result{}, err
		}
	}
	run := s.findRestore(func(r *RestoreRun) bool { return r.Open && r.RestoreScope == c.RestoreScope })
	if run == nil {
		s.RestoreCount++
		run = &RestoreRun{RestoreScope: c.RestoreScope, Number: s.RestoreCount, Open: true}
		s.Restores = append(s.Restores, run)
	}
	defines := slices.Concat(run.Defines, c.Defines)
	for _, r := range s.Restores {
		switch {
		case r == run || !r.Open || !c.covers(r.VHost, r.target()):
		case r.Agrees(c.RestoreScope):
			for g, f := range r.Fills {
				run.put(g, f)
			}
			defines, r.Fills = append(defines, r.Defines...), nil
			fallthrough
		default:
			r.Open, r.GivenUp = false, true
		}
	}
	if c.Again && !run.Again {
		run.Retained = nil
	}
	slices.Sort(defines)
	run.Again, run.GivenUp, run.Defines = run.Again || c.Again, false, slices.Compact(defines)
	return Result{Changed: true, Ticket: run.Number}, nil
}

// openRestore returns nil for a restore that another command has finished.
func (rs *restores) openRestore(number uint64, givesUp bool) (*RestoreRun, *Error) {
	switch run := rs.findRestore(func(r *RestoreRun) bool { return r.Number == number }); {
	case (run == nil || run.GivenUp) && !givesUp:
		return nil, Errorf(Precondition, "the restore no longer holds its queues: an operator has released them, or another restore has taken them over")
	case run != nil && run.Open:
		return run, nil
	}
	return nil, nil
}

func (c NoteFills) apply(s *State) (Result, *Error) {
	run, err := s.openRestore(c.Number, false)
	if run == nil {
		return Result{}, err
	}
	if c.AwaitsRoutes {
		s.RoutesDueMillis, s.changes.Cluster = s.now.Add(RerouteWait).UnixMilli(), true
	}
	if c.MayLackRoutes {
		s.RestoredUpTo, s.changes.Cluster = s.Groups.NextGroup-1, true
	}
	alike := without(s.Restores, func(r *RestoreRun) bool { return !r.Agrees(run.RestoreScope) })
	for _, r := range alike {
		if c.HasDefined && run.covers(r.VHost, r.target()) {
			r.Defines = nil
		}
	}
	for _, g := range sortedKeys(c.Fills) {
		if q := s.Queues.Record(g); q != nil && g != ident.MetaGroup && run.covers(q.VHost, q.Name) {
			for _, r := range alike {
				delete(r.Fills, g)
			}
			s.enterFill(run, q, c.Fills[g], !c.Releases || q.Settings.Expires > 0)
		}
	}
	return Result{Changed: true}, nil
}

func (s *State) enterFill(run *RestoreRun, q *Queue, f Fill, holds bool) {
	f.VHost, f.Holds = q.VHost, holds
	run.put(q.Group, f)
	s.setStill(q, queue.Still(holds))
}

func (s *State) setStill(old *Queue, still queue.Still) {
	if old != nil && old.Settings.Still != still {
		q := *old
		q.Settings.Still = still
		s.putQueue(q)
	}
}

func (c EndRestore) apply(s *State) (Result, *Error) {
	run, err := s.openRestore(c.Number, c.GivesUp)
	if run == nil {
		return Result{}, err
	}
	if c.GivesUp && !run.GivenUp {
		s.Audit.note(c.By, fmt.Sprintf("backup: give up the restore of %v", run.RestoreScope), nil)
	}
	held := run.nextHeld(releasesPerEntry + 1)
	for _, g := range held[:min(len(held), releasesPerEntry)] {
		f := run.Fills[g]
		f.Holds = false
		if staysLossy := f.Stage == PassedOver && s.Upgrade.Active >= version.Seventh; !c.GivesUp && !staysLossy {
			f.Stage = Filled
		}
		if run.Fills[g] = f; f.Saved == 0 {
			delete(run.Fills, g)
		}
		s.setStill(s.Queues.Record(g), false)
	}
	if run.GivenUp, run.Open = c.GivesUp, len(held) > releasesPerEntry; !run.Open {
		run.releasing = nil
		s.forgetOldRestores(run)
	}
	return Result{Changed: true}, nil
}

// forgetOldRestores follows the end of one. Those that have nothing to say go first, so that repeats push out no other.
func (rs *restores) forgetOldRestores(latest *RestoreRun) {
	ended, fills := 1, len(latest.Fills)+len(latest.Retained)
	slices.Reverse(rs.Restores)
	rs.Restores = slices.DeleteFunc(rs.Restores, func(r *RestoreRun) bool {
		if r.Open || r == latest {
			return false
		}
		items := r.items()
		if items == 0 || ended >= endedRestoresMax || fills >= endedFillsMax {
			return true
		}
		ended, fills = ended+1, fills+items
		return false
	})
	slices.Reverse(rs.Restores)
}

// restorerOf returns the open restore for which an import makes a queue, or nil.
func (rs *restores) restorerOf(vhost, name string) *RestoreRun {
	for _, r := range slices.Backward(rs.Restores) {
		if r.Open && r.Into == "" && r.covers(vhost, name) {
			return r
		}
	}
	return nil
}

// recoveredName matches the names that a Readmit makes up. A queue that is restored under one is Renamed again, and so goes on keeping its messages.
var recoveredName = regexp.MustCompile(`\.recovered-\d+$`)

// IsRecovered reports whether a Readmit has made up either part of the name.
func (n Name) IsRecovered() bool {
	return recoveredName.MatchString(n.Name) || recoveredName.MatchString(n.VHost)
}

// checkArguments lets a restore declare what the first release had accepted, since an upgrade keeps such a queue too.
func (c DeclareQueue) checkArguments(active version.Number) *Error {
	err := c.Declaration().Check(active)
	if err == nil || c.restorer != nil && c.Declaration().Check(version.Second) == nil {
		return nil
	}
	return invalid(err)
}

// heldFromBirth keeps a queue that a restore has just made from expiring before its clients can come back.
func (s *State) heldFromBirth(restorer *RestoreRun, q *Queue) *Queue {
	if restorer == nil || q.Settings.Expires <= 0 {
		return q
	}
	s.enterFill(restorer, q, Fill{}, true)
	return s.Queues.Record(q.Group)
}

// endFills precedes the deletion of a queue's record.
func (rs *restores) endFills(q *Queue) {
	for _, r := range rs.Restores {
		if f, has := r.Fills[q.Group]; has {
			f.Holds, f.Expired = false, q.Settings.Expires > 0 && q.Deleters == 0 && !q.Settings.Still.IsSet()
			r.Fills[q.Group] = f
		}
	}
}

// forgetFills follows the deletion of a vhost.
func (rs *restores) forgetFills(vhost string) {
	rs.Restores = slices.DeleteFunc(rs.Restores, func(r *RestoreRun) bool {
		maps.DeleteFunc(r.Fills, func(_ ident.Group, f Fill) bool { return f.VHost == vhost })
		delete(r.Retained, vhost)
		delete(r.Brought, vhost)
		return r.VHost == vhost
	})
}
