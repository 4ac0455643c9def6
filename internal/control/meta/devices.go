package meta

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/mqtt"
)

// The metadata knows which connection holds each MQTT client ID, and keeps its will. A will goes through these states:
//
//	armed     its connection holds the client ID
//	due       that has ended; one run of a node is its sender, at first the connection's own
//	claimed   its sender has it, and it has been retained if it asked for that
//
// Only the metadata changes a will's sender, and only while it has that sender as down. It hands no will to a run that is down.
// Once it has been claimed, it stays until it has been sent, since its client's later publishes wait for that. Package device drives this, and journal/mqtt.md has the alternatives.

// Run is one run of a node.
type Run struct {
	_    struct{} `cbor:",toarray"`
	Node ident.Node
	Boot ident.Boot
}

// Run returns the run that has the connection.
func (o Owner) Run() Run { return Run{Node: o.Node, Boot: o.Boot} }

func (r Run) owner(connection uint64) Owner {
	return Owner{Node: r.Node, Boot: r.Boot, Connection: connection}
}

func compareRuns(a, b Run) int {
	return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Boot, b.Boot))
}

func compareOwners(a, b Owner) int {
	return cmp.Or(compareRuns(a.Run(), b.Run()), cmp.Compare(a.Connection, b.Connection))
}

// Presence is an MQTT connection. The Name of its Client is the client ID.
type Presence struct {
	Client      Name
	Will        amqp.Message `cbor:",omitempty"`
	RetainsWill bool         `cbor:",omitempty"`
	Author      Author       `cbor:",omitempty"`
	// OwnsItsID says that its user may read the queue of a session with its client ID. It needs version.Seventh.
	OwnsItsID bool `cbor:",omitempty"`
}

// Author is the user of a connection. Before version.Seventh it is zero for one without a will, and for the holder of a token.
type Author struct {
	Name   string `cbor:",omitempty"`
	Serial uint64 `cbor:",omitempty"`
}

// differsFrom is false if a is not known.
func (a Author) differsFrom(other Author) bool { return a.Name != "" && a.Name != other.Name }

// IsLocal is false for the holder of a token, whose rights the metadata does not know.
func (a Author) IsLocal() bool {
	return a.Name != "" && (a.Serial != 0 || !strings.HasPrefix(a.Name, auth.TokenUserPrefix))
}

// AttachDevice gives a client ID to a connection, and so ends the one that had it. Its Result has the record of the queue
// SessionQueue, if there is one, and an Attachment. Like all commands for devices it needs version.Sixth.
type AttachDevice struct {
	Owner Owner
	Presence
	SessionQueue string
	// Discards dooms that queue, so that no later connection resumes it even if this one fails to delete it.
	Discards bool `cbor:",omitempty"`
	// OnlyReplaces has it do nothing unless some connection holds the client ID.
	OnlyReplaces bool `cbor:",omitempty"`

	// The rest needs version.Seventh, and goes with Yields.

	// Yields has it change nothing, and answer with the Holder, unless that is Displaces or its run is out of reach.
	Yields    bool  `cbor:",omitempty"`
	Displaces Owner `cbor:",omitzero"`
	// MayNotUseSession refuses it if there is such a queue. It is also refused if the holder is another user's, and only that one OwnsItsID.
	MayNotUseSession bool `cbor:",omitempty"`
}

// Attachment is what a new connection finds.
type Attachment struct {
	// Earlier are the connections with its client ID that may still be open, or whose wills have yet to be sent.
	Earlier       []Predecessor  `cbor:"1,keyasint,omitempty"`
	Subscriptions []Subscription `cbor:"2,keyasint,omitempty"`
	// IsDiscarded says that the session's queue must be deleted.
	IsDiscarded bool `cbor:"3,keyasint,omitempty"`
	// Holder is set, and nothing else, if the command has yielded to that connection.
	Holder *Owner `cbor:"4,keyasint,omitempty"`
	// Receipts are those of the last connection's Bequest. The leader adds them to its answer.
	Receipts []Receipt `cbor:"5,keyasint,omitempty"`
}

// Predecessor is an earlier connection, and the run that has to finish it.
type Predecessor struct {
	_      struct{} `cbor:",toarray"`
	Owner  Owner
	Sender Run
	// WillKey is the routing key of its will, or empty if it has none.
	WillKey string
}

// Subscription is a binding of a session's queue.
type Subscription struct {
	_   struct{} `cbor:",toarray"`
	Key string
	QoS byte
}

// DetachDevice forgets a connection and its will. If that has been claimed and not sent, it stays, and the answer has an OwedWill.
type DetachDevice struct {
	Owner       Owner
	HasSentWill bool `cbor:",omitempty"`
}

