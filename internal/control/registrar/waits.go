package registrar

import (
	"cmp"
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
	"github.com/drover-mq/drover/internal/net/inquiry"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/multiraft"
)

const (
	// warnAfter keeps the questions that are answered at once out of the warnings.
	warnAfter = time.Second
	// surveyPatience is how long a node that does not answer holds up a survey.
	surveyPatience = 1500 * time.Millisecond
	// newcomersMin lost disks, beside an old one here, would be a majority of the most voters that the metadata has.
	newcomersMin = meta.VotersMax / 2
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

	// atSeed has the node of this cluster that has answered at each address in Options.Seeds.
	atSeed map[string]ident.Node
	// newcomers has, likewise, the nodes that have answered without ever having joined.
	newcomers map[string]ident.Node
	// sawAlone has the addresses of those that have said so.
	sawAlone map[string]bool
	// strangers are awaited nodes that joined after this node's last news of the cluster.
	strangers []meta.Node
	// These are zero while nothing waits.
	warning      string
	waitingSince time.Duration
	progress     health.Progress

	// These are for disks.go. stampAt and disksAt are the earliest times of the next stamp and the next survey.
	timeline         timeline
	stampAt, disksAt time.Duration
	diskSummary      string

	desk        *inquiry.Desk[request, reply]
	askingAbout bool          // whom the metadata waits for
	connectedAt time.Duration // when the metadata was last seen to have a leader
	notes       []meta.Note
	noting      bool

	examining map[ident.Node]bool // see Met
	reporting bool                // a meta.NoteRival is on its way
}

// message is what two nodes' Waits exchange. One field is set.
type message struct {
	// Who asks whoever is at a seed's address to send that back as Here.
	Who  string `cbor:"1,keyasint,omitempty"`
	Here string `cbor:"2,keyasint,omitempty"`
	// Newcomer takes the place of Here if the sender has never joined a cluster.
	Newcomer string `cbor:"5,keyasint,omitempty"`
	SawAlone bool   `cbor:"9,keyasint,omitempty"` // with Newcomer: see Feed.SawAlone
	// Stranger asks about a node that the sender has no record of. Record is the answer.
	Stranger ident.Node `cbor:"3,keyasint,omitempty"`
	Record   *meta.Node `cbor:"4,keyasint,omitempty"`
	// Challenge asks a member that the sender has no record of for its Claim to have joined.
	Challenge bool            `cbor:"6,keyasint,omitempty"`
	Claim     *meta.NoteRival `cbor:"7,keyasint,omitempty"`
	// Resignation needs version.Fourth.
	Resignation *resignation `cbor:"8,keyasint,omitempty"`
}

func newWaits(l loop.Loop, mesh *peer.Mesh, evidence *multiraft.Evidence, feed Feed, store Store, o Options) *Waits {
	w := &Waits{
		loop: l, mesh: mesh, evidence: evidence, feed: feed, store: store, opts: o, log: o.Log,
		atSeed: map[string]ident.Node{}, newcomers: map[string]ident.Node{}, sawAlone: map[string]bool{}, examining: map[ident.Node]bool{},
	}
	if b := store.Get(notesKey); b != nil && meta.Decode(b, &w.notes) != nil {
		w.log.Warn("cannot read the record of an earlier proceed-without; only this node's log has it")
	}
	w.timeline = loadTimeline(store, o.Disk.Mark(), o.Disk.Ended())
	feed.OnCluster(func(*meta.Cluster) { w.connectedAt = l.Now() }) // It may lose its leader again before the next review.
	w.desk = inquiry.New(l, mesh, peer.Waits, w.answer)
	mesh.Handle(peer.Registrar, w.receive)
	loop.Every(l, reviewPeriod, w.review)
	return w
}

func (w *Waits) review() {
	waits, due := w.evidence.Waits(), w.evidence.Due()
	for _, n := range append(slices.Sorted(maps.Keys(waits)), due...) {
		if seed := w.seedOf(n); seed != "" {
			w.mesh.SendAddr(seed, peer.Registrar, meta.Encode(message{Who: seed}))
		} else if w.recordOf(n) == nil {
			w.askAboutStranger(n)
		} else {
			w.mesh.AnsweredSince(n, w.loop.Now()-reviewPeriod) // Only members get heartbeats, and a holder may be none.
		}
	}
	w.warn(waits, due)
	w.stampDisk()
	diverged := w.evidence.Diverged()
	w.opts.Health.Set(health.CopiesDiverged, diverged > 0, "copies that were stopped because their history is not their queue's: %d", diverged)
	w.warnOfRivals()
	w.askAboutMetadata()
	w.submitNotes()
	w.resign()
}

