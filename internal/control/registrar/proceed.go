package registrar

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

// Wait is what waits for one node.
type Wait = multiraft.Wait

// Survey is what the nodes that answered are waiting for.
type Survey struct {
	Waits map[ident.Node]Wait
	// Names has what an operator calls each of those nodes.
	Names map[ident.Node]string
	// Silent did not answer, and Running did.
	Silent, Running []ident.Node
	// Rivals are those for which publishers are blocked. An operator names them by their IDs.
	Rivals meta.Rivals
	// Disks has the evidence on those of Running that are in doubt.
	Disks []DiskEvidence
	// Later are the latest operators that any of Running knows, if those are later than this node's.
	Later *Operators
}

// Operators are the users with a role, in one version of the rights.
type Operators struct {
	Version uint64
	Users   []meta.User
}

// Admit reports whether a user is still an administrator among them, with the same password.
func (o *Operators) Admit(user meta.User) bool {
	return slices.ContainsFunc(o.Users, func(u meta.User) bool {
		return u.Name == user.Name && u.PasswordHash == user.PasswordHash && auth.RoleOf(u.Tags) == auth.Administrator
	})
}

// HasMajorityOf reports whether most of some nodes have answered.
func (s Survey) HasMajorityOf(nodes []ident.Node) bool {
	silent := slices.DeleteFunc(slices.Clone(nodes), func(n ident.Node) bool { return slices.Contains(s.Running, n) })
	return 2*len(silent) < max(len(nodes), 1)
}

// Waivable returns the disks that an operator gives up by naming some nodes. A name stands for each
// disk that has had it, and that is awaited or silent. A silent one counts even if nothing waits
// for it yet, since the copies that now wait for the metadata will need the waiver next.
// So does a running one that is named together with a disk that the metadata waits for: until that wait ends, nobody can tell that it is old too.
// That includes the other cells of an old machine.
// It refuses to give up the answer of a disk that is running.
func (s Survey) Waivable(known []meta.Node, names []string) (disks []ident.Node, _ error) {
	var untried []ident.Node
	for _, name := range names {
		named := s.disksCalled(name, known)
		if i := slices.IndexFunc(s.Rivals, func(r meta.Rival) bool { return r.Name == name }); i >= 0 && len(named) == 0 {
			return nil, meta.Errorf(meta.NotFound, "there is no node %q in this history: name the other's by its ID, %s", name, s.Rivals[i].ID)
		}
		if len(named) == 0 {
			return nil, meta.Errorf(meta.NotFound, "there is no node %q", name)
		}
		if slices.ContainsFunc(named, s.isDue) {
			return nil, meta.Errorf(meta.Refused, "node %q is running, so its answer will come and cannot be given up: see `drover status` for what holds it up", name)
		}
		isMeant := slices.ContainsFunc(named, s.isAwaitedOrSilent)
		for _, n := range named {
			sharesItsDisk := func(o ident.Node) bool {
				return o.IsSibling(n) && s.isAwaitedOrSilent(o) && slices.Contains(s.Running, o)
			}
			if s.isAwaitedOrSilent(n) {
				disks = append(disks, n)
			} else if (!isMeant || slices.ContainsFunc(named, sharesItsDisk)) && slices.Contains(s.Running, n) {
				untried = append(untried, n)
			}
		}
	}
	if slices.ContainsFunc(disks, func(n ident.Node) bool { return s.Waits[n].Metadata }) {
		disks = append(disks, untried...)
	}
	slices.Sort(disks)
	return slices.Compact(disks), nil
}

func (s Survey) isAwaitedOrSilent(n ident.Node) bool {
	_, awaited := s.Waits[n]
	return awaited || slices.Contains(s.Silent, n) || s.Rivals.Has(n)
}

func (s Survey) isDue(n ident.Node) bool { return s.Waits[n].Silent && slices.Contains(s.Running, n) }

