package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"sync"
)

const (
	// VoucherBytes is the size of a voucher. A list of them is their bytes, end to end.
	VoucherBytes = 16
	// VouchersMax is how many a node keeps. The oldest make room.
	VouchersMax = 1 << 20
)

// A voucher says that some node has found a login right by bcrypt, so that no other has to. It is a MAC of the login's
// Fingerprint, under a key from the cluster secret. Whoever has that key can forge one, and can test guesses
// against one quickly. journal/logins-after-a-move.md has the threat model.
type voucher [VoucherBytes]byte

func voucherFor(key []byte, login Fingerprint) voucher {
	mac := hmac.New(sha256.New, key)
	mac.Write(login[:])
	return voucher(mac.Sum(nil))
}

// Vouchers are those that a node holds. The zero value is empty, and any goroutine may use it.
type Vouchers struct {
	// onLearn, if set, is called after new ones have come.
	onLearn func()

	mu sync.Mutex
	// ring has the latest of all that were ever added, each at its number modulo VouchersMax.
	ring   []voucher
	added  uint64
	held   map[voucher]struct{}
	unsent []byte
}

func (s *Vouchers) has(v voucher) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.held[v]
	return ok
}

// Learn adds a list. If passOn is set, TakeUnsent will return those that were new.
func (s *Vouchers) Learn(list []byte, passOn bool) {
	if anyIsNew := s.add(list, passOn); anyIsNew && s.onLearn != nil {
		s.onLearn()
	}
}

func (s *Vouchers) add(list []byte, passOn bool) (anyIsNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[voucher]struct{}{}
	}
	for ; len(list) >= VoucherBytes; list = list[VoucherBytes:] {
		v := voucher(list)
		if _, isHeld := s.held[v]; isHeld {
			continue
		}
		if at := s.added % VouchersMax; s.added < VouchersMax {
			s.ring = append(s.ring, v)
		} else {
			delete(s.held, s.ring[at])
			s.ring[at] = v
		}
		s.held[v], s.added, anyIsNew = struct{}{}, s.added+1, true
		if passOn && len(s.unsent) < VouchersMax*VoucherBytes {
			s.unsent = append(s.unsent, v[:]...)
		}
	}
	return anyIsNew
}

// TakeUnsent returns up to some number of the vouchers that other nodes are to be told of, and will not return those again.
func (s *Vouchers) TakeUnsent(most int) (list []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end := min(len(s.unsent), most*VoucherBytes)
	if list, s.unsent = slices.Clone(s.unsent[:end]), s.unsent[end:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return list
}

// Count is how many are held.
func (s *Vouchers) Count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.ring)
}

// Page lists up to some number of them, in the order in which they came, from the one with a given number on.
// Next is the number that follows. A page ends where the numbers reach a multiple of VouchersMax.
func (s *Vouchers) Page(from uint64, most int) (list []byte, next uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from = min(max(from, s.added-uint64(len(s.ring))), s.added)
	next = min(from+uint64(most), s.added, (from/VouchersMax+1)*VouchersMax)
	for number := from; number < next; number++ {
		list = append(list, s.ring[number%VouchersMax][:]...)
	}
	return list, next
}
