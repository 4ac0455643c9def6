package health

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestAWarningIsLoggedOnceWhenItStartsAndOnceWhenItEnds(t *testing.T) {
	var log strings.Builder
	m := NewMonitor("n1", slog.New(slog.NewTextHandler(&log, nil)))
	m.Raise(CopiesLagging, "orders", "orders lags")
	m.Raise(CopiesLagging, "mail", "mail lags")
	m.Raise(CopiesLagging, "mail", "mail lags badly")
	want := []Warning{{CopiesLagging, Degraded, "n1: mail lags badly (and 1 more like it)", []string{"n1"}}}
	if diff := cmp.Diff(want, m.Warnings()); diff != "" {
		t.Error(diff)
	}

	m.Clear(CopiesLagging, "mail")
	if len(m.Warnings()) != 1 {
		t.Error("the warning ended while a subject was left")
	}
	m.Clear(CopiesLagging, "orders")
	m.Clear(CopiesLagging, "orders")
	if len(m.Warnings()) != 0 || strings.Count(log.String(), "warning started") != 1 || strings.Count(log.String(), "warning ended") != 1 {
		t.Errorf("warnings %v after this log:\n%s", m.Warnings(), &log)
	}
}

func TestMergedWarningsHaveEachCodeOnceAndTheWorstFirst(t *testing.T) {
	full := func(node string) Warning { return Warning{DiskFull, Degraded, node + ": full", []string{node}} }
	blocked := Warning{PublishersBlocked, Critical, "n2: blocked", []string{"n2"}}
	merged := Merge([]Warning{full("n1"), full("n2"), blocked, full("n1")})
	if diff := cmp.Diff([]Warning{blocked, {DiskFull, Degraded, "n1: full", []string{"n1", "n2"}}}, merged); diff != "" {
		t.Error(diff)
	}
	if Worst(merged) != Critical || Worst(nil) != OK {
		t.Errorf("the worst is %s, and of none %s", Worst(merged), Worst(nil))
	}
}

func TestEveryCodeHasAnAlertAndARunbook(t *testing.T) {
	for path, form := range map[string]string{
		"deploy/prometheus/alerts.yaml": `drover_warning{code="CODE"}`,
		"docs/runbooks/warnings.md":     "\n## CODE\n",
	} {
		text, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		for _, code := range Codes() {
			if want := strings.Replace(form, "CODE", string(code), 1); !strings.Contains(string(text), want) {
				t.Errorf("%s lacks %q", path, want)
			}
		}
	}
}