func (s Survey) disksCalled(name string, known []meta.Node) (disks []ident.Node) {
	for _, n := range known {
		if n.Name == name {
			disks = append(disks, n.ID)
		}
	}
	// A node that joined after this disk was copied is known only to others, or by its ID.
	for n := range s.Waits {
		if s.Names[n] == name {
			disks = append(disks, n)
		}
	}
	if id, ok := ident.ParseNode(name); ok {
		disks = append(disks, id)
	}
	// A sole voter may wait for an address in its --join.
	if _, _, err := net.SplitHostPort(name); err == nil {
		disks = append(disks, ident.AtAddress(name))
	}
	return disks
}

// request asks a node what it waits for. With By, it then stops waiting for Waive.
type request struct {
	Waive []ident.Node
	By    string
	// Unconfirmed, if set, is the user who has asked for that. It waits until most of the metadata's voters still know that user.
	Unconfirmed *meta.User `cbor:",omitempty"`
	// OnlyDisk asks for nothing but reply.Disk.
	OnlyDisk bool `cbor:",omitempty"`
	// OperatorsAfter asks for reply.Operators too, if theirs is a later version.
	OperatorsAfter *uint64 `cbor:",omitempty"`
}

type reply struct {
	Waits map[ident.Node]Wait
	Names map[ident.Node]string
	Disk  *DiskEvidence `cbor:",omitempty"`

	Operators *Operators `cbor:",omitempty"`
}

// Survey asks every node what it waits for, and changes nothing.
func (w *Waits) Survey(done func(Survey)) {
	known := w.operators().Version
	w.survey(w.everybody(), request{OperatorsAfter: &known}, withRivals(w.openRivals(), done))
}

func (w *Waits) operators() (o Operators) {
	if c := w.feed.Cluster(); c != nil {
		o.Users, o.Version = c.KnownOperators()
	}
	return o
}

func withRivals(rivals meta.Rivals, done func(Survey)) func(Survey) {
	return func(s Survey) {
		s.Rivals = rivals
		done(s)
	}
}

// What the audit list says of a waiver.
const (
	waiverAction   = "accept the risk of loss and proceed without"
	deferredAction = "if still an administrator, " + waiverAction
)

// ProceedWithout has every node that answers stop waiting for the given disks. It gives
// done what they were waiting for. by names the operator, who has accepted the risk.
func (w *Waits) ProceedWithout(disks []ident.Node, by string, done func(Survey)) {
	rivals := w.openRivals()
	w.record(meta.Note{By: by, Action: waiverAction}, disks, rivals) // That comes first.
	w.store.Sync(func() { w.survey(w.everybody(), request{Waive: disks, By: by}, withRivals(rivals, done)) })
}

// ProceedOnceConfirmed is ProceedWithout for a user whom most of the metadata's voters cannot confirm, since they are silent. Each node that
// answers keeps the waiver until they do. That delays nothing, since no queue goes on before the metadata does.
func (w *Waits) ProceedOnceConfirmed(disks []ident.Node, by string, user meta.User, done func(Survey)) {
	rivals := w.openRivals()
	w.record(meta.Note{By: by, Action: deferredAction}, disks, nil) // The others may carry it out although this node restarts.
	if slices.ContainsFunc(disks, rivals.Has) {
		w.whenConfirmed(user, func() { w.record(meta.Note{By: by, Action: waiverAction}, disks, rivals) })
	}
	w.store.Sync(func() {
		w.survey(w.everybody(), request{Waive: disks, By: by, Unconfirmed: &user}, withRivals(rivals, done))
	})
}

// whenConfirmed calls then once most of the voters have answered, unless any of them knows that the user is no administrator any more.
func (w *Waits) whenConfirmed(user meta.User, then func()) {
	known, voters := w.operators(), cmp.Or(w.feed.Cluster(), new(meta.Cluster)).Voters
	w.survey(voters, request{OperatorsAfter: &known.Version}, func(s Survey) {
		switch {
		case !s.HasMajorityOf(voters):
			w.loop.After(0, func() { w.whenConfirmed(user, then) })
		case cmp.Or(s.Later, &known).Admit(user):
			then()
		default:
			w.log.Warn("dropped a proceed-without whose user has since been deleted, demoted or given another password", "user", user.Name)
		}
	})
}