// DisarmWill drops the will of a connection whose client has sent DISCONNECT. The connection keeps its client ID.
type DisarmWill struct{ Owner Owner }

// ClaimWill ends a connection, and answers with its will if Sender is to send that now.
// Otherwise the answer has an OwedWill, unless no will is left. One that its author may no longer publish is dropped.
type ClaimWill struct {
	Owner  Owner
	Sender Run
	// Verdict is set by the metadata's leader.
	Verdict *Verdict `cbor:",omitempty"`
}

// ClaimedWill is a will that has been handed to a sender.
type ClaimedWill struct {
	Presence
	// MayRepeat says that another run has had it. IsRefused says that it has been dropped, and must not be sent.
	MayRepeat, IsRefused bool
}

// OwedWill says which run has to send a will. IsUnretained says that it could still replace a retained message.
type OwedWill struct {
	Sender       Run
	IsUnretained bool
}

// AdoptDevices ends some connections of a run that is still out of reach, and makes Sender the sender of some of its wills.
type AdoptDevices struct{ Of, Sender Run }

const (
	// SubscriptionsMax bounds those of one session.
	SubscriptionsMax = 1000
	// adoptedMax bounds the work of one AdoptDevices.
	adoptedMax = 1024
	// smallWillBytes are taken even by a full catalog, which must not lock a fleet out. Each node bounds its connections, and the wills that it has waiting.
	smallWillBytes = 1 << 10
	// presenceBytes is the memory of a Presence beside its names and its will.
	presenceBytes = 160
)

// deviceTable is the part of the State that has MQTT's connections.
type deviceTable struct {
	runs    map[Run]*deviceRun
	holders map[Name]Owner
	due     map[Owner]dueWill
	dueBy   map[Name][]Owner // in order
	// sentBy has the same by their senders. No set is empty.
	sentBy map[Run]map[Owner]bool
	// discarded has the queues of persistent sessions that a clean one has replaced, until they are deleted.
	discarded map[ident.Group]bool
	// rolls is the last deviceRun.roll.
	rolls uint64
}

// deviceRun has the connections of one run that hold their client IDs. It has at least one.
type deviceRun struct {
	presences flat.Set[uint64]
	// roll changes whenever another run ends one of them.
	roll uint64
}

type dueWill struct {
	Presence
	Owner  Owner
	Sender Run
	// IsClaimed says that Sender has been handed it, and MayRepeat that an earlier sender had.
	IsClaimed, MayRepeat bool
}

func (w *dueWill) passTo(sender Run) {
	if w.Sender != sender {
		w.Sender, w.IsClaimed, w.MayRepeat = sender, false, w.MayRepeat || w.IsClaimed
	}
}

func newDeviceTable() deviceTable {
	return deviceTable{runs: map[Run]*deviceRun{}, holders: map[Name]Owner{}, due: map[Owner]dueWill{}, dueBy: map[Name][]Owner{}, sentBy: map[Run]map[Owner]bool{}, discarded: map[ident.Group]bool{}}
}

const (
	retainsWillFlag = 1 << iota
	ownsItsIDFlag
)

func (p *Presence) encode() []byte {
	var flags byte
	if p.RetainsWill {
		flags |= retainsWillFlag
	}
	if p.OwnsItsID {
		flags |= ownsItsIDFlag
	}
	b := append(wire.Bytes(wire.Bytes(nil, p.Client.VHost), p.Client.Name), flags)
	return append(wire.Uint(wire.Bytes(b, p.Author.Name), p.Author.Serial), p.Will...)
}

func decodePresence(b []byte) (p Presence) {
	r := wire.NewReader(b)
	p.Client = Name{string(r.Bytes()), string(r.Bytes())}
	flags := r.Byte()
	p.RetainsWill, p.OwnsItsID = flags&retainsWillFlag != 0, flags&ownsItsIDFlag != 0
	p.Author = Author{string(r.Bytes()), r.Uint()}
	if r.Len() > 0 {
		p.Will = slices.Clone(r.Take(r.Len()))
	}
	return p
}

func (p *Presence) weight() weight {
	bytes := int64(len(p.Client.VHost) + len(p.Client.Name) + len(p.Author.Name) + len(p.Will))
	return weight{recordBytes: presenceBytes + bytes, encodedBytes: encodedItemBytes + bytes}
}

