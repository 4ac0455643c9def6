package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// rememberedMax bounds each of a Verifier's maps.
	rememberedMax = 1 << 16
	// refusalDelay is how long a refusal takes at least. It hides whether the user exists,
	// paces clients that retry, and gives a new password time to reach this node.
	refusalDelay = time.Second
	// refusalSpacing makes the refusals of an origin that has very many waiting take longer. A crowd that
	// retries then spends its time here, and not in the line for handshakes, ahead of the right passwords.
	refusalSpacing = 4 * time.Millisecond
)

// ErrRefused says that the user does not exist, or has another password.
var ErrRefused = errors.New("wrong user name or password")

// Fingerprint stands for some strings. Each includes the stored hash, which has a random salt and changes
// with the password, so nothing remembered is ever withdrawn. One that includes a password is quick to
// test guesses against, and so is kept only in the memory of nodes.
type Fingerprint [sha256.Size]byte

// A Verifier checks passwords. It never shuts out an origin, since behind a load balancer the right
// and the wrong ones come from one address. It makes attempts cheap, and paces the guesses (pace.go).
//
// It hashes a password once, and remembers the verdict. Once it has seen a user's right
// password, it needs no hash for any other. What must be hashed gets half of the cores. The next
// attempt is one that another node has found right (share.go), or else from the origin with the
// fewest failures, and there for the user with the fewest.
type Verifier struct {
	// Tokens is nil unless single sign-on is configured. Set it before the first login.
	Tokens TokenChecker

	matches func(stored, password string) bool

	mu        sync.Mutex
	right     map[Fingerprint]Fingerprint // the right login, by account
	wrong     map[Fingerprint]struct{}    // logins
	hints     map[Fingerprint]Fingerprint // what other nodes have in right
	freeSlots int                         // how many more hashes may be computed at once
	hashing   map[Fingerprint]bool        // logins
	waiting   []*attempt                  // oldest first
	// suspicion counts the hashes that have failed or may yet, since the verifier was last idle.
	// An origin's total is under an empty user.
	suspicion map[source]int
	failures  failureLog
	refusing  map[string]int        // how many refusals wait, by origin
	lines     map[Fingerprint]*line // by source
}

type source struct{ origin, user string }

type attempt struct {
	source
	account, login Fingerprint // of the user and the stored hash; and of the password too
	wake           chan struct{}
	hasSlot        bool
}

// NewVerifier returns a Verifier that remembers nothing yet.
func NewVerifier() *Verifier {
	return &Verifier{
		matches: matches, freeSlots: max(1, runtime.GOMAXPROCS(0)/2), suspicion: map[source]int{}, refusing: map[string]int{},
		right: map[Fingerprint]Fingerprint{}, wrong: map[Fingerprint]struct{}{}, hashing: map[Fingerprint]bool{},
		hints: map[Fingerprint]Fingerprint{}, lines: map[Fingerprint]*line{},
	}
}

// Verify returns nil if the password is right, and ErrRefused if it is wrong. If ctx ends
// first it returns that error, which is no verdict but counts as a failure. Stored returns the user's current hash,
// or an empty one if there is no such user.
func (v *Verifier) Verify(ctx context.Context, from, user, password string, stored func() string) error {
	for {
		hash := stored()
		verdict := v.judge(ctx, source{from, user}, hash, password)
		if isVerdict := verdict == nil || verdict == ErrRefused; !isVerdict || stored() == hash {
			return verdict
		}
	}
}

// judge is Verify against one stored hash, which may have been replaced by the time it returns.
func (v *Verifier) judge(ctx context.Context, from source, stored, password string) error {
	a := &attempt{source: from, account: fingerprint(from.user, stored), login: fingerprint(from.user, stored, password)}
	err := v.awaitTurn(ctx, a, func() bool { return v.isKnownRight(a, stored, password) })
	began, right := time.Now(), false
	if err == nil {
		right, err = v.check(ctx, a, stored, password)
	}
	if right {
		return nil
	}
	v.NoteFailure(from.origin, from.user)
	if err != nil {
		return err
	}
	v.noteWrong(a)
	return cmp.Or(v.delayRefusal(ctx, from.origin, began), ErrRefused)
}

// CountRight returns how many right passwords are remembered. Each would cost another node a hash.
func (v *Verifier) CountRight() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.right)
}

// VerifyName is Verify for a client that needs no password, so that only its user must exist.
func (v *Verifier) VerifyName(ctx context.Context, from, user string, exists func() bool) error {
	if exists() {
		return nil
	}
	v.NoteFailure(from, user)
	if err := v.delayRefusal(ctx, from, time.Now()); err != nil || exists() {
		return err
	}
	return ErrRefused
}

