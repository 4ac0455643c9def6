package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin"
)

func warningOf(code health.Code) health.Warning {
	return health.Warning{Code: code, Severity: code.Severity()}
}

// fitStatus has a warning, and a dead node that holds nothing. Neither stands in the way of a roll.
func fitStatus() *admin.Status {
	return &admin.Status{Status: meta.Status{
		Converged: true, Warnings: []health.Warning{warningOf(health.CertificateExpiring)},
		Nodes: []meta.NodeStatus{
			{Name: "n1", ID: "a", Run: 1, Version: "v1", Live: true},
			{Name: "n2", ID: "b", Run: 1, Version: "v1", Live: true},
			{Name: "n3", ID: "c", Run: 1, Version: "v1"},
		},
	}}
}

func TestARollWatchesOneStatusAfterAnother(t *testing.T) {
	type change = func(*admin.Status)
	same := func(*admin.Status) {}
	back := func(s *admin.Status) { s.Nodes[0].Run, s.Nodes[0].Version = 2, "v2" }
	down := func(s *admin.Status) { s.Nodes[1].Live = false }
	starts := func(s *admin.Status) { back(s); s.Nodes[0].Live = false }
	live := func(s *admin.Status) { s.Nodes[0].Live = true }
	warn := func(code health.Code) change {
		return func(s *admin.Status) { s.Warnings = append(s.Warnings, warningOf(code)) }
	}
	for name, scene := range map[string]struct {
		changes []change // two seconds apart, after n1 was told to restart
		want    string
	}{
		"the command did nothing": {[]change{same, same, same, same}, "waits: n1 has not come back"},
		"back":                    {[]change{back}, "goes on"},
		"an answer from the past": {[]change{back, func(s *admin.Status) { s.Nodes[0].Run, s.Nodes[0].Version = 1, "v1" }, back}, "goes on"},
		"its cells start slowly":  {[]change{starts, same, same, same}, "waits: n1 has not come back"},
		"but they do":             {[]change{starts, same, same, same, live}, "goes on"},
		"live only in the past":   {[]change{starts, func(s *admin.Status) { s.Nodes[0].Run, s.Nodes[0].Live = 1, true }, starts, same, same}, "waits: n1 has not come back"},
		"it crashes as it starts": {[]change{starts, func(s *admin.Status) { s.Nodes[0].Run++ }}, "stops: n1 restarted unasked"},
		"back, and gone again":    {[]change{back, starts, same, same}, "stops: n1 went down"},
		"catching up":             {[]change{back, func(s *admin.Status) { s.Converged = false }}, "waits: the cluster has not converged"},
		"a new warning":           {[]change{back, warn(health.DiskFailing)}, "waits: there is a new warning, [disk_failing]"},
		"mere advice":             {[]change{back, warn(health.RackLossIrreparable)}, "goes on"},
		"another looks down":      {[]change{back, down}, "waits: n2 is down"},
		"but is not":              {[]change{back, down, func(s *admin.Status) { s.Nodes[1].Live = true }, same}, "goes on"},
		"another stays down":      {[]change{down, same, same}, "stops: n2 went down"},
		"another restarts":        {[]change{func(s *admin.Status) { s.Nodes[1].Run++ }}, "stops: n2 restarted unasked"},
		"a crash loop":            {[]change{back, func(s *admin.Status) { s.Nodes[0].Run++ }}, "stops: n1 restarted unasked"},
		"the old version":         {[]change{func(s *admin.Status) { s.Nodes[0].Run++ }}, "stops: n1 came back with version v1"},
		"an empty disk":           {[]change{func(s *admin.Status) { s.Nodes[0].ID = "d" }}, "stops: n1 came back with another disk"},
	} {
		s, now, got := fitStatus(), time.Now(), ""
		w, err := newRollWatch(s, "v2")
		if err != nil {
			t.Fatal(err)
		}
		w.expectRestart([]string{"n1"})
		for _, change := range scene.changes {
			change(s)
			now, got = now.Add(2*time.Second), "goes on"
			if err := w.observe(s, now); err != nil {
				got = "stops: " + err.Error()
				break
			}
			if why := w.unsettled(s); why != "" {
				got = "waits: " + why
			}
		}
		if !strings.HasPrefix(got, scene.want) {
			t.Errorf("%s: the roll %s; want %q", name, got, scene.want)
		}
	}
}

func TestARollDoesNotBeginOnACriticalCluster(t *testing.T) {
	s := fitStatus()
	s.Warnings = append(s.Warnings, warningOf(health.MemoryLow))
	if _, err := newRollWatch(s, ""); err == nil {
		t.Error("it began")
	}
}

func TestARollPassesAPendingFinalizeOnlyTowardsAReleaseThatKnowsIt(t *testing.T) {
	for toVersion, goesOn := range map[string]bool{"v2": true, "v1": false, "v3": false, "": false} {
		s := fitStatus()
		s.Converged, s.Waiting = false, []string{"the upgrade to cluster version 7 is being finalized; these nodes must run a release that knows it, or be drained and removed: n2"}
		s.Version.Active, s.Version.Target = 6, 7
		s.Nodes[0].Version, s.Nodes[0].NewestVersion, s.Nodes[1].NewestVersion = "v2", 7, 6
		w, err := newRollWatch(s, toVersion)
		if err != nil {
			t.Fatal(err)
		}
		if why := w.unsettled(s); (why == "") != goesOn {
			t.Errorf("a roll to %q waits for %q", toVersion, why)
		}
		if s.Waiting = append(s.Waiting, "nodes that have not reported: n1"); w.unsettled(s) == "" {
			t.Errorf("a roll to %q passes another wait too", toVersion)
		}
	}
}
