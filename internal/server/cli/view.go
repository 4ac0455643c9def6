package cli

import (
	"cmp"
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
		return newLiveView(f)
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
	terminal *os.File
	screen   *mpb.Progress
	bar      *mpb.Bar
	rows     []*textRow
}

// textRow is a line of text dressed as a bar, since only bars can come and go.
type textRow struct {
	bar  *mpb.Bar
	text atomic.Pointer[string] // mpb draws on its own goroutine
}

func (r *textRow) Fill(w io.Writer, _ decor.Statistics) error {
	_, err := io.WriteString(w, *r.text.Load())
	return err
}

// barSteps stands in for the number of copies, which can grow during a drain.
const barSteps = 1000

func newLiveView(terminal *os.File) *liveView {
	v := &liveView{terminal: terminal, screen: mpb.New(mpb.WithOutput(terminal), mpb.WithRefreshRate(pollEvery))}
	v.bar = v.screen.New(barSteps, mpb.BarStyle().Lbound("").Filler("█").Tip("█").Padding("░").Rbound(""),
		mpb.BarWidth(50), mpb.BarFillerTrim(),
		mpb.AppendDecorators(decor.Percentage(decor.WC{W: 6}), decor.Elapsed(decor.ET_STYLE_GO, decor.WC{W: 8})))
	return v
}

func (v *liveView) update(p *progress) {
	width, height, _ := term.GetSize(int(v.terminal.Fd()))
	lines := wrap(append([]string{p.summary()}, p.notes()...), cmp.Or(width, 80)-1)
	lines = lines[:min(len(lines), max(cmp.Or(height, 24)-3, 1))]
	for i, line := range lines {
		if i < len(v.rows) {
			v.rows[i].text.Store(&line)
			continue
		}
		row := new(textRow)
		row.text.Store(&line)
		var err error
		if row.bar, err = v.screen.Add(0, row, mpb.BarFillerTrim()); err != nil {
			return // The terminal has gone.
		}
		v.rows = append(v.rows, row)
	}
	for _, row := range v.rows[len(lines):] {
		row.bar.Abort(true)
	}
	v.rows = v.rows[:len(lines)]
	if p.total > 0 { // The last step is kept for "drained", which comes after the last copy.
		v.bar.SetCurrent(min(int64(p.total-p.left)*barSteps/int64(p.total), barSteps-1))
	}
}

func (v *liveView) close(p *progress) {
	v.update(p)
	if p.done() {
		v.bar.SetCurrent(barSteps)
	} else {
		v.bar.Abort(false)
	}
	for _, row := range v.rows {
		row.bar.Abort(false)
	}
	v.screen.Wait()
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
