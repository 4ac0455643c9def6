package report

import "testing"

func TestStagesNameTheSlowNode(t *testing.T) {
	syncs := func(quick, slow float64) map[string]float64 {
		return map[string]float64{
			`drover_stage_seconds_bucket{stage="sync",le="0.002"}`: quick,
			`drover_stage_seconds_bucket{stage="sync",le="0.064"}`: quick,
			`drover_stage_seconds_bucket{stage="sync",le="0.128"}`: quick + slow,
			`drover_stage_seconds_bucket{stage="sync",le="+Inf"}`:  quick + slow,
		}
	}
	r := New("test")
	r.AddStages("steady",
		map[string]map[string]float64{"n1": syncs(0, 500), "n2": syncs(100, 0)},
		map[string]map[string]float64{"n1": syncs(900, 500), "n2": syncs(100, 100), "n3": syncs(0, 1000)})

	if s := r.Stages[0]; len(r.Stages) != 1 || s.Count != 1000 || s.WorstNode != "n2" || s.P50Millis > 2 || s.P99Millis < 120 {
		t.Errorf("%+v", r.Stages)
	}
}