// record keeps a waiver's note on this disk, until the metadata has a leader. The note dismisses those of the rivals that it names.
func (w *Waits) record(note meta.Note, disks []ident.Node, rivals meta.Rivals) {
	for _, n := range disks {
		note.Nodes = append(note.Nodes, w.nameOf(n))
		if rivals.Has(n) {
			note.Dismiss = append(note.Dismiss, n)
		}
	}
	slices.Sort(note.Nodes)
	note.Nodes = slices.Compact(note.Nodes)
	w.notes = append(w.notes, note)
	w.store.Put(notesKey, meta.Encode(w.notes))
}

func (w *Waits) submitNotes() {
	if len(w.notes) == 0 || w.noting || !w.feed.Connected() {
		return
	}
	w.noting = true
	w.feed.Do(w.notes[0], func(_ meta.Result, err error) {
		w.noting = false
		if err == nil {
			w.notes = w.notes[1:]
			w.store.Put(notesKey, meta.Encode(w.notes))
		}
	})
}

// everybody includes a disk that has lost its name but is running, since its copies still count.
func (w *Waits) everybody() (nodes []ident.Node) {
	for _, n := range w.records() {
		if !n.Hidden() || n.Superseded && !n.Down {
			nodes = append(nodes, n.ID)
		}
	}
	if self := w.mesh.Self(); !slices.Contains(nodes, self) {
		nodes = append(nodes, self) // Its disk has no news of the cluster, or none since it joined.
	}
	return nodes
}

// survey asks a silent node a second time, since a question is lost on one that is just starting.
func (w *Waits) survey(nodes []ident.Node, req request, done func(Survey)) {
	s := Survey{Waits: map[ident.Node]Wait{}, Names: map[ident.Node]string{}, Silent: slices.Clone(nodes)}
	var timer *loop.Timer
	isOver := false
	finish := func() {
		isOver = true
		timer.Stop()
		done(s)
	}
	ask := func() {
		for _, n := range slices.Compact(slices.Sorted(slices.Values(s.Silent))) {
			w.desk.Ask(n, req, surveyPatience, func(r reply, answered bool) {
				if isOver || !answered || !slices.Contains(s.Silent, n) {
					return
				}
				if w.collect(&s, n, r); len(s.Silent) == 0 {
					finish()
				}
			})
		}
	}
	timer = w.loop.After(surveyPatience/2, func() {
		ask()
		timer = w.loop.After(surveyPatience/2, finish)
	})
	ask()
}

func (w *Waits) answer(req request, send func(reply)) {
	disk := w.ownEvidence()
	if req.OnlyDisk {
		send(reply{Disk: disk})
		return
	}
	waits := w.evidence.Waits()
	if req.Unconfirmed != nil {
		w.whenConfirmed(*req.Unconfirmed, func() { w.waive(req, w.evidence.Waits()) })
	} else {
		w.waive(req, waits)
	}
	r := reply{Waits: waits, Names: w.names(waits), Disk: disk}
	if req.OperatorsAfter != nil {
		if own := w.operators(); own.Version > *req.OperatorsAfter {
			r.Operators = &own
		}
	}
	send(r)
}

func (w *Waits) waive(req request, waits map[ident.Node]Wait) {
	for _, n := range req.Waive {
		w.log.Warn(fmt.Sprintf("no longer waiting for %s; confirmed writes that only it has may be lost", w.nameOf(n)),
			"by", req.By, "queues", waits[n].Queues, "metadata", waits[n].Metadata)
		w.evidence.Waive(n)
	}
}

func (w *Waits) collect(s *Survey, from ident.Node, r reply) {
	s.Silent = slices.DeleteFunc(s.Silent, func(n ident.Node) bool { return n == from })
	s.Running = append(s.Running, from)
	if r.Disk != nil {
		s.Disks = append(s.Disks, *r.Disk)
	}
	if r.Operators != nil && (s.Later == nil || r.Operators.Version > s.Later.Version) {
		s.Later = r.Operators
	}
	for n, wait := range r.Waits {
		if s.Names[n] = r.Names[n]; w.recordOf(n) != nil {
			s.Names[n] = w.nameOf(n)
		}
		s.Waits[n] = s.Waits[n].Plus(wait)
	}
}
