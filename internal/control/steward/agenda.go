package steward

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	// Up to tendBurst groups are looked at in one turn, which takes about a millisecond. The next follow after tendPace.
	tendBurst = 256
	tendPace  = 2 * time.Millisecond
	// News that concerns thousands of quiet queues reaches all nodes at once. So only quietBurst of those
	// are looked at in each quietPace. That takes under a tenth of the loop, and is more than moves can start.
	quietBurst = 32
	quietPace  = 4 * time.Millisecond
)

// agenda has the groups that the steward is to look at, and bounds how many that are in one turn.
type agenda struct {
	loop   loop.Loop
	groups map[ident.Group]*group // the steward's; one that has left it is passed over
	tend   func(*group)

	dirty []*group
	quiet []*group // see touchInTurn
	// troubled are the groups that time alone may change something for.
	troubled []*group
	shortly  *loop.Timer // see touchShortly
}

// touchShortly is for the one group that waits for something which has no event.
func (a *agenda) touchShortly(w *group) {
	const pause = 20 * time.Millisecond
	if !a.shortly.Pending() {
		a.shortly = a.loop.After(pause, func() {
			if a.groups[w.id] == w {
				a.touch(w)
			}
		})
	}
}

func (a *agenda) touch(w *group) {
	if !w.dirty {
		w.dirty = true
		a.dirty = append(a.dirty, w)
		if len(a.dirty) == 1 {
			a.loop.Defer(a.tendAll)
		}
	}
}

// touchInTurn is touch for news that may concern very many groups. Members of placement groups are small and quiet, so they can wait.
func (a *agenda) touchInTurn(w *group) {
	if w.record == nil || !w.record.IsGrouped() {
		a.touch(w)
	} else {
		a.awaitTurn(w)
	}
}

func (a *agenda) awaitTurn(w *group) {
	if !w.awaitsTurn {
		if w.awaitsTurn, a.quiet = true, append(a.quiet, w); len(a.quiet) == 1 {
			a.loop.After(quietPace, a.touchQuiet)
		}
	}
}

func (a *agenda) touchQuiet() {
	burst := a.quiet[:min(len(a.quiet), quietBurst)]
	for _, w := range burst {
		if w.awaitsTurn = false; a.groups[w.id] == w {
			a.touch(w)
		}
	}
	if a.quiet = a.quiet[len(burst):]; len(a.quiet) > 0 {
		a.loop.After(quietPace, a.touchQuiet)
	} else {
		a.quiet = nil
	}
}

// tendAll takes several turns over many groups. Those that wait cost no more if they change again.
func (a *agenda) tendAll() {
	i := 0
	for ; i < len(a.dirty) && i < tendBurst; i++ {
		w := a.dirty[i]
		if w.dirty = false; a.groups[w.id] == w {
			a.tend(w)
		}
	}
	if clear(a.dirty[:i]); i == len(a.dirty) {
		a.dirty = a.dirty[:0]
		return
	}
	a.dirty = a.dirty[i:]
	a.loop.After(tendPace, a.tendAll)
}

func (a *agenda) trouble(w *group) {
	if !w.troubled {
		w.troubled = true
		a.troubled = append(a.troubled, w)
	}
}

// reviewTroubled has the troubled groups looked at again.
func (a *agenda) reviewTroubled() {
	for _, w := range a.troubled {
		w.troubled = false
		if len(a.troubled) > tendBurst && !w.admitted && w.id != ident.MetaGroup {
			a.awaitTurn(w) // After a restart that is every group, for as long as the node is too busy to elect.
		} else if a.groups[w.id] == w {
			a.touch(w)
		}
	}
	a.troubled = nil
}
