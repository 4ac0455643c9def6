package report

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/drover-mq/drover/test/lab/timeline"
)

func TestAReportWithAnInfiniteFigureIsSaved(t *testing.T) {
	r, path := New("power cut"), filepath.Join(t.TempDir(), "report.json")
	r.Figures["p99_over_steady"], r.Figures["done_s"] = math.Inf(1), 20
	r.Timelines = map[string]timeline.Timeline{}
	if err := r.Save(path); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(path); err != nil || saved.Figures["done_s"] != 20 || !math.IsInf(saved.Figures["p99_over_steady"], 1) {
		t.Errorf("loaded %+v, %v", saved, err)
	}
}
