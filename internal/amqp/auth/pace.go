package auth

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// To delay refusals does not slow a guesser down, since it can take silence for a no. So the attempts for one user
// from one origin are judged in turn, right and wrong alike, and a new wrong password holds up the next. An attempt
// that is abandoned before its turn is never judged, and so tells its sender nothing.
//
// A right password costs those behind it no time, and neither does one that has been refused before.
// So clients wait only while somebody at their own address keeps trying new passwords for their own user.

const (
	// guessSpacing is how long a new wrong password holds up the next attempt.
	guessSpacing = 20 * time.Millisecond
	// turnWaitMax is the longest wait for a turn, so that a crowd of guessers can delay a right password but not keep it out.
	turnWaitMax = 20 * time.Second
	// A client that gives up before it reaches the head of a long line would never get in, however often it tried.
	// So while more than drawAbove attempts wait, one is drawn by lot every drawSpacing, and judged out of turn.
	drawAbove   = 100
	drawSpacing = 100 * time.Millisecond
	// After guessesFree new passwords, each within guessMemory of the last, every attempt first waits for refusalDelay.
	guessesFree = 10
	guessMemory = 30 * time.Second
)

// line is the attempts of one source. Verifier.mu guards all but turn.
type line struct {
	turn      chan struct{} // full while an attempt has the turn, or holds up the next
	doubtful  int           // how many of the waiting attempts may be wrong
	guesses   int
	lastGuess Fingerprint // a login
	guessedAt time.Time
	lots      []chan struct{} // of the attempts that wait for the turn; one is closed when it is drawn
	drawing   bool
}

func (l *line) recentGuesses() int {
	if time.Since(l.guessedAt) > guessMemory {
		return 0
	}
	return l.guesses
}

// awaitTurn returns nil once an attempt may be judged. isRight says whether it is right, if that takes no hash to tell.
func (v *Verifier) awaitTurn(ctx context.Context, a *attempt, isRight func() bool) error {
	right := isRight()
	l, guessing := v.lineFor(a, right)
	if l == nil {
		return nil
	}
	if !right {
		defer v.leave(l)
	}
	if guessing {
		if err := sleep(ctx, refusalDelay); err != nil {
			return err
		}
	}
	overdue := time.NewTimer(turnWaitMax)
	defer overdue.Stop()
	drawn := v.addLot(l)
	defer v.removeLot(l, drawn)
	select {
	case l.turn <- struct{}{}:
	case <-drawn:
		return nil
	case <-overdue.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
	if isRight() || !v.noteGuess(l, a) {
		<-l.turn
	} else {
		time.AfterFunc(guessSpacing, func() { <-l.turn })
	}
	return nil
}

// lineFor returns the line in which an attempt must wait, or nil if it need not. It need not if it has been refused before,
// or if it would have its turn at once and hold up nobody. A crowd of right passwords thus does not pass in single file.
func (v *Verifier) lineFor(a *attempt, right bool) (_ *line, guessing bool) {
	key := fingerprint(a.origin, a.user)
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, refused := v.wrong[a.login]; refused {
		return nil, false
	}
	l := v.lines[key]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		remember(v.lines, key, l)
	}
	guessing = l.recentGuesses() >= guessesFree
	isClear := l.doubtful == 0 && time.Since(l.guessedAt) >= guessSpacing
	if !guessing && (right && isClear || a.login == l.lastGuess) {
		return nil, false
	}
	if !right {
		l.doubtful++
	}
	return l, guessing
}

func (v *Verifier) leave(l *line) {
	v.mu.Lock()
	defer v.mu.Unlock()
	l.doubtful--
}

func (v *Verifier) addLot(l *line) chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	lot := make(chan struct{})
	if l.lots = append(l.lots, lot); len(l.lots) > drawAbove && !l.drawing {
		l.drawing = true
		time.AfterFunc(drawSpacing, func() { v.draw(l) })
	}
	return lot
}

func (v *Verifier) removeLot(l *line, lot chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i := slices.Index(l.lots, lot); i >= 0 {
		l.lots = slices.Delete(l.lots, i, i+1)
	}
}

func (v *Verifier) draw(l *line) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if l.drawing = len(l.lots) > drawAbove; l.drawing {
		i := rand.IntN(len(l.lots))
		close(l.lots[i])
		l.lots = slices.Delete(l.lots, i, i+1)
		time.AfterFunc(drawSpacing, func() { v.draw(l) })
	}
}

// noteGuess counts an attempt that may be wrong, and reports whether it is a new one.
func (v *Verifier) noteGuess(l *line, a *attempt) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if _, refused := v.wrong[a.login]; refused || a.login == l.lastGuess {
		return false
	}
	l.guesses, l.lastGuess, l.guessedAt = l.recentGuesses()+1, a.login, time.Now()
	return true
}

// sleep starts no timer that is already due. That would do no harm here, but under testing/synctest
// two of them at once crash the race detector: journal/race-detector.md.
func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