func (t *deviceTable) hold(o Owner, p Presence) {
	run := t.runs[o.Run()]
	if run == nil {
		t.rolls++
		run = &deviceRun{roll: t.rolls}
		t.runs[o.Run()] = run
	}
	run.presences.Put(o.Connection, struct{}{}, p.encode())
	t.holders[p.Client] = o
}

func (t *deviceTable) holds(o Owner) bool {
	run := t.runs[o.Run()]
	return run != nil && run.presences.Has(o.Connection)
}

// presenceOf is for a connection that holds its client ID.
func (t *deviceTable) presenceOf(o Owner) Presence {
	item, _ := t.runs[o.Run()].presences.Get(o.Connection)
	return decodePresence(item.Bytes)
}

// AsHolder returns a command that changes a session only while the connection o holds its client ID.
func AsHolder(cmd Command, o Owner) Command {
	switch c := cmd.(type) {
	case DeclareQueue:
		c.Holder = o
		return c
	case Bind:
		c.Holder = o
		return c
	case Unbind:
		c.Holder = o
		return c
	}
	return cmd
}

// checkHolder refuses the command of a connection that has been taken over. It would undo what its successor has done.
func (t *deviceTable) checkHolder(cmd Command) *Error {
	var o Owner
	switch c := cmd.(type) {
	case DeclareQueue:
		o = c.Holder
	case Bind:
		o = c.Holder
	case Unbind:
		o = c.Holder
	case PutRetained:
		o = c.Holder
	}
	if o != (Owner{}) && !t.holds(o) {
		return Errorf(Unexpected, "another connection has its client ID, or its node was given up for dead")
	}
	return nil
}

// release takes a connection's client ID from it, if it holds that. isUnaware says that its run may not know.
func (t *deviceTable) release(o Owner, isUnaware bool) (_ Presence, wasHolder bool) {
	if !t.holds(o) {
		return Presence{}, false
	}
	run, p := t.runs[o.Run()], t.presenceOf(o)
	run.presences.Delete(o.Connection)
	delete(t.holders, p.Client)
	if run.presences.Len() == 0 {
		delete(t.runs, o.Run())
	} else if isUnaware {
		t.rolls++
		run.roll = t.rolls
	}
	return p, true
}

func (t *deviceTable) addDue(w dueWill) {
	owners := t.dueBy[w.Client]
	i, _ := slices.BinarySearchFunc(owners, w.Owner, compareOwners)
	t.dueBy[w.Client] = slices.Insert(owners, i, w.Owner)
	t.putDue(w)
}

// putDue stores a will that is due, or replaces it.
func (t *deviceTable) putDue(w dueWill) {
	t.dropDue(w.Owner)
	if t.sentBy[w.Sender] == nil {
		t.sentBy[w.Sender] = map[Owner]bool{}
	}
	t.due[w.Owner], t.sentBy[w.Sender][w.Owner] = w, true
}

func (t *deviceTable) dropDue(o Owner) {
	sender := t.due[o].Sender
	delete(t.due, o)
	if delete(t.sentBy[sender], o); len(t.sentBy[sender]) == 0 {
		delete(t.sentBy, sender)
	}
}

func (t *deviceTable) removeDue(o Owner) (_ Presence, wasDue bool) {
	w, isDue := t.due[o]
	if !isDue {
		return Presence{}, false
	}
	t.dropDue(o)
	t.dueBy[w.Client] = slices.DeleteFunc(t.dueBy[w.Client], func(other Owner) bool { return other == o })
	if len(t.dueBy[w.Client]) == 0 {
		delete(t.dueBy, w.Client)
	}
	return w.Presence, true
}

// dueFrom returns, in order, the connections whose wills a run has to send.
func (t *deviceTable) dueFrom(sender Run) []Owner {
	return slices.SortedFunc(maps.Keys(t.sentBy[sender]), compareOwners)
}

// forgetVHost leaves the weights to the vhost's deletion. Its connections are closed for want of a permission.
func (t *deviceTable) forgetVHost(vhost string) {
	for client, o := range t.holders {
		if client.VHost == vhost {
			t.release(o, false)
		}
	}
	for o, w := range t.due {
		if w.Client.VHost == vhost {
			t.removeDue(o)
		}
	}
}

// endDevice makes the will of a connection due, if that holds its client ID.
func endDevice(s *State, o Owner, sender Run, isUnaware bool) {
	switch p, wasHolder := s.devices.release(o, isUnaware); {
	case !wasHolder:
	case p.Will == nil:
		s.VHosts.weigh(s.VHosts.vhosts[p.Client.VHost], p.weight(), -1)
	default:
		s.devices.addDue(dueWill{Presence: p, Owner: o, Sender: sender})
	}
}

