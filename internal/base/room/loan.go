package room

// A backlog is often worked off by messages that go back into it: a job that its worker publishes again, or a letter that returns from
// a retry queue. Each frees as much as it takes, but only after it has been saved. So a queue that is too large for its floor may borrow.
//
// Its debt is what it holds above the size at which it began to borrow. So the debt is repaid as messages leave, and a loop that
// does not grow can go round for ever. A vhost's debts count together. A queue's own count twice, so it leaves some room for the next.

// loan is a holding's. The zero value is none.
type loan struct {
	isOpen    bool
	fromBytes int64
}

// DebtBytes returns what the copy has borrowed and not repaid.
func (h *Holding) DebtBytes() int64 { return h.debtAt(h.bytes) }

func (h *Holding) debtAt(bytes int64) int64 {
	if !h.loan.isOpen {
		return 0
	}
	return max(bytes-h.loan.fromBytes, 0)
}

// OpenLoan counts as debt what the copy comes to hold beyond a size, which is at least its own. A loan that is open stays as it is.
func (h *Holding) OpenLoan(fromBytes int64) {
	if !h.loan.isOpen {
		h.loan = loan{isOpen: true, fromBytes: max(fromBytes, h.bytes)}
	}
}

// CloseLoan forgives the copy's debt, if it has one.
func (h *Holding) CloseLoan() {
	if h.loan.isOpen {
		h.floor.debtBytes -= h.DebtBytes()
		h.loan = loan{}
	}
}

// CoverLoan returns the free space that a disk must have for the copy to grow by so many bytes on its loan.
//
// The records of deaths are a debt that only acks repay. So a letter for consumers who have nothing left to take gets the share of consumedTransit.
func (h *Holding) CoverLoan(bytes int64, isAwaitedLetter bool) int64 {
	othersBytes := h.floor.debtBytes - h.DebtBytes()
	cover := othersBytes + 2*max(h.debtAt(h.bytes+bytes), bytes)
	if isAwaitedLetter && h.hasConsumer {
		return cover / consumedTransit
	}
	return cover
}
