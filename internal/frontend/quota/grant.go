package quota

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

const (
	// GrantWaitMax is how long a batch of letters keeps its place in the line for a grant. It is routed again later.
	GrantWaitMax = 10 * time.Second
	// savingsPeriod is how finely the times of a node's savings are kept.
	savingsPeriod = 250 * time.Millisecond
)

// A grant is the room that this node's letters may add to one vhost: see meta.RoomClaim. It exists while it is in use.
type grant struct {
	b     *uplink.Node
	all   map[string]*grant // has it while it is in use
	vhost string

	meta.Grant
	until time.Duration

	// The leader's figure may lack what is being sent, and what was saved lately.
	sendingBytes int64
	saved        []saving // oldest first

	waiting []waitingLetters
	// After a refusal, it asks only at its next renewal.
	isAsking, wasRefused bool
}

type saving struct {
	bytes  int64
	before time.Duration
}

type waitingLetters struct {
	claim  meta.RoomClaim
	resume func(isAnswered bool)
}

func (ts *Tenants) grantIn(vhost string) *grant {
	g := ts.grants[vhost]
	if g == nil {
		g = &grant{b: ts.b, all: ts.grants, vhost: vhost}
		ts.grants[vhost] = g
		ts.b.Loop.After(censusPeriod, g.renew)
	}
	return g
}

// spentBytes may be called on nil.
func (g *grant) spentBytes() int64 {
	if g == nil {
		return 0
	}
	bytes := g.sendingBytes
	for _, s := range g.saved {
		bytes += s.bytes
	}
	return bytes
}

func (g *grant) noteSaved(bytes int64) {
	now := g.b.Loop.Now()
	if last := len(g.saved) - 1; last >= 0 && now < g.saved[last].before {
		g.saved[last].bytes += bytes
	} else {
		g.saved = append(g.saved, saving{bytes, now + savingsPeriod})
	}
}

// forgetSaved follows a figure that includes all that was saved before some time.
func (g *grant) forgetSaved(before time.Duration) {
	g.saved = slices.DeleteFunc(g.saved, func(s saving) bool { return s.before <= before })
}

// covers reports whether a letter may add growthBytes now, behind others that add aheadBytes.
func (g *grant) covers(room meta.LetterRoom, aheadBytes, growthBytes int64) bool {
	ownBytes := g.spentBytes() + aheadBytes
	room.TakenBytes = g.OthersBytes + ownBytes
	return g.b.Loop.Now() < g.until && ownBytes+growthBytes <= g.Bytes && growthBytes <= room.FreeBytes(growthBytes)
}

// await calls resume after the answer to a claim, whether that is enough or not.
func (g *grant) await(c meta.RoomClaim, resume func(isAnswered bool)) {
	g.waiting = append(g.waiting, waitingLetters{c, resume})
	if len(g.waiting) == 1 && !g.wasRefused {
		g.b.Loop.Defer(g.ask)
	}
}

func (g *grant) renew() {
	g.ask()
	if g.spentBytes() == 0 && len(g.waiting) == 0 && !g.isAsking {
		delete(g.all, g.vhost)
	} else {
		g.b.Loop.After(censusPeriod, g.renew)
	}
}

// claim keeps a little more than is spent, so that a steady sender seldom waits. Of the waiting letters, it names the one that may go furthest.
func (g *grant) claim() meta.RoomClaim {
	spentBytes := g.spentBytes()
	c := meta.RoomClaim{VHost: g.vhost, KeptBytes: spentBytes}
	if len(g.waiting) == 0 {
		c.KeptBytes += min(max(g.Bytes-spentBytes, 0), spentBytes/2)
		return c
	}
	c.WantedBytes = spentBytes / 2
	for _, w := range g.waiting {
		c.WantedBytes += w.claim.WantedBytes
		if w.claim.EndBytes > c.EndBytes {
			c.EndBytes, c.NeededBytes = w.claim.EndBytes, w.claim.NeededBytes
		}
	}
	return c
}

func (g *grant) ask() {
	c, askedAt := g.claim(), g.b.Loop.Now()
	if isIdle := c.KeptBytes+c.NeededBytes+g.Bytes == 0; g.isAsking || isIdle {
		return
	}
	waiting := g.waiting
	g.waiting, g.isAsking, g.Bytes = nil, true, min(g.Bytes, c.KeptBytes)
	g.b.Metadata.Claim(c, func(answer *meta.Grant, err error) {
		g.isAsking = false
		if err == nil {
			g.Grant, g.until = *answer, askedAt+meta.GrantLasts
		}
		if err == nil && answer.FigureAge > 0 {
			g.forgetSaved(askedAt - answer.FigureAge)
		}
		g.wasRefused = err != nil || g.Bytes < c.KeptBytes+c.NeededBytes
		waiting, g.waiting = append(waiting, g.waiting...), nil
		for _, w := range waiting {
			w.resume(err == nil)
		}
	})
}
