package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/inquiry"
)

// To go on without a silent node loses nothing unless a running node's disk has gone back in time. This file gathers
// the evidence on that for an operator. Nothing acts on it, since it is not proof. See journal/evidence-for-an-operator.md.

const (
	timelineKey = "registrar/timeline"
	// A disk remembers when it reached the last stampsMax of its marks, at most one for each stampPeriod.
	stampsMax   = 8
	stampPeriod = time.Second
	// unheardMax is how long a disk may have been written after the last mark that its peers have stored. They store each second.
	unheardMax = 2 * time.Second
	// disksPeriod is how often a node that waits asks the others for their evidence.
	disksPeriod = 10 * time.Second
)

// DiskEvidence is what speaks for a disk that is in doubt.
type DiskEvidence struct {
	Node ident.Node
	// IsOld says that the disk is known to have gone back in time, or to have lost records.
	IsOld bool
	// Witnesses counts the other machines whose marks of its last run it has reached, and Racks their racks apart from its own.
	Witnesses, Racks int
	// RacksNeeded is how many it takes: two, or as many as the running machines can offer.
	RacksNeeded int
	// Unheard is at most how long it was written after the latest of those marks. It is negative if that is not known.
	Unheard time.Duration
	// WrittenMillis is when it was last written before this run, by its own clock, or zero if that is not known.
	WrittenMillis int64
	Device        Sameness
}

// Sameness says whether a data directory is the one in which the last run wrote, on the same device.
type Sameness uint8

// The answers.
const (
	UnknownDevice Sameness = iota
	SameDevice
	OtherDevice
)

// Doubts lists what does not speak for the disk.
func (e DiskEvidence) Doubts() (doubts []string) {
	if e.IsOld {
		return []string{"it is known to be old or damaged"}
	}
	switch {
	case e.Witnesses == 0:
		doubts = append(doubts, "no running machine remembers its last run")
	case e.Racks < e.RacksNeeded:
		doubts = append(doubts, "too few other racks remember its last run")
	}
	switch {
	case e.Witnesses == 0:
	case e.Unheard < 0:
		doubts = append(doubts, "it was written for an unknown time after the others last heard it")
	case e.Unheard > unheardMax:
		doubts = append(doubts, fmt.Sprintf("it was written for up to %v after the others last heard it", e.Unheard.Round(time.Second)))
	}
	switch e.Device {
	case UnknownDevice:
		doubts = append(doubts, "nothing shows whether it is the same device")
	case OtherDevice:
		doubts = append(doubts, "its files have been copied, or are on another device")
	}
	return doubts
}

// stamp says when a disk was seen to have reached a mark, and on which device.
type stamp struct {
	_      struct{} `cbor:",toarray"`
	Mark   ident.Mark
	Millis int64
	Device uint64
}

// timeline has the last stamps from before the latest start without evidence, and those since.
type timeline struct {
	Before, Since []stamp
}

func loadTimeline(store Store, now, ended ident.Mark) (t timeline) {
	var stored timeline
	_ = meta.Decode(store.Get(timelineKey), &stored) // Without it there is only less evidence.
	for _, s := range slices.Concat(stored.Before, stored.Since) {
		switch s.Mark.Since {
		case now.Since:
			t.Since = append(t.Since, s)
		case ended.Since:
			t.Before = append(t.Before, s)
		}
	}
	return t
}

// stampDisk stores a stamp if the disk has been written since the last one.
func (w *Waits) stampDisk() {
	t, mark, now := &w.timeline, w.opts.Disk.Mark(), w.loop.Now()
	if now < w.stampAt || len(t.Since) > 0 && t.Since[len(t.Since)-1].Mark == mark {
		return
	}
	w.stampAt = now + stampPeriod
	t.Since = append(t.Since[max(len(t.Since)+1-stampsMax, 0):], stamp{Mark: mark, Millis: w.loop.Wall().UnixMilli(), Device: w.opts.Device})
	w.store.Put(timelineKey, meta.Encode(t))
}

