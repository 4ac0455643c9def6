package core

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/quota"
)

// ErrCellRetired stops a further cell that the cluster has let go, and that holds nothing. The caller deletes its directory.
var ErrCellRetired = errors.New("the cell is no longer needed")

// Siblings is what the cells of one machine tell each other without messages. The zero value is ready, and every loop may use it.
type Siblings struct {
	// company and reach count the checks in which some cell heard a majority, and could serve a client: see cutoff.go.
	company, reach atomic.Uint64
	// revoked is meta.Access.Revoked, as known to the last cell that had company.
	revoked    atomic.Uint64
	unreported quota.Unreported
	ledger     room.Ledger
	rights     meta.Mirror
	// diskBytes counts what all cells have read and written.
	diskBytes atomic.Uint64

	mu    sync.RWMutex
	cells map[ident.Cell]*sibling
}

// sibling is one cell's part of Siblings. Only that cell changes it, so it reads it without the lock.
type sibling struct {
	copies   map[ident.Group]struct{}
	fetching bool
	verdict  verdict.Verdict
}

// joinSiblings starts to tell the other cells about this one. A machine of one cell never does.
func (c *Core) joinSiblings(*meta.Cluster) {
	if c.config.Cell != ident.FirstCell {
		c.loop.Defer(c.tidy) // Its machine is not ready until it has joined.
	}
	if self, _ := c.Self(); c.asSibling != nil || c.config.Cell == ident.FirstCell && self.LastCell == 0 && c.config.Machine == 0 {
		return
	}
	c.asSibling = &sibling{copies: map[ident.Group]struct{}{}}
	for _, g := range c.Steward.Queues() {
		c.asSibling.copies[g] = struct{}{}
	}
	s := c.config.Siblings
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cells == nil {
		s.cells = map[ident.Cell]*sibling{}
	}
	s.cells[c.config.Cell] = c.asSibling
}

func (c *Core) hasCopy(g ident.Group) bool { return c.Raft.Has(g) }

// noteCopy follows the creation or the erasure of a copy.
func (c *Core) noteCopy(g ident.Group) {
	if c.asSibling == nil {
		return
	}
	_, had := c.asSibling.copies[g]
	if had == c.hasCopy(g) {
		return
	}
	c.config.Siblings.mu.Lock()
	defer c.config.Siblings.mu.Unlock()
	if had {
		delete(c.asSibling.copies, g)
	} else {
		c.asSibling.copies[g] = struct{}{}
	}
}

func (c *Core) machineHasCopy(g ident.Group) bool {
	return c.hasCopy(g) || c.countSiblings(func(s *sibling) bool { _, has := s.copies[g]; return has }) > 0
}

func (c *Core) countSiblings(match func(*sibling) bool) (n int) {
	c.config.Siblings.mu.RLock()
	defer c.config.Siblings.mu.RUnlock()
	for _, s := range c.config.Siblings.cells {
		if s != c.asSibling && match(s) {
			n++
		}
	}
	return n
}

// reviewShares runs every tidyPeriod.
func (c *Core) reviewShares() {
	if c.asSibling == nil {
		return
	}
	c.setPace(c.Feed.Cluster())
}

// shareMoveLimit divides the operator's limit among the cells that have something to fetch.
func (c *Core) shareMoveLimit(bytesPerSecond int64) int64 {
	if c.asSibling == nil || bytesPerSecond == 0 {
		return bytesPerSecond
	}
	isFetching := c.Fill.Work().Bytes > 0
	c.config.Siblings.mu.Lock()
	c.asSibling.fetching = isFetching
	c.config.Siblings.mu.Unlock()
	return max(bytesPerSecond/int64(1+c.countSiblings(func(s *sibling) bool { return s.fetching })), 1)
}

// shareVerdict takes this cell's verdict, and returns the worst on the machine.
func (c *Core) shareVerdict(own verdict.Verdict) verdict.Verdict {
	if c.asSibling == nil {
		return own
	}
	s := c.config.Siblings
	if own != c.asSibling.verdict {
		s.mu.Lock()
		c.asSibling.verdict = own
		s.mu.Unlock()
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, cell := range s.cells {
		own = verdict.Worse(own, cell.verdict)
	}
	return own
}

// hearsay follows one of the counters in Siblings.
type hearsay struct {
	seen uint64
	// checksLeft bridges a check that falls between two of a sibling's.
	checksLeft int
}

// share counts this cell's finding, and reports whether a sibling has lately made the same.
func (h *hearsay) share(counter *atomic.Uint64, found bool) bool {
	const checksValid = 3
	if found {
		counter.Add(1)
		h.seen++
	}
	h.checksLeft = max(h.checksLeft-1, 0)
	if now := counter.Load(); now != h.seen {
		h.seen, h.checksLeft = now, checksValid
	}
	return h.checksLeft > 0
}

// CellsToRun returns the highest cell that the cluster lets this first cell's machine start. It is not known until the cluster has
// recorded the machine's claim. Under an older cluster version it is the first, so that an older release can open the disk.
func (c *Core) CellsToRun() (last ident.Cell, known bool) {
	self, _ := c.Self()
	switch {
	case !c.Feed.Synced():
		return ident.FirstCell, false
	case c.ActiveVersion() < version.Third || self.Superseded:
		return ident.FirstCell, true
	}
	return self.LastCell, self.LastCell == c.config.LastCell()
}

// checkRetired stops a cell that has given up its number, once nothing on its disk is of any use.
func (c *Core) checkRetired(self meta.Node) {
	isUseless := self.Replaced && c.Feed.Connected() && c.bare() && !c.aside.busy && len(c.aside.list)+len(c.Raft.Unsaved()) == 0
	if isUseless && c.wasUseless { // The set-aside files have been listed again since its last copy went.
		c.config.OnFatal(ErrCellRetired)
	}
	c.wasUseless = isUseless
}
