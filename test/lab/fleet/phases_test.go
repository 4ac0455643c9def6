package fleet

import (
	"fmt"
	"testing"
	"time"
)

func TestAPhaseShowsItsTailAndWhatTheLastNodeDid(t *testing.T) {
	// Each leader takes ten steps a second for as many seconds as its number, on half a core. Only the last is paced.
	byName := map[string][]sample{"bystander": {{}, {at: time.Minute}}}
	for node := 1; node <= 10; node++ {
		var samples []sample
		for second := -2; second <= 20; second++ {
			s := sample{at: time.Duration(second+5) * time.Second, steps: float64(10 * min(max(second, 0), node)), cpuSeconds: float64(second) / 2}
			if node == 10 {
				s.queued = 1
			}
			samples = append(samples, s)
		}
		byName[fmt.Sprint("n", node)] = within(samples, 5*time.Second, 17*time.Second)
	}
	phases := phasesOf(byName)
	want := Phase{
		Name: "lead", Nodes: 10, Work: 550, Begun: time.Second, Half: 5 * time.Second, MostNodes: 9 * time.Second, Ended: 10 * time.Second,
		Usual: Account{Cores: 0.5, Paced: 9.0 / 54, Idle: 45.0 / 54}, Last: Account{Cores: 0.5, Paced: 1}, LastNode: "n10", LastWork: 100.0 / 55,
	}
	if len(phases) != 1 || phases[0] != want {
		t.Errorf("got %+v, want %+v", phases, want)
	}
}
