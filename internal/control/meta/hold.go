package meta

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/version"
)

// An import takes many commands, and may stop after any of them. So it first puts a hold on each vhost that it changes.
// Only one file holds a vhost at a time. docs/internals/imports.md says why the phases come in this order.
//
// Invariant: a vhost's policies are all the old ones or all the new ones. Each queue that existed has its old settings,
// its final ones, or a mixture that drops nothing which both of those keep, and has no limit looser than both.

// HoldPhase is how far an import into a vhost has come. In every phase but Unheld, a dead letter without a route waits.
type HoldPhase uint8

// The phases. The importer ends Building. The controller ends the others, once the vhost's queues and the holders of leases have confirmed the change.
const (
	Unheld HoldPhase = iota
	// Building stages the file's policies. They govern only the queues that the import makes.
	// All other queues and exchanges keep their settings, the exchanges that it makes refuse publishers, and its bindings route nothing.
	Building
	// Loosening has the new policies. Each queue takes the looser of its old and new limits, and keeps its route for dead letters.
	Loosening
	// Rerouting switches to the new dead-letter exchanges, and gives each exchange that has no alternate its new one.
	Rerouting
	// Opening puts the new exchanges and bindings in force. It is left out if there are none.
	Opening
	// Diverting switches from old alternate exchanges to new ones. It is left out if the file has no policies.
	Diverting
)

// importPatience is how long after its last command an import still counts as under way. No guarantee depends on it.
const importPatience = 30 * time.Second

// HoldAdvice tells an operator how to go on.
const HoldAdvice = "Repeat the import with the same file, or give it up with `drover definitions release VHOST`"

// Claim is what a file asks of one vhost.
type Claim struct {
	VHost string
	// File identifies the file's part for the vhost. Imports of the same file share a hold.
	File string
	// Interims is empty unless the file has policies for the vhost. It begins the names of the interim policies
	// that an import of those would have left under version.Second.
	Interims string
}

// Hold is the latest import into a vhost. It outlasts the import, so that a slower import of the same file can end too.
type Hold struct {
	Claim
	Phase HoldPhase
	// Since is the first ticket that is good for this hold. Step changes with the Phase.
	Since, Step uint64
	// HeardMillis is the Unix time of the import's last command.
	HeardMillis int64
	// Built says that queues, exchanges or bindings may have been made.
	Built bool
	// PausesLetters is as in Import. It counts only until Rerouting.
	PausesLetters bool `cbor:",omitempty"`
}

// Active reports whether the vhost is held.
func (h Hold) Active() bool { return h.Phase != Unheld }

// SetsPolicies reports whether the file has policies for the vhost.
func (h Hold) SetsPolicies() bool { return h.Interims != "" }

// Stalled reports whether the vhost is held by an import that has been silent for long.
func (h Hold) Stalled(now time.Time) bool {
	return h.Active() && now.Sub(time.UnixMilli(h.HeardMillis)).Abs() >= importPatience
}

// BeginImport holds all of the claimed vhosts that exist, or none. It answers with the Ticket for the import's
// later commands. That is zero if another file's import is under way, and this one should ask again.
type BeginImport struct {
	Claims []Claim
	By     string
}

// CommitImport ends Building: the staged policies replace their namesakes, except for those in Without.
type CommitImport struct {
	VHosts  []string
	Ticket  uint64
	Without []PolicyName
	// Defaults has the file's defaults for those of the VHosts that get any. A delivery limit among them may rely on a policy's dead-letter exchange.
	Defaults map[string]policy.Defaults `cbor:",omitempty"`
	By       string
}

// PolicyName identifies a policy.
type PolicyName struct {
	VHost, Name string
	Operator    bool
}

// AdvanceHold ends a phase after Building. It comes only from the controller, and is ignored unless the hold is still at Step.
type AdvanceHold struct {
	VHost string
	Step  uint64
}

// ReleaseHold ends a hold at once. It opens the new exchanges with the bindings that they have.
// Before the commit it discards the staged policies, and the staged bindings of the other exchanges.
// With a Ticket it comes from an import that was refused, and ends only those of its holds under which nothing was built.
type ReleaseHold struct {
	VHosts []string
	Ticket uint64 `cbor:",omitempty"`
	By     string
}

// holds is the part of the counters that has them.
type holds struct {
	// Holds is by vhost. HoldSteps issues their tickets and steps. Both need version.Third.
	Holds     map[string]Hold `cbor:",omitempty"`
	HoldSteps uint64          `cbor:",omitempty"`
}

// Hold returns a vhost's latest hold, or the zero Hold.
func (hs *holds) Hold(vhost string) Hold { return hs.Holds[vhost] }

// HeldVHosts returns, in order, the vhosts that are held.
func (hs *holds) HeldVHosts() []string { return hs.vhostsWhoseHold(Hold.Active) }

