package health

import "time"

const (
	// StandstillAfter is how long a wait must get nowhere before anybody is advised to end it at the risk of loss.
	StandstillAfter = 5 * time.Second
	// progressMemory is how long a standstill lasts before Progress begins afresh, so that it notices a second, smaller wait.
	progressMemory = time.Minute
)

// Progress watches a count of things that wait. They make progress while the count reaches new heights, as when copies
// start one by one, or new lows after that. A count that only swings, as when one queue keeps losing its leader, stands still.
type Progress struct {
	peak, low int
	movedAt   time.Duration
	rebasedAt time.Duration
}

// Note takes the present count.
func (p *Progress) Note(count int, now time.Duration) {
	switch {
	case count > p.peak || count == 0:
		p.peak, p.low, p.movedAt = count, count, now
	case count < p.low:
		p.low, p.movedAt = count, now
	case now-max(p.movedAt, p.rebasedAt) >= progressMemory:
		p.peak, p.low, p.rebasedAt = count, count, now
	}
}

// StandsStill reports whether something waits, and the count has made no progress for StandstillAfter.
func (p *Progress) StandsStill(now time.Duration) bool {
	return p.peak > 0 && now-p.movedAt >= StandstillAfter
}
