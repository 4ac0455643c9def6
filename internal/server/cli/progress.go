package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

const (
	// rateWindow is how far back the rate looks. It is short so that a drain
	// which stalls soon stops promising an end.
	rateWindow = 5 * time.Second
	// causesShownMax keeps the live view within a small terminal.
	causesShownMax = 4
)

// progress is what a series of statuses says about one drain.
type progress struct {
	nodes []string
	began time.Time

	status      *admin.Status     // the latest, or nil
	selected    []meta.NodeStatus // those of nodes that it lists
	left, total int               // copies
	samples     []sample          // of the last rateWindow, oldest first
	trouble     string            // why status is out of date
}

type sample struct {
	at     time.Time
	copies int
	bytes  int64
}

func newProgress(nodes []string, began time.Time) *progress {
	return &progress{nodes: nodes, began: began}
}

func (p *progress) observe(s *admin.Status, now time.Time) {
	p.status, p.trouble, p.selected, p.left = s, "", nil, 0
	for _, n := range s.Nodes {
		if slices.Contains(p.nodes, n.Name) {
			p.selected = append(p.selected, n)
			// Not n.Copies: that is the node's own word, and a dead node says nothing.
			p.left += n.Desired + n.Leaving
		}
	}
	p.total = max(p.total, p.left)
	p.samples = append(p.samples, sample{now, p.left, s.Moves.BytesLeft})
	for len(p.samples) > 2 && now.Sub(p.samples[1].at) >= rateWindow {
		p.samples = p.samples[1:]
	}
}

// done reports whether every node is drained. One that is no longer listed has
// been removed, which only a drained node can be.
func (p *progress) done() bool {
	return p.status != nil && len(p.status.Nodes) > 0 && len(p.nodesIn(stateDrained)) == len(p.selected)
}

func (p *progress) nodesIn(state string) (names []string) {
	for _, n := range p.selected {
		if n.State == state {
			names = append(names, n.Name)
		}
	}
	return names
}

// rates returns the recent pace in copies and in bytes a second.
func (p *progress) rates() (copies, bytes float64) {
	if len(p.samples) < 2 {
		return 0, 0
	}
	return p.rate(func(s sample) int64 { return int64(s.copies) }), p.rate(func(s sample) int64 { return s.bytes })
}

// rate is how fast a figure has fallen since its peak. A drain's first status comes before its plan, and has nothing to copy.
func (p *progress) rate(figure func(sample) int64) float64 {
	peak, last := p.samples[0], p.samples[len(p.samples)-1]
	for _, s := range p.samples {
		if figure(s) > figure(peak) {
			peak = s
		}
	}
	return float64(figure(peak)-figure(last)) / max(last.at.Sub(peak.at), time.Millisecond).Seconds()
}

// remaining estimates by copies and by bytes, and believes the later of the
// two: the many small queues finish first, and a few large ones decide the end.
func (p *progress) remaining() (time.Duration, bool) {
	copyRate, byteRate := p.rates()
	var seconds float64
	if copyRate > 0 {
		seconds = float64(p.left) / copyRate
	}
	if byteRate > 0 {
		seconds = max(seconds, float64(p.status.Moves.BytesLeft)/byteRate)
	}
	const secondsMax = 7 * 24 * 3600
	return time.Duration(seconds+0.999) * time.Second, seconds > 0 && seconds < secondsMax
}

// summary is the figures, on one line.
func (p *progress) summary() string {
	if p.status == nil {
		return "no figures yet"
	}
	parts := []string{fmt.Sprintf("%s of %s copies left", number(p.left), number(p.total)), size(p.status.Moves.BytesLeft) + " to copy"}
	if copyRate, byteRate := p.rates(); copyRate > 0 || byteRate > 0 {
		parts = append(parts, fmt.Sprintf("%.0f copies/s", copyRate), size(int64(byteRate))+"/s")
	}
	if d, ok := p.remaining(); ok && p.status.BlockedTotal == 0 && !p.done() {
		parts = append(parts, fmt.Sprintf("about %v to go", d))
	}
	if ms := p.status.ConfirmP99Millis; ms > 0 {
		parts = append(parts, fmt.Sprintf("confirm p99 %.1f ms", ms))
	}
	return strings.Join(parts, ", ")
}

// notes says what holds the drain up, if anything does.
func (p *progress) notes() (lines []string) {
	if p.done() {
		return nil
	}
	if p.trouble != "" {
		lines = append(lines, p.trouble)
	}
	if p.status == nil {
		return lines
	}
	lines = append(lines, holdUps(p.status)...)
	for _, line := range blockerLines(p.status.Blockers, causesShownMax) {
		if !strings.HasPrefix(line, " ") && !strings.HasPrefix(line, "and ") {
			line = "Blocked: " + line
		}
		lines = append(lines, line)
	}
	// A drain must never hang without a word, even when no queue is to blame.
	if copyRate, byteRate := p.rates(); len(lines) == 0 && copyRate == 0 && byteRate == 0 && p.watched() >= rateWindow {
		for _, why := range reworded(p.status.Waiting[:min(len(p.status.Waiting), causesShownMax)]) {
			lines = append(lines, "Waiting: "+why)
		}
	}
	return lines
}

func (p *progress) watched() time.Duration { return p.samples[len(p.samples)-1].at.Sub(p.began) }