// PausedVHosts returns, in order, those in which every dead letter waits for the queues' looser limits.
func (hs *holds) PausedVHosts() []string {
	return hs.vhostsWhoseHold(func(h Hold) bool { return h.PausesLetters && (h.Phase == Building || h.Phase == Loosening) })
}

func (hs *holds) vhostsWhoseHold(is func(Hold) bool) (vhosts []string) {
	for name, h := range hs.Holds {
		if is(h) {
			vhosts = append(vhosts, name)
		}
	}
	slices.Sort(vhosts)
	return vhosts
}

// enter stores a hold in a new phase.
func (s *State) enter(h Hold, phase HoldPhase) {
	s.HoldSteps++
	h.Phase, h.Step = phase, s.HoldSteps
	if s.Holds == nil {
		s.Holds = map[string]Hold{}
	}
	s.Holds[h.VHost] = h
	s.changes.Holds, s.changes.Cluster = append(s.changes.Holds, h.VHost), true
}

// CheckHolds refuses the commands of this file while the cluster has nodes that could not apply them.
func CheckHolds(active version.Number) *Error {
	if active >= version.Third {
		return nil
	}
	return Errorf(Precondition, "an import of policies, queues, exchanges or bindings needs cluster version %d. "+
		"Finalize the upgrade first, with `drover upgrade finalize`", version.Third)
}

func (c BeginImport) apply(s *State) (Result, *Error) {
	claims := without(c.Claims, func(claim Claim) bool { return s.VHosts.vhosts[claim.VHost] == nil })
	isBusy := false
	for _, claim := range claims {
		h := s.Holds[claim.VHost]
		isOthers := h.Active() && h.File != claim.File
		if isOthers && h.Stalled(s.now) || s.VHosts.hasOtherInterims(claim) {
			return Result{}, Errorf(Precondition, "the import of another file into vhost '%s' has not finished. %s", claim.VHost, HoldAdvice)
		}
		isBusy = isBusy || isOthers
	}
	if isBusy {
		return Result{}, nil
	}
	s.HoldSteps++
	ticket := s.HoldSteps
	for _, claim := range claims {
		h, exists := s.Holds[claim.VHost]
		if !exists || h.File != claim.File {
			h = Hold{Claim: claim, Since: ticket}
		}
		h.HeardMillis = s.now.UnixMilli()
		if h.Active() {
			s.Holds[claim.VHost] = h
		} else {
			h.Built, h.PausesLetters = false, false
			s.enter(h, Building)
		}
	}
	hasClosed := func(claim Claim) bool { return s.VHosts.vhosts[claim.VHost].closed > 0 }
	return Result{Changed: true, Ticket: ticket, MeetsAbandoned: slices.ContainsFunc(claims, hasClosed)}, nil
}

// checkTicket refuses a command for a vhost whose hold has been released since the ticket was given. It notes a sign of life otherwise.
func (s *State) checkTicket(ticket uint64, vhosts []string) *Error {
	for _, vhost := range vhosts {
		if h, exists := s.Holds[vhost]; s.VHosts.vhosts[vhost] != nil && (!exists || h.Since > ticket) {
			return Errorf(Precondition, "the import no longer holds vhost '%s': an operator has released it, or another import has begun", vhost)
		}
	}
	began := map[uint64]bool{}
	for _, vhost := range vhosts {
		began[s.Holds[vhost].Since] = true
	}
	for vhost, h := range s.Holds {
		if began[h.Since] {
			h.HeardMillis = s.now.UnixMilli()
			s.Holds[vhost] = h
		}
	}
	return nil
}

// reopen goes back to Building, for the repeat of an import that had got further and yet finds something to change.
func (s *State) reopen(vhost string) {
	if h := s.Holds[vhost]; h.Phase != Building {
		s.enter(h, Building)
	}
}

func (c CommitImport) apply(s *State) (Result, *Error) {
	if err := s.checkTicket(c.Ticket, c.VHosts); err != nil {
		return Result{}, err
	}
	isLeftOut := map[PolicyName]bool{}
	for _, p := range c.Without {
		isLeftOut[p] = true
	}
	for _, vhost := range c.VHosts {
		if label := s.labels.LabelOf(vhost); s.VHosts.vhosts[vhost] != nil && !c.Defaults[vhost].Or(label.Defaults).Equal(label.Defaults) {
			s.reopen(vhost)
			label.Defaults = c.Defaults[vhost]
			_, _ = LabelVHost{label, c.By}.apply(s) // The importer sends only valid ones here.
		}
		h := s.Holds[vhost]
		if h.Phase != Building {
			continue
		}
		v := s.VHosts.vhosts[vhost]
		for p := range s.VHosts.unstage(v).All {
			if !isLeftOut[PolicyName{vhost, p.Name, p.Operator}] {
				s.setPolicy(v, vhost, p, c.By)
			}
		}
		if h.SetsPolicies() {
			s.deleteInterims(vhost, h.Interims, c.By)
		}
		s.enter(h, Loosening)
	}
	return Result{Changed: true}, nil
}

