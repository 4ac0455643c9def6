package registrar

import (
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer"
)

// rivalPatience lets the feed bring the record of a node that has just joined. It only saves work: the metadata's log decides.
const rivalPatience = time.Second

// Met takes each frame from a member of this cluster. One that the metadata has no record of may be a meta.Rival.
func (w *Waits) Met(n ident.Node) {
	if !w.isUnrecorded(n) || w.examining[n] {
		return
	}
	w.examining[n] = true
	w.loop.After(rivalPatience, func() {
		delete(w.examining, n) // If a message is lost, its next frame starts this again.
		if w.isUnrecorded(n) && w.feed.Connected() {
			w.mesh.Send(n, peer.Registrar, meta.Encode(message{Challenge: true}))
		}
	})
}

func (w *Waits) isUnrecorded(n ident.Node) bool {
	c := w.feed.Cluster()
	return c != nil && !c.HasNode(n) && !c.Rivals.Has(n)
}

// answerChallenge says what this node says when it asks to join.
func (w *Waits) answerChallenge(from ident.Node) {
	if w.feed.Cluster() != nil {
		claim := meta.NoteRival{Rival: meta.Rival{ID: w.mesh.Self(), Name: w.opts.Name, Addr: w.mesh.Addr()}, Era: w.feed.JoinedEra()}
		w.mesh.Send(from, peer.Registrar, meta.Encode(message{Claim: &claim}))
	}
}

func (w *Waits) reportClaim(claim meta.NoteRival) {
	if w.isUnrecorded(claim.Rival.ID) && claim.Era >= w.feed.Cluster().Era && !w.reporting {
		w.reporting = true
		w.feed.Do(claim, func(meta.Result, error) { w.reporting = false })
	}
}

func (w *Waits) openRivals() meta.Rivals {
	if c := w.feed.Cluster(); c != nil {
		return c.Rivals.Open()
	}
	return nil
}

func (w *Waits) warnOfRivals() {
	advice := w.openRivals().Advice()
	w.opts.Health.Set(health.TwoHistories, advice != "", "%s", advice)
}