func (v *Verifier) delayRefusal(ctx context.Context, from string, began time.Time) error {
	waiting := v.countRefusing(from, +1)
	defer v.countRefusing(from, -1)
	return sleep(ctx, max(refusalDelay, time.Duration(waiting)*refusalSpacing)-time.Since(began))
}

func (v *Verifier) countRefusing(from string, change int) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.refusing[from] += change; v.refusing[from] == 0 {
		delete(v.refusing, from)
	}
	return v.refusing[from]
}

func (v *Verifier) noteWrong(a *attempt) {
	v.mu.Lock()
	defer v.mu.Unlock()
	remember(v.wrong, a.login, struct{}{})
}

// isKnownRight is check without a costly hash, and false where that would take one.
func (v *Verifier) isKnownRight(a *attempt, stored, password string) bool {
	if !costly(stored) {
		return v.matches(stored, password)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	right, _ := v.recall(a)
	return right
}

func (v *Verifier) check(ctx context.Context, a *attempt, stored, password string) (right bool, _ error) {
	if !costly(stored) {
		return v.matches(stored, password), nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for {
		if right, known := v.recall(a); known {
			return right, nil
		}
		if v.awaitSlot(ctx, a) {
			return v.hash(a, stored, password), nil
		}
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
	}
}

func (v *Verifier) recall(a *attempt) (right, known bool) {
	if login, known := v.right[a.account]; known {
		return login == a.login, true
	}
	_, known = v.wrong[a.login]
	return false, known
}

// awaitSlot unlocks mu while it waits. It reports false if ctx ends, or the verdict becomes known.
func (v *Verifier) awaitSlot(ctx context.Context, a *attempt) bool {
	a.wake, v.waiting = make(chan struct{}), append(v.waiting, a)
	v.schedule()
	v.mu.Unlock()
	select {
	case <-a.wake:
	case <-ctx.Done():
	}
	v.mu.Lock()
	v.waiting = slices.DeleteFunc(v.waiting, func(other *attempt) bool { return other == a })
	return a.hasSlot
}

// hash uses a slot and gives it back. It unlocks mu while it computes.
func (v *Verifier) hash(a *attempt, stored, password string) (right bool) {
	v.mu.Unlock()
	right = v.matches(stored, password)
	v.mu.Lock()
	if right {
		remember(v.right, a.account, a.login)
		v.suspect(a, -1)
	} else {
		remember(v.wrong, a.login, struct{}{})
	}
	if v.isHinted(a) {
		delete(v.hints, a.account)
	}
	delete(v.hashing, a.login)
	v.freeSlots++
	v.wakeDecided()
	if idle := len(v.waiting)+len(v.hashing) == 0; idle {
		clear(v.suspicion)
	}
	v.schedule()
	return right
}

// wakeDecided ends the wait of the attempts that no longer need a hash.
func (v *Verifier) wakeDecided() {
	v.waiting = slices.DeleteFunc(v.waiting, func(a *attempt) bool {
		_, known := v.recall(a)
		if known {
			close(a.wake)
		}
		return known
	})
}

// schedule gives out the free slots.
func (v *Verifier) schedule() {
	for v.freeSlots > 0 {
		next := -1
		for i, a := range v.waiting {
			// An identical attempt that is under way will spare this one its hash.
			if v.hashing[a.login] {
				continue
			}
			if v.isHinted(a) {
				next = i
				break
			}
			if next < 0 || v.compare(a, v.waiting[next]) < 0 {
				next = i
			}
		}
		if next < 0 {
			return
		}
		a := v.waiting[next]
		v.waiting = slices.Delete(v.waiting, next, next+1)
		v.freeSlots--
		v.hashing[a.login], a.hasSlot = true, true
		v.suspect(a, +1)
		close(a.wake)
	}
}

func (v *Verifier) isHinted(a *attempt) bool { return v.hints[a.account] == a.login }

func (v *Verifier) compare(a, b *attempt) int {
	return cmp.Or(
		cmp.Compare(v.suspicion[source{origin: a.origin}], v.suspicion[source{origin: b.origin}]),
		cmp.Compare(v.suspicion[a.source], v.suspicion[b.source]))
}

func (v *Verifier) suspect(a *attempt, n int) {
	for _, s := range []source{a.source, {origin: a.origin}} {
		remember(v.suspicion, s, v.suspicion[s]+n)
	}
}

// remember forgets an arbitrary entry if the map is full.
func remember[K comparable, V any](m map[K]V, key K, value V) {
	if _, replaces := m[key]; !replaces && len(m) >= rememberedMax {
		for victim := range m {
			delete(m, victim)
			break
		}
	}
	m[key] = value
}

func fingerprint(parts ...string) (f Fingerprint) {
	digest := sha256.New()
	for _, p := range parts {
		digest.Write(binary.AppendUvarint(nil, uint64(len(p))))
		digest.Write([]byte(p))
	}
	digest.Sum(f[:0])
	return f
}