// SeedNodes returns the nodes at the addresses in --join. A sole voter's disk may be from
// before it knew of any other node, and its command line is then all that tells of them.
// An address at which no node of the cluster is known stands for itself, as ident.AtAddress.
//
// A node that has never joined may be a member that has lost its disk, so one such answer shows nothing. But
// newcomers cannot join while the metadata waits for them. So they are left out if there are newcomersMin.
// So is one that has the disk with which it supported the founding, if some other node has joined and so must answer.
// And so is one that has run ever since this node turned it away, since it has lost nothing.
func (w *Waits) SeedNodes() (nodes []ident.Node) {
	growing := len(slices.Compact(slices.Sorted(maps.Values(w.newcomers)))) >= newcomersMin
	for _, seed := range w.opts.Seeds {
		known := seed == w.mesh.Addr() || slices.ContainsFunc(w.records(), func(n meta.Node) bool { return n.Addr == seed })
		isNewcomer := w.newcomers[seed] != 0 && (growing || w.sawAlone[seed] || w.isSupporter(seed) && w.hasOtherMember())
		if !known && !isNewcomer {
			nodes = append(nodes, cmp.Or(w.atSeed[seed], ident.AtAddress(seed)))
		}
	}
	return nodes
}

// isSupporter reports whether the newcomer at a seed is the disk that was there when this node founded the cluster.
func (w *Waits) isSupporter(seed string) bool {
	var supporters map[string]ident.Node
	return meta.Decode(w.store.Get(supportersKey), &supporters) == nil && supporters[seed] == w.newcomers[seed]
}

func (w *Waits) hasOtherMember() bool {
	isOther := func(n ident.Node) bool { return n != w.mesh.Self() }
	return slices.ContainsFunc(slices.Collect(maps.Values(w.atSeed)), isOther) ||
		slices.ContainsFunc(w.records(), func(n meta.Node) bool { return isOther(n.ID) && !n.Departing() })
}

