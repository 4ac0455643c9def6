package room

import "testing"

func TestAVHostsLoansLeaveRoomForItsNextQueueAndForOtherVHosts(t *testing.T) {
	const startBytes, backlogBytes, messageBytes = 16 << 20, 1 << 30, 1000
	var fs Floors
	freeBytes, holdings := int64(startBytes), make([]Holding, 10)
	for i := range holdings {
		h := &holdings[i]
		*h = fs.Join("borrower")
		h.Set(backlogBytes, true)
		for h.OpenLoan(h.bytes); h.CoverLoan(messageBytes, false) <= freeBytes; h.OpenLoan(h.bytes) {
			h.Set(h.bytes+messageBytes, true)
			freeBytes -= messageBytes
		}
		if h.DebtBytes() == 0 && i < 5 || freeBytes < startBytes/2 {
			t.Fatalf("queue %d borrowed %d bytes, which leaves %d", i, h.DebtBytes(), freeBytes)
		}
	}
	for i := range holdings {
		holdings[i].Set(backlogBytes, true)
	}
	if cover := holdings[0].CoverLoan(messageBytes, false); cover != 2*messageBytes {
		t.Errorf("once all is repaid, a message needs %d bytes", cover)
	}
	for i := range holdings {
		holdings[i].Set(2*backlogBytes, true)
		fs.Leave(&holdings[i]) // It panics if a debt is left behind.
	}
}
