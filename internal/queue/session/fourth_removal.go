package session

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// Under version.Fourth a Seal drops the queue's dead letters and results. So a removal waits while they leave, and drops them
// only if they are turned away. With KeepLetters it gives ErrNotEmpty, and the queue ends by itself once they have left.

// letterWaits is that part of a removal.
type letterWaits struct {
	letters *letterWait // nil once that is over, and for a Purge, which leaves them alone
	// results is the wait for the messages of commits. It begins each time that a Seal meets some, which passings counts.
	results  *letterWait
	passings int
	// dropsLetters says that the wait for letters was in vain.
	dropsLetters bool
}

func (r *removal) awaitLettersFirst(rule LetterRule) {
	if rule == AwaitLetters {
		r.letters = new(letterWait)
		r.command.Options |= queue.SparesResults
	}
	if rule != DropLetters {
		r.excess = new(letterWait)
	}
}

// waitForLetters takes the answer to a claim, and reports whether the Seal must not be sent yet.
func (r *removal) waitForLetters(claim queue.Result, now time.Duration) bool {
	if r.letters != nil && !r.letters.look(claim, now) {
		if r.waitsOn(r.letters, r.queue.session().lettersRefused) {
			return true
		}
		r.dropsLetters = true
	}
	r.letters = nil
	return false
}

func (r *removal) beginWaitForResults() {
	if r.passings > 0 { // Commits keep coming. A firm claim keeps further ones out.
		r.overtaken++
	}
	r.passings, r.results = r.passings+1, new(letterWait)
	r.claim()
}

// awaitResults is followed by another wait for letters, since those commits may also have rejected messages.
func (r *removal) awaitResults(claim queue.Result, now time.Duration) {
	if !r.results.look(claim, now) {
		if r.waitsOn(r.results, r.queue.session().resultsRefused) {
			return
		}
		r.command.Options &^= queue.SparesResults
	}
	if r.results = nil; !r.dropsLetters {
		r.letters = new(letterWait)
	}
	r.claim()
}
