package room

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A disk is low on room with less than lowBytesMax free, or a lowShare-th of a smaller one.
const (
	lowBytesMax = 1 << 30
	lowShare    = 20
)

// Ledger follows the free space of one disk between measurements. The cells of a machine share it, each from its own loop.
// The zero value is ready.
type Ledger struct {
	mu       sync.Mutex
	accounts map[ident.Cell]*Account
	// measured is the latest measurement, and begun counts those that have begun.
	measured Measurement
	begun    uint64
	// spentBytes is all that has ever been written.
	spentBytes int64
	// twiceBytes were under way at the latest measurement, which has probably seen them too.
	twiceBytes int64

	// balance is read for every frame and every append, and so needs no lock.
	balance atomic.Pointer[Balance]
}

// Balance sums up a Ledger.
type Balance struct {
	// FreeBytes is what was measured, less what has been spent or booked since.
	FreeBytes                  int64
	BookedBytes, ReservedBytes int64
	// Low is the disk's alarm. It begins under LowMarkBytes, and ends an eighth above that.
	Low          bool
	LowMarkBytes int64
	// Cells counts those that take messages. The first of several has only the metadata.
	Cells int64
}

// Measurement is one look at the file system.
type Measurement struct {
	FreeBytes, TotalBytes int64
	// IsRefused says that the disk would not give any of those free bytes.
	IsRefused bool

	number     uint64
	spentBytes int64 // the ledger's, when it began
}

// Account is one cell's part of a Ledger.
type Account struct {
	ledger                        *Ledger
	cell                          ident.Cell
	systemBytes, bookedBytes      int64
	reservedBytes, earmarkedBytes int64
	// isRefused says that the disk gives the cell no room, whatever it reports. Then it has none for any cell.
	isRefused bool
}

// Open returns a new account for a cell. Whatever an earlier run of that cell had booked or reserved is free again.
func (l *Ledger) Open(cell ident.Cell) *Account {
	a := &Account{ledger: l, cell: cell}
	l.change(func() {
		if l.accounts == nil {
			l.accounts = map[ident.Cell]*Account{}
		}
		l.accounts[cell] = a
	})
	return a
}

// change runs f under the lock, and strikes the balance.
func (l *Ledger) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	b := Balance{LowMarkBytes: min(lowBytesMax, l.measured.TotalBytes/lowShare), Cells: int64(max(len(l.accounts)-1, 1))}
	var earmarkedBytes int64
	var isRefused bool
	for _, a := range l.accounts {
		isRefused = isRefused || a.isRefused
		earmarkedBytes += a.earmarkedBytes
		if a.bookedBytes < 0 || a.reservedBytes < 0 {
			panic(fmt.Sprintf("cell %d has booked %d bytes and reserved %d", a.cell, a.bookedBytes, a.reservedBytes))
		}
		b.BookedBytes, b.ReservedBytes = b.BookedBytes+a.bookedBytes, b.ReservedBytes+a.reservedBytes
		b.LowMarkBytes = max(b.LowMarkBytes, a.systemBytes)
	}
	b.ReservedBytes += max(earmarkedBytes, 0)
	b.FreeBytes = max(0, l.measured.FreeBytes-max(0, l.spentBytes-l.measured.spentBytes+b.BookedBytes-l.twiceBytes))
	if isRefused {
		b.FreeBytes = 0
	}
	mark := b.LowMarkBytes
	if old := l.balance.Load(); old != nil && old.Low {
		mark += mark / 8
	}
	b.Low = l.measured.number > 0 && b.FreeBytes < mark
	l.balance.Store(&b)
}

// Close frees what the account has booked and reserved.
func (a *Account) Close() {
	a.ledger.change(func() {
		if a.ledger.accounts[a.cell] == a {
			delete(a.ledger.accounts, a.cell)
		}
	})
}

// Balance returns that of the whole disk.
func (a *Account) Balance() *Balance { return a.ledger.balance.Load() }

// SetSystemBytes gives the size of the cell's system account. The alarm always begins before that is needed.
func (a *Account) SetSystemBytes(bytes int64) { a.ledger.change(func() { a.systemBytes = bytes }) }

// Spend counts bytes that were just written, until a measurement shows them. What is
// freed counts as room only once it is measured, since another program may take it first.
func (a *Account) Spend(bytes int64) { a.ledger.change(func() { a.ledger.spentBytes += bytes }) }

// Book takes room for a write, from when it is decided until release is called.
func (a *Account) Book(bytes int64) (release func()) {
	a.ledger.change(func() { a.bookedBytes += bytes })
	return func() { a.ledger.change(func() { a.bookedBytes -= bytes }) }
}

// Reserve adds to the room that is kept from publishers for copies that have yet to arrive. A negative size takes from it.
func (a *Account) Reserve(bytes int64) { a.ledger.change(func() { a.reservedBytes += bytes }) }

// Earmark sets what the cell is to gain in a drain, beyond what is reserved. If it is to lose, that offsets its siblings' gains.
func (a *Account) Earmark(bytes int64) { a.ledger.change(func() { a.earmarkedBytes = bytes }) }

// BeginMeasurement is called before the file system is asked. The caller fills in the answer, and passes it to Measured.
func (a *Account) BeginMeasurement() Measurement {
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begun++
	return Measurement{number: l.begun, spentBytes: l.spentBytes}
}

// Measured takes a measurement, unless one that began later has ended already.
//
// It may have seen any part of the writes that were under way. So the ledger keeps its
// own figure if that would explain the measurement, and else takes the nearest that would.
func (a *Account) Measured(m Measurement) {
	l := a.ledger
	l.change(func() {
		a.isRefused = m.IsRefused
		if m.number > l.measured.number {
			before := l.balance.Load()
			underWay := l.spentBytes - m.spentBytes + before.BookedBytes
			l.measured, l.twiceBytes = m, min(max(before.FreeBytes-(m.FreeBytes-underWay), 0), underWay)
		}
	})
}
