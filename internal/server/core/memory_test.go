package core

import "testing"

func TestTheLogsCacheFollowsTheMemoryLimit(t *testing.T) {
	for _, c := range []struct{ messageMiB, limitMiB, wantMiB int64 }{
		{16, 256, 32}, {16, 1 << 10, 32}, {16, 2 << 10, 64}, {16, 64 << 10, 96}, {128, 4 << 10, 768},
	} {
		if got := int64(CacheBytesFor(c.messageMiB<<20, c.limitMiB<<20)); got != c.wantMiB<<20 {
			t.Errorf("%+v: got %d MiB", c, got>>20)
		}
	}
}
