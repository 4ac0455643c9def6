package registrar

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

const (
	// warnAfter keeps the questions that are answered at once out of the warnings.
	warnAfter = time.Second
	// surveyPatience is how long a node that does not answer holds up a survey.
	surveyPatience = 1500 * time.Millisecond
	// notesKey holds the waivers that are yet to reach the metadata's audit list.
	notesKey = "registrar/notes"
)

// MetadataSubject is that of health.CopiesWaiting while it is the metadata that waits.
const MetadataSubject = "metadata"

// Waits deals with replicas that cannot rejoin until some other node answers. Nothing
// here needs the metadata to have a leader, since its own replicas may be among them.
type Waits struct {
	loop     loop.Loop
	mesh     *peer.Mesh
	evidence *multiraft.Evidence
	feed     Feed
	store    Store
	opts     Options
	log      *slog.Logger

	// succeeded are the disks at whose address another now answers, under the same name.
	succeeded map[ident.Node]bool
	// strangers are awaited nodes that joined after this node's last news of the cluster.
	strangers []meta.Node
	// These are zero while nothing waits.
	warning      string
	waitingSince time.Duration

	surveys     map[uint64]*survey
	askingAbout bool // whom the metadata waits for
	notes       []meta.Note
	noting      bool
}

// message is what two nodes' Waits exchange. One field is set.
type message struct {
	// Who asks whoever is at an address for its Name.
	Who    bool     `cbor:"1,keyasint,omitempty"`
	Name   string   `cbor:"2,keyasint,omitempty"`
	Survey *request `cbor:"3,keyasint,omitempty"`
	Reply  *reply   `cbor:"4,keyasint,omitempty"`
	// Unjoined, with Name, says that the sender has never heard from the cluster.
	Unjoined bool `cbor:"5,keyasint,omitempty"`
	// Stranger asks about a node that the sender has no record of. Record is the answer.
	Stranger ident.Node `cbor:"6,keyasint,omitempty"`
	Record   *meta.Node `cbor:"7,keyasint,omitempty"`
}

func newWaits(l loop.Loop, mesh *peer.Mesh, evidence *multiraft.Evidence, feed Feed, store Store, o Options) *Waits {
	w := &Waits{
		loop: l, mesh: mesh, evidence: evidence, feed: feed, store: store, opts: o, log: o.Log,
		succeeded: map[ident.Node]bool{}, surveys: map[uint64]*survey{},
	}
	if b := store.Get(notesKey); b != nil && meta.Decode(b, &w.notes) != nil {
		w.log.Warn("cannot read the record of an earlier proceed-without; only this node's log has it")
	}
	mesh.Handle(peer.Registrar, w.receive)
	mesh.Subscribe(w.peerChanged)
	feed.OnCluster(w.clusterChanged)
	loop.Every(l, reviewPeriod, w.review)
	return w
}

// clusterChanged never follows what the disk remembers, which may be an old disk's news.
func (w *Waits) clusterChanged(c *meta.Cluster) {
	for _, n := range c.Nodes {
		w.evidence.SetReplaced(n.ID, n.Superseded || w.succeeded[n.ID])
	}
}

func (w *Waits) peerChanged(n ident.Node, e peer.Event) {
	if e == peer.Up && w.succeeded[n] {
		delete(w.succeeded, n)
		w.evidence.SetReplaced(n, false)
	}
}

func (w *Waits) review() {
	waits := w.evidence.Waits()
	for _, n := range slices.Sorted(maps.Keys(waits)) {
		if w.recordOf(n) == nil {
			w.askAboutStranger(n)
		}
		switch addr := w.mesh.AddrOf(n); {
		case addr == w.mesh.Addr(): // A frame to this node's own address would be dropped.
			w.identified(w.mesh.Self(), w.opts.Name)
		case addr != "" && (waits[n].Silent || !w.mesh.Heard(n)):
			w.mesh.SendAddr(addr, peer.Registrar, meta.Encode(message{Who: true}))
		}
	}
	w.warn(waits)
	diverged := w.evidence.Diverged()
	w.opts.Health.Set(health.CopiesDiverged, diverged > 0, "copies that were stopped because their history is not their queue's: %d", diverged)
	w.askAboutMetadata()
	w.submitNotes()
}

// records are those of all the nodes that this one knows of.
func (w *Waits) records() []meta.Node {
	if c := w.feed.Cluster(); c != nil {
		return slices.Concat(c.Nodes, w.strangers)
	}
	return nil
}