// CheckDevices refuses MQTT under a version that has nowhere to keep its connections.
func CheckDevices(active version.Number) *Error {
	if active < version.Sixth {
		return Errorf(Precondition, "MQTT needs cluster version %d: finalize the upgrade first", version.Sixth)
	}
	return nil
}

func (c AttachDevice) apply(s *State) (Result, *Error) {
	v, err := s.VHosts.vhost(c.Client.VHost)
	if err = cmp.Or(CheckDevices(s.Upgrade.Active), err); err == nil && len(c.Will) > smallWillBytes {
		err = s.checkRoom(v, c.Client.VHost)
	}
	if err != nil {
		return Result{}, err
	}
	t, found := &s.devices, new(Attachment)
	q := s.Queues.Lookup(Name{c.Client.VHost, c.SessionQueue})
	hasSession := q != nil && !q.HasEnded()
	holder, isHeld := t.holders[c.Client]
	isAnothers := isHeld && c.Yields && t.presenceOf(holder).Author.differsFrom(c.Author)
	switch {
	case hasSession && c.MayNotUseSession:
		return Result{}, Errorf(Refused, "access to queue '%s' in vhost '%s' refused for user '%s'", c.SessionQueue, c.Client.VHost, c.Author.Name)
	case isAnothers && t.presenceOf(holder).OwnsItsID && !c.OwnsItsID:
		return Result{}, Errorf(Refused, "another user's connection has the client ID '%s', and user '%s' may not read the queue of its session", c.Client.Name, c.Author.Name)
	case c.OnlyReplaces && (!isHeld || isAnothers):
		return Result{}, nil
	case isHeld && c.Yields && holder != c.Displaces && orphanOf(s, holder.Run()) == nil:
		return Result{Attachment: &Attachment{Holder: &holder}}, nil
	case isHeld:
		endDevice(s, holder, holder.Run(), true)
		if _, hasWill := t.due[holder]; !hasWill {
			found.Earlier = append(found.Earlier, Predecessor{Owner: holder, Sender: holder.Run()})
		}
	}
	for _, o := range t.dueBy[c.Client] {
		found.Earlier = append(found.Earlier, Predecessor{Owner: o, Sender: t.due[o].Sender, WillKey: string(t.due[o].Will.RoutingKey())})
	}
	t.hold(c.Owner, c.Presence)
	s.VHosts.weigh(v, c.weight(), +1)
	r := Result{Changed: true, Attachment: found}
	if hasSession {
		if c.Discards {
			t.discarded[q.Group] = true
		}
		if r.Queue, found.IsDiscarded = q, t.discarded[q.Group]; !found.IsDiscarded {
			found.Subscriptions = v.subscriptionsOf(c.SessionQueue)
		}
	}
	return r, nil
}

func (v *vhost) subscriptionsOf(queue string) (list []Subscription) {
	for id, serial := range v.inbound.all(destination{name: queue}) {
		if id.source == mqtt.Exchange {
			list = append(list, Subscription{Key: id.key, QoS: mqtt.QoSOfBinding(v.exchanges[id.source].bindings.Get(serial).Args)})
		}
	}
	slices.SortFunc(list, func(a, b Subscription) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.QoS, b.QoS)) })
	return list[:min(len(list), 2*SubscriptionsMax)] // A change of QoS binds before it unbinds. An operator may have bound any number.
}

func (c DetachDevice) apply(s *State) (Result, *Error) {
	if w := s.devices.due[c.Owner]; (w.IsClaimed || w.MayRepeat) && !c.HasSentWill {
		return Result{OwedWill: &OwedWill{Sender: w.Sender}}, nil
	}
	return Result{Changed: forgetDevice(s, c.Owner)}, nil
}

func forgetDevice(s *State, o Owner) (wasKnown bool) {
	p, isFound := s.devices.release(o, false)
	if !isFound {
		p, isFound = s.devices.removeDue(o)
	}
	if isFound {
		s.VHosts.weigh(s.VHosts.vhosts[p.Client.VHost], p.weight(), -1)
	}
	return isFound
}

func (c DisarmWill) apply(s *State) (Result, *Error) {
	t := &s.devices
	if !t.holds(c.Owner) {
		return DetachDevice{Owner: c.Owner}.apply(s)
	}
	armed := t.presenceOf(c.Owner)
	disarmed, v := Presence{Client: armed.Client}, s.VHosts.vhosts[armed.Client.VHost]
	if s.Upgrade.Active >= version.Seventh {
		disarmed.Author, disarmed.OwnsItsID = armed.Author, armed.OwnsItsID
	}
	s.VHosts.weigh(v, armed.weight(), -1)
	s.VHosts.weigh(v, disarmed.weight(), +1)
	t.hold(c.Owner, disarmed)
	return Result{Changed: armed.Will != nil}, nil
}

