package steward

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
)

const (
	// DefaultBoardAfter is how long a queue must be idle to board a shelf. One in regular use waits until its silence is unusual.
	DefaultBoardAfter = 5 * time.Second
	// For a move it need only be idle for this part of that, since the shelf saves it far more than it costs.
	moveShare = 5
	// While copies take too much memory, passes are so far apart, and a queue need only have been idle for so long.
	crowdedPause = 200 * time.Millisecond
	// crowdedRetry then takes the place of the following.
	crowdedRetry = 2 * time.Second
	// After it has failed to board, as when its state is too large, a queue waits so many times as long.
	retryFactor = 12
	// boardBurst queues board in one turn, which takes about a millisecond on each member. The next follow after boardPace.
	boardBurst = 96
	boardPace  = 8 * time.Millisecond
	// To look at so many queues that stay awake takes as long as to board one.
	looksPerBoarding = 6
	// A new shelf takes in any that has no more than mergeSeats seats, or mergeFactor times as many as it has gathered so far.
	// So a placement group has few shelves, and a seat is written again only when the queues around it have changed as well.
	mergeSeats  = 32
	mergeFactor = 2
)

// shelver decides which of the queues that this node leads board a shelf, and which shelves merge.
type shelver struct {
	steward    *Steward
	boardAfter time.Duration
	// followsRhythm is false if the wait was set, as tests do to have queues board and wake all the time.
	followsRhythm bool
	// awake has, by placement group, the queues that this node leads and that are on no shelf. It also has some that no longer are.
	awake map[ident.Group][]*group
	line  []ident.Group // the placement groups that the present pass has yet to visit
}

func newShelver(s *Steward, boardAfter time.Duration) *shelver {
	sh := &shelver{steward: s, boardAfter: cmp.Or(boardAfter, DefaultBoardAfter), followsRhythm: boardAfter == 0, awake: map[ident.Group][]*group{}}
	if sh.boardAfter > 0 {
		loop.Every(s.loop, sh.boardAfter/2, sh.beginPass)
		loop.Every(s.loop, crowdedPause, sh.makeRoom)
	}
	return sh
}

func (sh *shelver) isOn() bool {
	cluster := sh.steward.cluster
	return sh.boardAfter > 0 && cluster != nil && cluster.Upgrade.Active >= version.Sixth
}

// noteLeading takes a group that this node leads.
func (sh *shelver) noteLeading(w *group) {
	if w.record.IsGrouped() && !w.id.IsShelf() && w.awakeIn != w.record.Shared.Group && sh.boardAfter > 0 {
		w.awakeIn = w.record.Shared.Group
		sh.awake[w.awakeIn] = append(sh.awake[w.awakeIn], w)
	}
}

func (sh *shelver) beginPass() {
	if len(sh.line) > 0 {
		return
	}
	sh.line = slices.Collect(maps.Keys(sh.awake))
	for shelf := range sh.steward.shelves.All() {
		if shelf.Leading() {
			sh.line = append(sh.line, shelf.Tag().Placement)
		}
	}
	slices.Sort(sh.line)
	sh.line = slices.Compact(sh.line)
	sh.continuePass()
}

func (sh *shelver) makeRoom() {
	if sh.steward.queues.IsCrowded() {
		sh.beginPass()
	}
}

func (sh *shelver) continuePass() {
	s := sh.steward
	for work := 0; len(sh.line) > 0 && work < boardBurst; {
		placement := sh.line[0]
		candidates, hasMore := sh.candidates(placement, sh.isDue), false
		for _, kind := range sh.kinds(placement, candidates) {
			if work >= boardBurst {
				hasMore = true
				break
			}
			if formed := sh.form(kind, candidates); formed.shelf != nil {
				work, hasMore = work+formed.work(), hasMore || formed.leftSome || len(candidates) == boardBurst
			}
		}
		work += 1 + len(sh.awake[placement])/looksPerBoarding // Last, so that no list is too long for its queues to board.
		if !hasMore {
			sh.line = sh.line[1:]
		}
	}
	if len(sh.line) > 0 {
		s.loop.After(loop.Yielding(s.loop, boardPace), sh.continuePass)
	}
}

// candidate is a queue that could board now.
type candidate struct {
	*group
	copy *multiraft.Replica
}

// kind is what the seats of a shelf have in common.
type kind struct {
	tag  seat.Tag
	like *multiraft.Replica
}

func (k kind) is(tag seat.Tag, g *multiraft.Replica) bool {
	return k.tag == tag && multiraft.Alike(k.like, g)
}