func (c AdvanceHold) apply(s *State) (Result, *Error) {
	switch h := s.Holds[c.VHost]; {
	case h.Step != c.Step:
		return Result{}, nil
	case h.Phase == Loosening:
		s.enter(h, Rerouting)
	case h.Phase == Rerouting && s.VHosts.openRoutes(s.VHosts.vhosts[c.VHost]):
		s.enter(h, Opening)
	case (h.Phase == Rerouting || h.Phase == Opening) && h.SetsPolicies():
		s.enter(h, Diverting)
	case h.Phase >= Rerouting:
		s.enter(h, Unheld)
	}
	return Result{Changed: true}, nil
}

// openRoutes puts the import's exchanges and bindings in force, and reports whether it had any.
func (t *VHostTable) openRoutes(v *vhost) bool {
	before := t.Routes
	t.openExchanges(v, func(x *exchange) bool { return x.Held })
	t.endStages(v, func(*exchange) bool { return true })
	return t.Routes != before
}

func (c ReleaseHold) apply(s *State) (r Result, _ *Error) {
	for _, vhost := range c.VHosts {
		v, h := s.VHosts.vhosts[vhost], s.Holds[vhost]
		isUnused := h.Phase == Building && h.Since <= c.Ticket && !h.Built
		if v == nil || c.Ticket != 0 && !isUnused || !s.ImportIsUnfinished(vhost) {
			continue
		}
		if c.Ticket == 0 {
			s.Audit.note(c.By, fmt.Sprintf("release vhost %q from an import that had not finished", vhost), nil)
			s.deleteInterims(vhost, InterimPrefix, c.By)
			s.VHosts.endStages(v, func(x *exchange) bool { return h.Phase != Building || x.Closed() })
			r.Opened = append(r.Opened, s.VHosts.openExchanges(v, func(*exchange) bool { return true })...)
		}
		s.VHosts.unstage(v)
		h.VHost = vhost
		s.enter(h, Unheld)
		delete(s.Holds, vhost)
		r.Changed = true
	}
	return r, nil
}

// ImportIsUnfinished reports whether a vhost is held, or has what an import under version.Second has left.
func (s *State) ImportIsUnfinished(vhost string) bool {
	v := s.VHosts.vhosts[vhost]
	return v != nil && (s.Holds[vhost].Active() || v.closed > 0 || len(s.VHosts.interims(vhost)) > 0)
}

// Closed reports whether an import keeps publishers from the exchange.
func (e *Exchange) Closed() bool { return e.Unfinished || e.Held }

func (v *vhost) countIfClosed(x *exchange, change int) {
	if x.Closed() {
		v.closed += change
	}
}

// mark sets what an import has yet to do for an exchange.
func (t *VHostTable) mark(x *exchange, unfinished, held bool) {
	v := t.vhosts[x.VHost]
	v.countIfClosed(x, -1)
	x.Unfinished, x.Held = unfinished, held
	v.countIfClosed(x, +1)
	t.rerouted(x, nil, false)
}

// openedMax bounds Result.Opened.
const openedMax = 100

// openExchanges opens the chosen exchanges. It returns the names of the first of those that lack bindings.
func (t *VHostTable) openExchanges(v *vhost, isChosen func(*exchange) bool) (unfinished []string) {
	if v.closed == 0 {
		return nil
	}
	chosen := maps.Clone(v.exchanges)
	maps.DeleteFunc(chosen, func(_ string, x *exchange) bool { return !x.Closed() || !isChosen(x) })
	for _, name := range sortedKeys(chosen) {
		if chosen[name].Unfinished && len(unfinished) < openedMax {
			unfinished = append(unfinished, name)
		}
		t.mark(chosen[name], false, false)
	}
	return unfinished
}

// follow is takeUp within what a phase allows. It also reports whether the queue was short of its final settings.
func (q *Queue) follow(r policy.Resolved, phase HoldPhase) (changed, differed bool) {
	final := *q
	switch differs := final.takeUp(r); {
	case !differs || phase == Building:
		return false, differs
	case phase == Loosening:
		r.Settings = q.Settings.LoosenedTo(final.Settings)
	case phase >= Rerouting:
		r.Settings = final.Settings.LoosenedTo(q.Settings)
	}
	return q.takeUp(r), true
}

// follow is Queue.follow for an exchange. Nothing depends on one that is still Held.
func (e *Exchange) follow(policies *policy.Set, m policy.Match, phase HoldPhase) (changed, differed bool) {
	final := *e
	differs := final.takeUp(policies, m)
	if phase == Unheld || e.Held || final.HasAlternate && (phase == Diverting || phase >= Rerouting && !e.HasAlternate) {
		*e = final
		return differs, differs
	}
	return false, differs
}