// unheard is how long the disk was written after it had reached a mark, to within a stampPeriod. It is negative if the stamps do not tell.
func (t *timeline) unheard(heard, ended ident.Mark) time.Duration {
	if !heard.Before(ended) {
		return 0
	}
	next := slices.IndexFunc(t.Before, func(s stamp) bool { return heard.Before(s.Mark) })
	switch {
	case len(t.Before) == 0 || next == 0:
		return -1
	case next < 0:
		return stampPeriod
	}
	return time.Duration(t.Before[len(t.Before)-1].Millis-t.Before[next].Millis)*time.Millisecond + stampPeriod
}

// ownEvidence returns nil unless this node's disk is in doubt.
func (w *Waits) ownEvidence() *DiskEvidence {
	cluster := w.feed.Cluster()
	isVoter := cluster == nil || slices.Contains(cluster.Voters, w.mesh.Self())
	level, ended := w.opts.Disk.Worst(isVoter), w.opts.Disk.Ended()
	if level == trust.Sound {
		return nil
	}
	e := &DiskEvidence{Node: w.mesh.Self(), IsOld: level == trust.Old}
	self := cmp.Or(w.recordOf(e.Node), new(meta.Node))
	machines, racks, running := ident.Machines{}, map[meta.Site]bool{}, map[meta.Site]bool{}
	var heard ident.Mark
	for _, n := range w.records() {
		if n.ID.Machine() == e.Node.Machine() || !w.mesh.Marks.Vouched(n.ID) {
			continue
		}
		running[n.Site()] = true
		if mark := w.mesh.Marks.ShownBy(n.ID); mark.Since == ended.Since && mark.Position != 0 {
			machines.Add(n.ID)
			racks[n.Site()] = true
			heard = ident.Mark{Since: mark.Since, Position: max(heard.Position, mark.Position)}
		}
	}
	delete(racks, self.Site())
	delete(running, self.Site())
	e.Witnesses, e.Racks, e.RacksNeeded, e.Unheard = len(machines), len(racks), min(len(running), 2), w.timeline.unheard(heard, ended)
	if stamps := w.timeline.Before; len(stamps) > 0 {
		last := stamps[len(stamps)-1]
		e.WrittenMillis, e.Device = last.Millis, sameness(last.Device, w.opts.Device)
	}
	return e
}

func sameness(before, now uint64) Sameness {
	switch {
	case before == 0 || now == 0:
		return UnknownDevice
	case before == now:
		return SameDevice
	}
	return OtherDevice
}

// reviewDisks keeps diskSummary fresh, while this node warns of a wait for a silent node.
func (w *Waits) reviewDisks() {
	if w.loop.Now() < w.disksAt {
		return
	}
	w.disksAt = w.loop.Now() + w.mesh.SizeStrain().Stretch(disksPeriod)
	w.desk.AskAll(w.everybody(), request{OnlyDisk: true}, surveyPatience, func(replies []inquiry.Reply[reply]) {
		var doubtful []string
		inDoubt := ident.Machines{}
		for _, r := range replies {
			if e := r.Answer.Disk; e != nil {
				inDoubt.Add(r.From)
				if len(e.Doubts()) > 0 {
					doubtful = append(doubtful, w.nameOf(r.From))
				}
			}
		}
		w.diskSummary = summarize(len(inDoubt), doubtful)
	})
}

func summarize(inDoubt int, doubtful []string) string {
	const shown = 5
	slices.Sort(doubtful)
	doubtful = slices.Compact(doubtful)
	switch {
	case inDoubt == 0:
		return ""
	case len(doubtful) == 0:
		return fmt.Sprintf(". No sign of that was found on the %d running disks that are in doubt: each has reached what other machines "+
			"remember of it, ended within %v of that, and is the same device", inDoubt, unheardMax)
	}
	return fmt.Sprintf(". Of the %d running disks that are in doubt, the evidence does not speak for %d, such as %s; --dry-run says why",
		inDoubt, len(doubtful), strings.Join(doubtful[:min(len(doubtful), shown)], ", "))
}
