package auth

import (
	"cmp"
	"container/list"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"
	"time"
)

const (
	// rememberedMax bounds the successful logins that a Verifier remembers, and
	// originsMax the origins whose failures it does.
	rememberedMax = 1 << 16
	originsMax    = 1 << 13

	freeFailures    = 20
	failureForgiven = 500 * time.Millisecond
)

// fingerprint stands for a user, a stored hash and a password, under a key
// that only this process has. Changing a password changes the stored hash, so
// nothing remembered ever needs to be withdrawn.
type fingerprint [sha256.Size]byte

// A Verifier checks passwords. It remembers successes, leaves half of the cores to
// other work however many wrong passwords arrive, and limits the guesses of each origin.
//
// Attempts wait in one line for each origin. The next to be hashed is from the origin with
// the fewest recent failures, so a flood delays the others by one hash. After freeFailures,
// an origin gets one attempt for each failureForgiven.
//
// To answer a remembered login at once would let a guesser try any number of
// passwords, and take silence for a no. So it skips the line only if it has succeeded
// from the same origin. From elsewhere it waits for its turn, and then skips the hash.
type Verifier struct {
	key     [32]byte
	matches func(stored, password string) bool

	mu         sync.Mutex
	freeSlots  int // how many more hashes may be computed at once
	remembered map[fingerprint]struct{}
	running    map[fingerprint]bool
	origins    map[string]*origin // those with failures or attempts
	arrived    uint64
	retry      *time.Timer // for when an origin that is held back may go on
	failures   failureLog
}

type origin struct {
	line    list.List // of *attempt
	running int
	// clearAt is when all of its failures will have been forgiven.
	clearAt time.Time
}

type attempt struct {
	login  fingerprint
	number uint64
	turn   chan struct{} // closed when it has a slot
}

// NewVerifier returns a Verifier that remembers nothing yet.
func NewVerifier() *Verifier {
	v := &Verifier{
		matches: matches, freeSlots: max(1, runtime.GOMAXPROCS(0)/2),
		remembered: map[fingerprint]struct{}{}, running: map[fingerprint]bool{}, origins: map[string]*origin{},
	}
	rand.Read(v.key[:])
	return v
}

// Verify reports whether password fits the stored hash. For a user who does
// not exist, pass an empty hash: the refusal then takes as long as any other.
// If ctx ends while the attempt waits for its turn, the answer is false.
func (v *Verifier) Verify(ctx context.Context, from, user, stored, password string) bool {
	login, loginFrom := v.fingerprint(user, stored, password), v.fingerprint(user, stored, password, from)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.knows(loginFrom) {
		return true
	}
	if !v.awaitTurn(ctx, from, login) {
		return false
	}
	ok := v.knows(login)
	if !ok {
		v.mu.Unlock()
		ok = v.matches(stored, password)
		v.mu.Lock()
	}
	o := v.origins[from]
	if ok {
		v.remember(login, loginFrom)
	} else {
		o.clearAt = later(o.clearAt, time.Now()).Add(failureForgiven)
		v.failures.add(from, user)
	}
	delete(v.running, login)
	o.running--
	v.freeSlots++
	v.schedule()
	return ok
}

// awaitTurn reports whether the attempt has been given a slot. It unlocks mu while it waits.
func (v *Verifier) awaitTurn(ctx context.Context, from string, login fingerprint) bool {
	o := v.origins[from]
	if o == nil {
		o = new(origin)
		v.origins[from] = o
	}
	v.arrived++
	a := &attempt{login, v.arrived, make(chan struct{})}
	place := o.line.PushBack(a)
	v.schedule()
	v.mu.Unlock()
	select {
	case <-a.turn:
	case <-ctx.Done():
	}
	v.mu.Lock()
	select {
	case <-a.turn:
		return true
	default:
		o.line.Remove(place)
		return false
	}
}

// schedule gives out the free slots.
func (v *Verifier) schedule() {
	for v.freeSlots > 0 {
		o := v.nextOrigin(time.Now())
		if o == nil {
			return
		}
		a := o.line.Remove(o.line.Front()).(*attempt)
		v.running[a.login] = true
		o.running++
		v.freeSlots--
		close(a.turn)
	}
}

// nextOrigin returns the origin whose turn it is, if any. It forgets those with nothing
// against them, and sets the timer if one is held back.
func (v *Verifier) nextOrigin(now time.Time) (best *origin) {
	for name, o := range v.origins {
		switch {
		case o.line.Len() == 0:
			if o.running == 0 && (o.clearAt.Before(now) || len(v.origins) > originsMax) {
				delete(v.origins, name)
			}
		case o.debt(now) >= freeFailures:
			v.retryLater()
		case v.running[o.first().login]: // An identical attempt may spare this one its hash.
		case best == nil || cmp.Or(cmp.Compare(o.debt(now), best.debt(now)), cmp.Compare(o.first().number, best.first().number)) < 0:
			best = o
		}
	}
	return best
}

func (o *origin) first() *attempt { return o.line.Front().Value.(*attempt) }

// debt counts the failures that are not yet forgiven, and the attempts that may become failures.
func (o *origin) debt(now time.Time) int {
	owed := max(o.clearAt.Sub(now), 0)
	return int((owed+failureForgiven-1)/failureForgiven) + o.running
}

func (v *Verifier) retryLater() {
	if v.retry != nil {
		return
	}
	v.retry = time.AfterFunc(failureForgiven/4, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.retry = nil
		v.schedule()
	})
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (v *Verifier) knows(f fingerprint) bool {
	_, known := v.remembered[f]
	return known
}

func (v *Verifier) remember(logins ...fingerprint) {
	for victim := range v.remembered { // arbitrary ones
		if len(v.remembered)+len(logins) <= rememberedMax {
			break
		}
		delete(v.remembered, victim)
	}
	for _, f := range logins {
		v.remembered[f] = struct{}{}
	}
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
