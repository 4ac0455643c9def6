package broker

import "github.com/drover-mq/drover/internal/base/invariant"

// steps runs a channel's operations and publishes in the order called. An operation runs alone, once the publishes before it
// are on their way to their queues. What is called meanwhile waits here.
type steps struct {
	waiting    []step
	operations int    // among those
	answered   uint64 // operations
	// isBusy says that an operation is running, and isAdvancing that the channel is taking steps.
	isBusy, isAdvancing bool
}

type step struct {
	operation bool // otherwise a publish
	run       func()
}

func (s *steps) isIdle() bool { return !s.isBusy && len(s.waiting) == 0 }

func (s *steps) publishes() int { return len(s.waiting) - s.operations }

func (s *steps) add(next step) {
	s.waiting = append(s.waiting, next)
	if next.operation {
		s.operations++
	}
}

// hasNext reports whether a step may run, given whether some publish has yet to be handed to its queues.
func (s *steps) hasNext(isResolving bool) bool {
	return len(s.waiting) > 0 && !s.isBusy && !(s.waiting[0].operation && isResolving)
}

func (s *steps) takeNext() step {
	next := s.waiting[0]
	s.waiting[0] = step{}
	s.waiting = s.waiting[1:]
	if next.operation {
		s.operations--
	}
	return next
}

func (s *steps) beginOperation() {
	if invariant.Audits && s.isBusy {
		invariant.Broken("operation %d begins during another", s.answered+1)
	}
	s.isBusy = true
}