// candidates returns up to boardBurst of a placement group's queues that pass a test, and forgets those that this node no longer leads awake.
func (sh *shelver) candidates(placement ident.Group, passes func(*group, *multiraft.Replica) bool) (found []candidate) {
	s := sh.steward
	sh.awake[placement] = slices.DeleteFunc(sh.awake[placement], func(w *group) bool {
		g := s.host.Replica(w.id)
		if w.awakeIn != placement {
			return true
		}
		if s.groups[w.id] != w || g == nil || !g.Leading() || !w.record.IsGrouped() || w.record.Shared.Group != placement {
			w.awakeIn = 0
			return true
		}
		if len(found) < boardBurst && passes(w, g) {
			found = append(found, candidate{w, g})
		}
		return false
	})
	if len(sh.awake[placement]) == 0 {
		delete(sh.awake, placement)
	}
	return found
}

// isDue is a pass's test. A queue that stays idle and cannot board is asked ever more rarely, since the question has a price.
func (sh *shelver) isDue(w *group, g *multiraft.Replica) bool {
	now, idleFor := sh.steward.loop.Now(), multiraft.IdleFor(g)
	if !sh.isOn() || now < sh.nextTry(w) || idleFor < sh.idleMin(w) {
		return false
	}
	may := sh.mayBoard(w, g)
	if w.isTooLarge = false; !may {
		w.boardsAt = now + min(idleFor/4, retryFactor*sh.boardAfter)
	}
	return may
}

// nextTry is when a pass next considers a queue. One that was too large for a seat may fit while memory is short.
func (sh *shelver) nextTry(w *group) time.Duration {
	if w.isTooLarge && sh.steward.queues.MustMakeRoom(w.id) {
		return w.boardsAt - retryFactor*sh.boardAfter + crowdedRetry
	}
	return w.boardsAt
}

// idleMin is how long a queue must have been idle to board.
func (sh *shelver) idleMin(w *group) time.Duration {
	switch queues := sh.steward.queues; {
	case queues.MustMakeRoom(w.id):
		return min(crowdedPause, sh.boardAfter)
	case sh.followsRhythm:
		return max(sh.boardAfter, queues.UsualSilence(w.id))
	}
	return sh.boardAfter
}

func (sh *shelver) mayBoard(w *group, g *multiraft.Replica) bool {
	s, q := sh.steward, w.record
	if w.admitted || !needsNoMachine(q) || !multiraft.MayBoard(g) {
		return false
	}
	return s.queues.Outrun(w.id, q.Revision, q.Settings) == 0 && !s.queues.Lags(w.id, q.SettingsSince.Latest()) && !s.queues.IsUnattended(w.id, false)
}

// kinds returns those of some candidates, and of the placement group's shelves that this node leads.
func (sh *shelver) kinds(placement ident.Group, candidates []candidate) (kinds []kind) {
	add := func(tag seat.Tag, g *multiraft.Replica) {
		if !slices.ContainsFunc(kinds, func(k kind) bool { return k.is(tag, g) }) {
			kinds = append(kinds, kind{tag, g})
		}
	}
	for _, c := range candidates {
		add(tagOf(c.record), c.copy)
	}
	for _, shelf := range sh.steward.shelves.Of(placement) {
		if shelf.Leading() && sh.isOn() {
			add(shelf.Tag(), shelf.Replica())
		}
	}
	return kinds
}

// formed is a new shelf, and how many queues boarded it from no other.
type formed struct {
	shelf    *multiraft.Shelf
	boarded  int
	leftSome bool // of the candidates, for lack of room
}

// work is in boardings. A shelf itself costs a few, and a seat that only changes shelves far less than one.
func (f formed) work() int { return 8 + f.boarded + f.shelf.Len()/8 }

// form makes a shelf of the candidates of one kind and of the smaller shelves of that kind, if that is worth it.
func (sh *shelver) form(k kind, candidates []candidate) (f formed) {
	s := sh.steward
	var copies []*multiraft.Replica
	var load multiraft.Load
	for _, c := range candidates {
		if s.host.Replica(c.id) == c.copy && k.is(tagOf(c.record), c.copy) {
			next := load.Plus(multiraft.LoadOf(c.copy))
			if f.leftSome = !next.Fits(); f.leftSome {
				break
			}
			copies, load = append(copies, c.copy), next
		}
	}
	merging := sh.merging(k, load)
	isRenewal := len(merging) == 1 && merging[0].IsWorn()
	if len(copies)+len(merging) < 2 && !isRenewal {
		return f
	}
	f.shelf = s.shelves.Form(k.tag, merging, copies, func(g *multiraft.Replica) []byte {
		stats := s.queues.SeatFigures(g.GroupID())
		return appendFigures(nil, s.groups[g.GroupID()].record, g.Bytes(), &stats)
	})
	for _, g := range copies {
		if s.IsAboard(g.GroupID()) {
			f.boarded++
		} else if w := s.groups[g.GroupID()]; w != nil {
			w.boardsAt, w.isTooLarge = s.loop.Now()+retryFactor*sh.boardAfter, true
		}
	}
	return f
}

