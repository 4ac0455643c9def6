package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/internal/server/admin"
)

func printJSON(w io.Writer, doc any) error {
	e := json.NewEncoder(w)
	e.SetIndent("", "  ")
	e.SetEscapeHTML(false)
	return e.Encode(doc)
}

// table aligns columns. It prints nothing, not even its heading, if it has no rows.
type table struct {
	w       *tabwriter.Writer
	heading []string
}

func newTable(w io.Writer, heading ...string) *table {
	return &table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), heading}
}

func (t *table) row(cells ...any) {
	if t.heading != nil {
		fmt.Fprintln(t.w, strings.Join(t.heading, "\t"))
		t.heading = nil
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		switch v := cell.(type) {
		case int:
			texts[i] = number(v)
		case []string:
			texts[i] = strings.Join(v, ",")
		default:
			texts[i] = fmt.Sprint(v)
		}
		texts[i] = cmp.Or(printable(texts[i]), "-")
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

func (t *table) end() { t.w.Flush() }

// printable quotes text that could command a terminal. Any client can name a queue.
func printable(s string) string {
	if strings.ContainsFunc(s, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }) {
		return strconv.Quote(s)
	}
	return s
}

func number(n int) string { return humanize.Comma(int64(n)) }
func size(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return number(n) + " " + many
}

// some lists the first few of total names.
func some(names []string, total int) string {
	const shownMax = 12
	names = names[:min(len(names), shownMax)]
	if rest := total - len(names); rest > 0 {
		return strings.Join(names, ", ") + " and " + number(rest) + " more"
	}
	return strings.Join(names, ", ")
}

func list(names []string) string { return some(names, len(names)) }

// blockerLines describes the largest causesMax causes, in up to three lines each.
func blockerLines(blockers []admin.Blocker, causesMax int) (lines []string) {
	for i, b := range blockers {
		if i == causesMax {
			return append(lines, fmt.Sprintf("and %s: see `drover status`", count(len(blockers)-i, "other cause", "other causes")))
		}
		cause := b.Reason
		if len(b.Nodes) > 0 && !strings.Contains(cause, b.Nodes[0]) {
			cause += " (" + list(b.Nodes) + ")"
		}
		names := make([]string, len(b.Queues))
		for i, q := range b.Queues {
			names[i] = printable(q.String())
		}
		lines = append(lines, count(b.Count, "queue", "queues")+": "+cause, "    "+some(names, b.Count))
		if b.Remedy != "" {
			lines = append(lines, "    Remedy: "+b.Remedy)
		}
	}
	return lines
}

func printBlockers(w io.Writer, heading string, blockers []admin.Blocker) {
	if len(blockers) > 0 {
		fmt.Fprintf(w, "\n%s\n  %s\n", heading, strings.Join(blockerLines(blockers, len(blockers)), "\n  "))
	}
}

// exactly accepts the named arguments, and names them when refusing.
func exactly(names ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != len(names) {
			return exitf(exitUsage, "%s takes %s, but was given %s",
				cmd.Name(), strings.Join(names, " "), count(len(args), "argument", "arguments"))
		}
		return nil
	}
}
