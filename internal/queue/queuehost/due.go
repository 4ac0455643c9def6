package queuehost

// A full queue turns dead letters away, and their source offers them again. For a while after such an offer more letters are due,
// so gateways do not take the queue for empty at once. See journal/bugs/poller-starves-behind-a-short-target.md.

func (l *leader) noteLetters(b *batch) {
	if b.lettersFrom != 0 && l.state().Inbox().HasRefused(b.lettersFrom) {
		l.lettersDueUntil = l.now() + retryAfter
	}
}

func (l *leader) lettersAreDue() bool { return l.lettersDueUntil != 0 && l.now() < l.lettersDueUntil }