func (w *Waits) recordOf(n ident.Node) *meta.Node {
	for _, r := range w.records() {
		if r.ID == n {
			return &r
		}
	}
	return nil
}

func (w *Waits) askAboutStranger(n ident.Node) {
	if c := w.feed.Cluster(); c != nil {
		for _, voter := range c.Voters {
			w.mesh.Send(voter, peer.Registrar, meta.Encode(message{Stranger: n}))
		}
	}
}

// warn raises the warning, and logs each change of whom it names.
func (w *Waits) warn(waits map[ident.Node]Wait) {
	if len(waits) == 0 {
		w.waitingSince, w.warning = 0, ""
		w.opts.Health.Clear(health.CopiesWaiting, "")
		return
	}
	if w.waitingSince == 0 {
		w.waitingSince = w.loop.Now()
	}
	text := w.describe("copies wait", waits)
	if w.loop.Now()-w.waitingSince < warnAfter || text == w.warning {
		return
	}
	if w.warning != "" {
		w.log.Warn(text)
	}
	w.warning = text
	w.opts.Health.Raise(health.CopiesWaiting, "", text)
}

// describe names the silent nodes if there are any, since their return may be enough.
func (w *Waits) describe(subject string, waits map[ident.Node]Wait) string {
	var silent, old []string
	for n, wait := range waits {
		if wait.Silent {
			silent = append(silent, w.nameOf(n))
		} else {
			old = append(old, w.nameOf(n))
		}
	}
	names, why := silent, "which may hold confirmed writes that the others lack. Start them"
	if len(silent) == 0 {
		names, why = old, "whose disks are old or damaged, so that confirmed writes may be missing. Put the current disks back"
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return fmt.Sprintf("%s for %s, %s; if that cannot be done, see `drover proceed-without %s`",
		subject, strings.Join(names, ", "), why, strings.Join(names, " "))
}

func (w *Waits) nameOf(n ident.Node) string {
	if r := w.recordOf(n); r != nil {
		return r.Name
	}
	return n.String()
}

// askAboutMetadata lets a node that cannot reach the metadata say whom that waits for.
func (w *Waits) askAboutMetadata() {
	c := w.feed.Cluster()
	if c == nil || w.feed.Connected() {
		w.opts.Health.Clear(health.CopiesWaiting, MetadataSubject)
		return
	}
	if w.askingAbout {
		return
	}
	w.askingAbout = true
	w.loop.After(warnAfter, func() {
		if w.feed.Connected() {
			w.askingAbout = false
			return
		}
		w.survey(c.Voters, request{}, func(s Survey) {
			w.askingAbout = false
			maps.DeleteFunc(s.Waits, func(_ ident.Node, wait Wait) bool { return !wait.Metadata })
			if len(s.Waits) == 0 {
				w.opts.Health.Clear(health.CopiesWaiting, MetadataSubject)
			} else {
				w.opts.Health.Raise(health.CopiesWaiting, MetadataSubject, w.describe("the metadata waits", s.Waits))
			}
		})
	})
}

func (w *Waits) receive(from ident.Node, data []byte) {
	var m message
	switch err := meta.Decode(data, &m); {
	case err != nil:
	case m.Who:
		w.mesh.Send(from, peer.Registrar, meta.Encode(message{Name: w.opts.Name, Unjoined: w.mesh.Cluster() == 0}))
	case m.Name != "":
		w.identified(from, m.Name)
		if m.Unjoined {
			w.evidence.SetReplaced(from, true) // It holds nothing, and cannot be asked. News of the cluster undoes this.
		}
	case m.Stranger != 0:
		w.mesh.Send(from, peer.Registrar, meta.Encode(message{Record: w.recordOf(m.Stranger)}))
	case m.Record != nil && w.feed.Cluster() != nil && w.recordOf(m.Record.ID) == nil:
		w.strangers = append(w.strangers, *m.Record)
		w.mesh.Learn(m.Record.ID, m.Record.Addr)
	case m.Survey != nil:
		w.answer(from, m.Survey)
	case m.Reply != nil:
		w.collect(from, m.Reply)
	}
}

// identified takes a disk's word of its name. A member that had that name and that
// address is not coming back: its machine runs on another disk now.
func (w *Waits) identified(disk ident.Node, name string) {
	for _, n := range w.records() {
		if n.ID != disk && n.Name == name && w.mesh.AddrOf(n.ID) == w.mesh.AddrOf(disk) {
			w.succeeded[n.ID] = true
			w.evidence.SetReplaced(n.ID, true)
		}
	}
}
