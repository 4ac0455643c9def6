package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mattn/go-runewidth"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// view shows a drain's progress.
type view interface {
	update(*progress)
	close(*progress)
}

func newView(w io.Writer) view {
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) && os.Getenv("TERM") != "dumb" {
		return newLiveView(w)
	}
	return &plainView{w: w}
}

// plainView is for logs: a line a second while something changes, and few when nothing does.
type plainView struct {
	w         io.Writer
	printedAt time.Time
	left      sample
	notes     []string
}

func (v *plainView) update(p *progress) {
	quiet := 10 * time.Second
	if v.changed(p) {
		quiet = time.Second
	}
	if time.Since(v.printedAt) >= quiet {
		v.print(p)
	}
}

func (v *plainView) close(p *progress) {
	if v.changed(p) {
		v.print(p)
	}
}

func (v *plainView) changed(p *progress) bool {
	return leftOf(p) != v.left || !slices.Equal(p.notes(), v.notes)
}

func leftOf(p *progress) sample {
	if p.status == nil {
		return sample{}
	}
	return sample{copies: p.left, bytes: p.status.Moves.BytesLeft}
}

func (v *plainView) print(p *progress) {
	fmt.Fprintf(v.w, "%6.1f s  %s\n", time.Since(p.began).Seconds(), p.summary())
	notes := p.notes()
	if !slices.Equal(notes, v.notes) {
		for _, line := range notes {
			fmt.Fprintf(v.w, "          %s\n", line)
		}
	}
	v.printedAt, v.left, v.notes = time.Now(), leftOf(p), notes
}

// liveView is for terminals: a bar, with the figures and notes redrawn under it.
type liveView struct {
	screen *mpb.Progress
	bar    *mpb.Bar
	text   atomic.Pointer[[]string] // mpb draws on its own goroutine
}

const (
	liveRowsMax = 20
	// barSteps stands in for the number of copies, which can grow during a drain.
	barSteps = 1000
)

func newLiveView(w io.Writer, opts ...mpb.ContainerOption) *liveView {
	v := &liveView{screen: mpb.New(append(opts, mpb.WithOutput(w), mpb.WithRefreshRate(pollEvery))...)}
	v.text.Store(new([]string))
	rows := make([]mpb.BarFiller, liveRowsMax)
	for i := range rows {
		rows[i] = mpb.BarFillerFunc(func(w io.Writer, s decor.Statistics) (err error) {
			if lines := wrap(*v.text.Load(), s.AvailableWidth-1); i < len(lines) {
				_, err = fmt.Fprintln(w, lines[i])
			}
			return err
		})
	}
	v.bar = v.screen.New(barSteps, mpb.BarStyle().Lbound("").Filler("█").Tip("█").Padding("░").Rbound(""),
		mpb.BarWidth(50), mpb.BarBtmExtender(rows...),
		mpb.AppendDecorators(decor.Percentage(decor.WCSyncSpace), decor.Elapsed(decor.ET_STYLE_GO, decor.WCSyncSpace)))
	return v
}

// wrap breaks long lines, since a row that the terminal wrapped could not be redrawn.
func wrap(lines []string, width int) (rows []string) {
	width = max(width, 20)
	for _, line := range lines {
		for runewidth.StringWidth(line) > width {
			cut := len(runewidth.Truncate(line, width, ""))
			if space := strings.LastIndexByte(line[:cut], ' '); space > cut/2 {
				cut = space
			}
			rows, line = append(rows, line[:cut]), "      "+strings.TrimSpace(line[cut:])
		}
		rows = append(rows, line)
	}
	return rows
}

func (v *liveView) update(p *progress) {
	v.text.Store(new(append([]string{p.summary()}, p.notes()...)))
	if p.total > 0 { // The last step is kept for "drained", which comes after the last copy.
		v.bar.SetCurrent(min(int64((p.total-p.left)*barSteps/p.total), barSteps-1))
	}
}

func (v *liveView) close(p *progress) {
	v.update(p)
	if p.done() {
		v.bar.SetCurrent(barSteps)
	} else {
		v.bar.Abort(false)
	}
	v.screen.Wait()
}
