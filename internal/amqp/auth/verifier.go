package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"
)

// rememberedMax bounds the successful logins that a Verifier remembers.
const rememberedMax = 4096

// fingerprint stands for a user, a stored hash and a password, under a key
// that only this process has. Changing a password changes the stored hash, so
// nothing remembered ever needs to be withdrawn.
type fingerprint [sha256.Size]byte

// A Verifier checks passwords. It remembers successes, hashes once for
// identical logins that arrive together, and leaves half of the cores to other
// work however many wrong passwords arrive.
type Verifier struct {
	key     [32]byte
	slots   chan struct{} // one token for each hash being computed
	matches func(stored, password string) bool

	mu         sync.Mutex
	remembered map[fingerprint]struct{}
	running    map[fingerprint]chan struct{} // closed when that attempt ends
}

// NewVerifier returns a Verifier that remembers nothing yet.
func NewVerifier() *Verifier {
	v := &Verifier{
		slots:      make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		matches:    matches,
		remembered: make(map[fingerprint]struct{}),
		running:    make(map[fingerprint]chan struct{}),
	}
	rand.Read(v.key[:])
	return v
}

// Verify reports whether password fits the stored hash. For a user who does
// not exist, pass an empty hash: the refusal then takes as long as any other.
// If ctx ends while the attempt waits for its turn, the answer is false.
func (v *Verifier) Verify(ctx context.Context, user, stored, password string) bool {
	f := v.fingerprint(user, stored, password)
	for {
		known, other := v.begin(f)
		if known {
			return true
		}
		if other == nil {
			break
		}
		// If the other attempt fails, or gives up, this one makes its own.
		select {
		case <-other:
		case <-ctx.Done():
			return false
		}
	}
	ok := false
	select {
	case v.slots <- struct{}{}:
		ok = v.matches(stored, password)
		<-v.slots
	case <-ctx.Done():
	}
	v.end(f, ok)
	return ok
}

// begin finds a remembered success, or an identical attempt to wait for.
// If there is neither, the caller's attempt is now running.
func (v *Verifier) begin(f fingerprint) (known bool, other <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, ok := v.remembered[f]; ok {
		return true, nil
	}
	if ended, ok := v.running[f]; ok {
		return false, ended
	}
	v.running[f] = make(chan struct{})
	return false, nil
}

func (v *Verifier) end(f fingerprint, ok bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if ok {
		if len(v.remembered) >= rememberedMax {
			for victim := range v.remembered { // an arbitrary one
				delete(v.remembered, victim)
				break
			}
		}
		v.remembered[f] = struct{}{}
	}
	close(v.running[f])
	delete(v.running, f)
}

func (v *Verifier) fingerprint(parts ...string) (f fingerprint) {
	mac := hmac.New(sha256.New, v.key[:])
	for _, p := range parts {
		mac.Write(binary.AppendUvarint(nil, uint64(len(p))))
		mac.Write([]byte(p))
	}
	mac.Sum(f[:0])
	return f
}
