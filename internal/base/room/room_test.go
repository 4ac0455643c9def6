package room

import "testing"

func measure(a *Account, freeBytes int64) {
	m := a.BeginMeasurement()
	m.FreeBytes, m.TotalBytes = freeBytes, 2000
	a.Measured(m)
}

func TestCellsShareOneBalance(t *testing.T) {
	var l Ledger
	a, b := l.Open(0), l.Open(1)
	stale := b.BeginMeasurement()
	measure(a, 1000)
	b.Measured(stale)
	a.Spend(300)
	b.Book(650)
	b.Reserve(40)
	if got, want := *a.Balance(), (Balance{FreeBytes: 50, BookedBytes: 650, ReservedBytes: 40, Low: true, LowMarkBytes: 100, Cells: 1}); got != want {
		t.Errorf("the balance is %+v, want %+v", got, want)
	}
	l.Open(1)
	if got, want := *a.Balance(), (Balance{FreeBytes: 700, LowMarkBytes: 100, Cells: 1}); got != want {
		t.Errorf("after a cell's restart the balance is %+v, want %+v", got, want)
	}
}

func TestNoWindowsReachIntoAReservation(t *testing.T) {
	const aboveLowBytes, senders = 10_000, 3
	for reserved := int64(1); reserved < 2*aboveLowBytes; reserved += 37 {
		b := Balance{ReservedBytes: reserved, LowMarkBytes: 1000, Cells: 2}
		o := b.Offer(Log{AboveLowBytes: aboveLowBytes, LargestBytes: 5500, BurstBytes: 1 << 30}, senders)
		if left := max(aboveLowBytes-reserved, 0); b.Cells*senders*o.WindowBytes > left || o.LargestBytes > left || o.Level == Full {
			t.Fatalf("with %d bytes reserved the offer is %+v", reserved, o)
		}
	}
}

func TestAVHostOfManyQueuesLeavesRoomForAnotherAndGetsNoMoreAfterARestart(t *testing.T) {
	const startBytes, messageBytes = 16 << 20, 1000
	freeBytes, held := int64(startBytes), make([]int64, 500)
	hoard := func() *Floors {
		fs, holdings := new(Floors), make([]Holding, len(held))
		for i := range held {
			holdings[i] = fs.Join("hoarder")
			holdings[i].Set(held[i], false)
		}
		for n := range 100 * len(held) {
			if i := n % len(held); holdings[i].Cover(messageBytes, false) <= freeBytes {
				held[i], freeBytes = held[i]+messageBytes, freeBytes-messageBytes
				holdings[i].Set(held[i], false)
			}
		}
		return fs
	}
	taken := hoard().Bytes()
	if taken == 0 || taken > startBytes/floorShare {
		t.Fatalf("it took %d bytes", taken)
	}
	fs := hoard()
	if other := fs.Join("other"); fs.Bytes() != taken || other.Cover(100*messageBytes, false) > freeBytes {
		t.Errorf("it held %d bytes and now holds %d, which leaves %d", taken, fs.Bytes(), freeBytes)
	}
}
