package auth

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"
)

var testKey, nextKey = []byte("a key"), []byte("the next key")

// vouchedElsewhere returns what another node sends once it has found a password right, or claims to.
func vouchedElsewhere(key []byte, user, stored, password string) []byte {
	other := NewVerifier()
	other.SetKeys(key)
	other.NotePassword(user, stored, password)
	return other.Vouchers.TakeUnsent(10)
}

func TestAPasswordIsHashedOnceAmongNodes(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.expect("here", "ann", "pw", nil, hashTime)
		d.expect("here", "bob", "wrong", ErrRefused, refusalDelay)
		if sent := d.Vouchers.TakeUnsent(10); !bytes.Equal(sent, vouchedElsewhere(testKey, "ann", "pw", "pw")) {
			t.Errorf("it vouches for %x", sent)
		}
		d.Vouchers.Learn(vouchedElsewhere(testKey, "cat", "pw", "pw"), false)
		d.expect("here", "cat", "pw", nil, 0)
		d.expect("here", "cat", "wrong", ErrRefused, refusalDelay)
		if d.hashes.Load() != 2 || len(d.Vouchers.TakeUnsent(10)) > 0 {
			t.Errorf("%d hashes, or it has vouched for what it was only told", d.hashes.Load())
		}
	})
}

func TestAVoucherCountsOnlyForItsUserAndPresentHash(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.Vouchers.Learn(vouchedElsewhere(testKey, "ann", "old", "old"), false)
		if err := d.Verify(d.t.Context(), "here", "ann", "old", is("old")); err != nil || d.hashes.Load() > 0 {
			t.Fatalf("before the change: %v, after %d hashes", err, d.hashes.Load())
		}
		d.expect("here", "ann", "old", ErrRefused, refusalDelay+guessSpacing)
		if err := d.Verify(d.t.Context(), "here", "ann", "old", is("")); !errors.Is(err, ErrRefused) {
			t.Errorf("after the deletion: %v", err)
		}
		d.Vouchers.Learn(vouchedElsewhere(testKey, "bob", "pw", "other"), false)
		d.expect("here", "cat", "other", ErrRefused, refusalDelay)
	})
}

func TestAForgedVoucherEndsWithItsKey(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.Vouchers.Learn(vouchedElsewhere([]byte("a stranger's"), "ann", "pw", "forged"), false)
		d.expect("here", "ann", "forged", ErrRefused, refusalDelay)

		d.Vouchers.Learn(vouchedElsewhere(testKey, "bob", "pw", "forged"), false)
		d.expect("here", "bob", "forged", nil, 0)
		d.SetKeys(nextKey, testKey)
		d.expect("here", "bob", "forged", nil, 0)
		d.SetKeys(nextKey)
		d.expect("here", "bob", "forged", ErrRefused, refusalDelay)
		d.expect("here", "bob", "pw", nil, hashTime)
	})
}

func TestANodeBelievesItsOwnHashAndVouchesForItUnderANewKey(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.expect("here", "ann", "pw", nil, hashTime)
		d.Vouchers.Learn(vouchedElsewhere(testKey, "ann", "pw", "forged"), false)
		d.expect("here", "ann", "forged", ErrRefused, refusalDelay)
		d.Vouchers.TakeUnsent(10)
		if d.SetKeys(nextKey, testKey); !bytes.Equal(d.Vouchers.TakeUnsent(10), vouchedElsewhere(nextKey, "ann", "pw", "pw")) {
			t.Error("it has not vouched for the password again")
		}
	})
}

func TestAVoucherDoesNotTakeAGuessPastTheLine(t *testing.T) {
	withDesk(t, func(d *desk) {
		d.Vouchers.Learn(vouchedElsewhere(testKey, "ann", "pw", "pw"), false)
		guess := func(password string) error {
			ctx, cancel := context.WithTimeout(d.t.Context(), guessSpacing+time.Millisecond)
			defer cancel()
			return d.Verify(ctx, "here", "ann", password, is("pw"))
		}
		for i := range 2 * guessesFree {
			_ = guess(fmt.Sprint(i))
		}
		if guess("pw") == nil {
			t.Error("a guesser who takes silence for a no was told at once that it was right")
		}
	})
}

func TestTheOldestVouchersMakeRoom(t *testing.T) {
	var s, copied Vouchers
	numbered := func(i uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 8), i) }
	for i := range uint64(VouchersMax + 5) {
		s.Learn(numbered(i), false)
	}
	for list, next := s.Page(0, 100_000); len(list) > 0; list, next = s.Page(next, 100_000) {
		copied.Learn(list, false)
	}
	for _, s := range []*Vouchers{&s, &copied} {
		if s.Count() != VouchersMax || len(s.held) != VouchersMax || s.has(voucher(numbered(4))) || !s.has(voucher(numbered(5))) || !s.has(voucher(numbered(VouchersMax+4))) {
			t.Errorf("it holds %d, and not just the latest", len(s.held))
		}
	}
}
