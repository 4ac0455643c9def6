package session

import "testing"

func TestAnUnusedGrantShutsOutNoOtherSession(t *testing.T) {
	for _, limit := range []int64{5 << 10, 256 << 10, 512 << 20} {
		c := new(Client)
		_, c.receiving = Limits{ReceivingBytes: limit}.accounts()
		idle, other := c.receiving.Holder("/"), c.receiving.Holder("/")
		if idle.Force(c.receivingGrant(100)); !other.Take(100) {
			t.Errorf("under a limit of %d, a grant of %d holds up a small delivery", limit, idle.Held())
		}
	}
}