// merging returns the shelves that a new one should take in, if it is to have some load besides.
func (sh *shelver) merging(k kind, load multiraft.Load) (merging []*multiraft.Shelf) {
	s := sh.steward
	for _, shelf := range s.shelves.Of(k.tag.Placement) {
		if w := s.groups[shelf.GroupID()]; w != nil && w.hasCheckedSeats && !w.admitted && k.is(shelf.Tag(), shelf.Replica()) && shelf.MayMerge() {
			merging = append(merging, shelf)
		}
	}
	slices.SortStableFunc(merging, func(a, b *multiraft.Shelf) int { return cmp.Compare(a.Len(), b.Len()) })
	return slices.DeleteFunc(merging, func(shelf *multiraft.Shelf) bool {
		isSmall := load.Seats == 0 || shelf.Len() <= max(mergeSeats, mergeFactor*load.Seats) || shelf.IsWorn()
		next := load.Plus(shelf.Load())
		if !isSmall || !next.Fits() {
			return true
		}
		load = next
		return false
	})
}

// mayBoardToMove reports whether a queue that is to move could board a shelf for that.
func (sh *shelver) mayBoardToMove(w *group, g *multiraft.Replica) bool {
	return !w.isTooLarge && sh.isIdleForMove(g) && sh.mayBoard(w, g)
}

func (sh *shelver) isIdleForMove(g *multiraft.Replica) bool {
	return sh.isOn() && multiraft.IdleFor(g) >= sh.boardAfter/moveShare
}

// costOf estimates what a group's move will cost.
func (sh *shelver) costOf(w *group, g *multiraft.Replica) sched.Cost {
	if shelf := sh.steward.shelves.Get(w.id); shelf != nil {
		return sched.Shelf(shelf.Len(), 0) + sched.Bytes(shelf.Load().BodyBytes)
	}
	if queues := 1 + len(w.passengers); queues > 1 {
		return sched.Shelf(queues, queues)
	}
	if !sh.mayBoardToMove(w, g) {
		return sched.Steps(1)
	}
	neighbours := max(len(sh.awake[w.awakeIn]), 1)
	return min(sched.Shelf(neighbours, neighbours)/sched.Cost(neighbours), sched.Steps(1))
}

// shelfFor is for an idle group whose move is about to begin. It returns the shelf that is to move for it, which is a
// new one if other idle queues can go with it, and how many queues have boarded. It returns nil if the group is on none.
func (sh *shelver) shelfFor(w *group) (*multiraft.Shelf, int) {
	s := sh.steward
	g, f := s.host.Replica(w.id), formed{}
	if g == nil || !w.record.IsGrouped() {
		return s.shelves.Get(w.id), 0
	}
	var candidates []candidate
	if sh.mayBoardToMove(w, g) {
		candidates = append(candidates, candidate{w, g})
	}
	k := kind{tagOf(w.record), g}
	candidates = append(candidates, sh.candidates(k.tag.Placement, func(o *group, g *multiraft.Replica) bool {
		return o != w && k.is(tagOf(o.record), g) && sh.mayBoardToMove(o, g)
	})...)
	if len(candidates) > 0 {
		f = sh.form(k, candidates)
	}
	if s.host.Replica(w.id) == g { // Any new shelf waits for a turn of its own.
		return s.shelves.Get(w.id), f.boarded
	}
	return f.shelf, f.boarded
}

const (
	// shelfPause follows the start of a shelf's move, for each step that it costs, so that no short turn starts two.
	shelfPause = 300 * time.Microsecond
	// limitedPauseMax is how long a limit can hold up the next shelf, even after it is lifted.
	limitedPauseMax = 3 * time.Second
)

// isIdle implements mover.
func (sh *shelver) isIdle(w *group) bool {
	g := sh.steward.host.Replica(w.id)
	return g != nil && (w.id.IsShelf() || sh.mayBoardToMove(w, g))
}

// gather implements mover.
func (sh *shelver) gather(w *group) (*group, sched.Cost, time.Duration) {
	s := sh.steward
	shelf, boarded := sh.shelfFor(w)
	if shelf == nil {
		return nil, 0, 0
	}
	cost, bytes := sched.Shelf(shelf.Len(), boarded), shelf.Load().BodyBytes
	pause := time.Duration(cost / sched.Steps(1) * sched.Cost(shelfPause))
	if limit := s.throttle().MoveBytesPerSecond; limit > 0 { // No receiver fetches these bodies, so their sender keeps to the operator's limit.
		pause = max(pause, min(time.Duration(bytes)*time.Second/time.Duration(limit), limitedPauseMax))
	}
	return s.group(shelf.GroupID()), cost + sched.Bytes(bytes), pause
}

// start implements mover.
func (sh *shelver) start(w *group) { sh.steward.agenda.touch(w) }