func (c ClaimWill) apply(s *State) (Result, *Error) {
	endDevice(s, c.Owner, c.Owner.Run(), c.Sender != c.Owner.Run())
	w, isDue := s.devices.due[c.Owner]
	if !isDue {
		return Result{}, nil
	}
	if isAnothers := w.Sender != c.Sender && orphanOf(s, w.Sender) == nil; isAnothers || orphanOf(s, c.Sender) != nil {
		return Result{OwedWill: &OwedWill{Sender: w.Sender, IsUnretained: w.RetainsWill}}, nil
	}
	isAllowed, err := c.allows(s, &w.Presence)
	if err != nil {
		return Result{}, err
	}
	if !isAllowed {
		return Result{Changed: forgetDevice(s, c.Owner), Will: &ClaimedWill{Presence: w.Presence, IsRefused: true}}, nil
	}
	if w.RetainsWill { // Only once, lest it replace what its client has retained since.
		retainWill(s, w.Client.VHost, w.Will)
	}
	w.passTo(c.Sender)
	claimed := &ClaimedWill{Presence: w.Presence, MayRepeat: w.MayRepeat}
	w.IsClaimed, w.RetainsWill = true, false
	s.devices.putDue(w)
	return Result{Changed: true, Will: claimed}, nil
}

func (c AdoptDevices) apply(s *State) (Result, *Error) {
	t := &s.devices
	if o := orphanOf(s, c.Of); o == nil {
		return Result{}, nil
	}
	owners := t.dueFrom(c.Of)
	if run := t.runs[c.Of]; run != nil {
		for connection := range run.presences.All() {
			if len(owners) >= adoptedMax {
				break
			}
			owners = append(owners, c.Of.owner(connection))
		}
	}
	for _, o := range owners[:min(len(owners), adoptedMax)] {
		endDevice(s, o, c.Sender, true)
		if w, isDue := t.due[o]; isDue {
			w.passTo(c.Sender)
			t.putDue(w)
		}
	}
	return Result{Changed: len(owners) > 0}, nil
}

// RollQuery asks what a run has to do for MQTT's connections. Roll is that of the last answer which it has acted on.
type RollQuery struct {
	Run          Run
	Roll         uint64
	WantsHolders bool `cbor:",omitempty"`
}

// RollCall answers a RollQuery.
type RollCall struct {
	// Holders are the run's connections that hold their client IDs, in order. They are left out if IsSame says
	// that no other run has ended any since the last answer.
	Roll    uint64   `cbor:",omitempty"`
	IsSame  bool     `cbor:",omitempty"`
	Holders []uint64 `cbor:",omitempty"`
	// Due are the connections whose wills it has to send.
	Due     []Owner  `cbor:",omitempty"`
	Orphans []Orphan `cbor:",omitempty"`
}

// Orphan is a run that is out of reach, and has connections or wills. IsOver says that it will not be back.
type Orphan struct {
	Run    Run
	IsOver bool
}

func orphanOf(s *State, r Run) *Orphan {
	n, isKnown := s.Nodes.Get(r.Node)
	if isOver := !isKnown || n.Boot > r.Boot; isOver || n.Down {
		return &Orphan{r, isOver}
	}
	return nil
}

func rollOf(s *State, r Run) uint64 {
	if run := s.devices.runs[r]; run != nil {
		return s.EraStart + run.roll // A recovery may count the same rolls again.
	}
	return 0
}

// IsSame reports whether the answer leaves out the holders. The rest of it does no harm if it is out of date.
func (q RollQuery) IsSame(s *State) bool { return !q.WantsHolders && rollOf(s, q.Run) == q.Roll }

// Answer reads the state.
func (q RollQuery) Answer(s *State) RollCall {
	t := &s.devices
	call := RollCall{Roll: rollOf(s, q.Run), IsSame: q.IsSame(s), Due: t.dueFrom(q.Run)}
	if run := t.runs[q.Run]; run != nil && !call.IsSame {
		call.Holders = run.presences.Keys()
	}
	runs := map[Run]bool{}
	for r := range t.runs {
		runs[r] = true
	}
	for r := range t.sentBy {
		runs[r] = true
	}
	for _, r := range slices.SortedFunc(maps.Keys(runs), compareRuns) {
		if o := orphanOf(s, r); o != nil && r != q.Run {
			call.Orphans = append(call.Orphans, *o)
		}
	}
	return call
}