func (w *Waits) seedOf(n ident.Node) string {
	for _, seed := range w.opts.Seeds {
		if ident.AtAddress(seed) == n {
			return seed
		}
	}
	return ""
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
func (w *Waits) warn(waits map[ident.Node]Wait, due []ident.Node) {
	count := 0
	for _, wait := range waits {
		count += 1 + wait.Queues
	}
	w.progress.Note(count, w.loop.Now())
	if len(waits)+len(due) == 0 {
		w.waitingSince, w.warning = 0, ""
		w.opts.Health.Clear(health.CopiesWaiting, "")
		return
	}
	if w.waitingSince == 0 {
		w.waitingSince = w.loop.Now()
	}
	text := w.describeDue(due)
	if len(waits) > 0 {
		text = w.describe("copies wait", waits, w.names(waits), w.mayAdvise(waits))
	}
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
// With mayAdvise it also names the command that ends the wait, and its risk.
func (w *Waits) describe(subject string, waits map[ident.Node]Wait, nameOf map[ident.Node]string, mayAdvise bool) string {
	var silent, old []string
	areErased := true
	for n, wait := range waits {
		areErased = areErased && wait.Erased
		if wait.Silent {
			silent = append(silent, nameOf[n])
		} else {
			old = append(old, nameOf[n])
		}
	}
	names, why := silent, "which may hold confirmed writes that the others lack. Start them on the disks that they had, since another disk under the same name does not end the wait"
	lastResort := "; if that cannot be done,"
	risk := "That loses nothing unless a running node's disk was restored from a backup or snapshot, or is damaged; then it loses what only the missing nodes have"
	if len(silent) == 0 {
		risk, lastResort = "That loses whatever was confirmed and is on none of the disks that now run", ". If the wait goes on,"
		names, why = old, "whose disks are old or damaged, or whose copies have moved to nodes that are away, so that confirmed writes may be missing. "+
			"Start any node that is down, and put the current disks back if you have them"
	} else {
		w.reviewDisks()
		risk += w.diskSummary
	}
	if areErased {
		why = "which have erased their own, as after a move or a deletion. Start any node that is down"
		lastResort = ", and run `drover recover`. If the wait goes on,"
	}
	slices.Sort(names)
	names = slices.Compact(names)
	text := fmt.Sprintf("%s for %s, %s", subject, strings.Join(names, ", "), why)
	if !mayAdvise {
		return text + ". The wait may yet end by itself, and `drover status` lists any queue that it blocks"
	}
	return fmt.Sprintf("%s%s see `drover proceed-without %s`. %s", text, lastResort, strings.Join(names, " "), risk)
}

// mayAdvise reports whether these waits have stood still for long enough to name a command that can lose data. A copy whose peers have
// erased theirs is usually on an old disk, and has been moved. Only the metadata knows that, so the advice is then left to its leader.
func (w *Waits) mayAdvise(waits map[ident.Node]Wait) bool {
	onlyErased := !slices.ContainsFunc(slices.Collect(maps.Values(waits)), func(wait Wait) bool { return !wait.Erased })
	return w.progress.StandsStill(w.loop.Now()) && !(onlyErased && w.feed.Connected())
}

// describeDue gives no command, since no waiver applies to a node that runs.
func (w *Waits) describeDue(due []ident.Node) string {
	var names []string
	for _, n := range due {
		names = append(names, w.nameOf(n))
	}
	slices.Sort(names)
	return fmt.Sprintf("copies wait for answers from %s. Those are running, and answer once the metadata has registered their start; "+
		"if that does not happen, see to the metadata's own warnings", strings.Join(names, ", "))
}

func (w *Waits) names(waits map[ident.Node]Wait) map[ident.Node]string {
	names := map[ident.Node]string{}
	for n := range waits {
		names[n] = w.nameOf(n)
	}
	return names
}

func (w *Waits) nameOf(n ident.Node) string {
	if r := w.recordOf(n); r != nil {
		return r.Name
	}
	if n == w.mesh.Self() {
		return w.opts.Name // Its disk is from before it had heard from the metadata.
	}
	return cmp.Or(w.seedOf(n), n.String())
}

// askAboutMetadata lets a node that cannot reach the metadata say whom that waits for.
func (w *Waits) askAboutMetadata() {
	c := w.feed.Cluster()
	if c == nil || w.feed.Connected() {
		w.connectedAt = w.loop.Now()
		if w.waitingSince == 0 {
			w.diskSummary, w.disksAt = "", 0
		}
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
		askedAt := w.loop.Now()
		w.survey(c.Voters, request{}, func(s Survey) {
			w.askingAbout = false
			maps.DeleteFunc(s.Waits, func(_ ident.Node, wait Wait) bool { return !wait.Metadata })
			if len(s.Waits) == 0 || w.feed.Connected() || w.connectedAt >= askedAt { // A silent voter makes the answers late, and the wait may have ended since.
				w.opts.Health.Clear(health.CopiesWaiting, MetadataSubject)
			} else {
				w.opts.Health.Raise(health.CopiesWaiting, MetadataSubject, w.describe("the metadata waits", s.Waits, s.Names, true))
			}
		})
	})
}

func (w *Waits) receive(from ident.Node, data []byte) {
	var m message
	switch err := meta.Decode(data, &m); {
	case err != nil:
	case m.Who != "" && w.mesh.Cluster() != 0:
		w.mesh.Send(from, peer.Registrar, meta.Encode(message{Here: m.Who}))
	case m.Who != "":
		w.mesh.Send(from, peer.Registrar, meta.Encode(message{Newcomer: m.Who, SawAlone: w.feed.SawAlone(from)}))
	case slices.Contains(w.opts.Seeds, m.Newcomer):
		w.newcomers[m.Newcomer], w.sawAlone[m.Newcomer] = from, m.SawAlone
		w.opts.OnSeed()
	case slices.Contains(w.opts.Seeds, m.Here):
		w.atSeed[m.Here] = from
		delete(w.newcomers, m.Here)
		w.opts.OnSeed()
	case m.Resignation != nil:
		w.evidence.KeepResignation(m.Resignation.Stopped, m.Resignation.Witness)
	case m.Challenge:
		w.answerChallenge(from)
	case m.Claim != nil:
		w.reportClaim(*m.Claim)
	case m.Stranger != 0:
		w.mesh.Send(from, peer.Registrar, meta.Encode(message{Record: w.recordOf(m.Stranger)}))
	case m.Record != nil && w.feed.Cluster() != nil && w.recordOf(m.Record.ID) == nil:
		w.strangers = append(w.strangers, *m.Record)
		w.mesh.Learn(m.Record.ID, m.Record.Addr)
	}
}
