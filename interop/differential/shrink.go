package differential

import (
	"maps"
	"slices"
	"sync"

	"github.com/drover-mq/drover/internal/amqp"
)

// shrinkWidth is how many shorter scripts are tried at once.
const shrinkWidth = 8

// Shrink returns the outcome of a shorter script that shows the same kind of difference.
func (p Pair) Shrink(script Script, out Outcome) Outcome {
	_, out = shrink(script, out, func(s Script) Outcome {
		tried, _ := p.Play(s) // A script that cannot be played shows no difference.
		return tried
	})
	return out
}

// shrink tries each cut, several at once, and then keeps those that still work one after another.
func shrink(script Script, out Outcome, play func(Script) Outcome) (Script, Outcome) {
	kind := out.Difference.Kind
	works := func(o Outcome) bool { return o.Difference != nil && o.Difference.Kind == kind }
	apply := func(cuts []cut) {
		outcomes := make([]Outcome, len(cuts))
		for from := 0; from < len(cuts); from += shrinkWidth {
			var all sync.WaitGroup
			for i := from; i < min(from+shrinkWidth, len(cuts)); i++ {
				all.Go(func() { outcomes[i] = play(cuts[i](script)) })
			}
			all.Wait()
		}
		var good []cut
		for i, c := range slices.Backward(cuts) { // From the end, so that a cut leaves the places of the others as they were.
			if works(outcomes[i]) {
				good = append(good, c)
			}
		}
		for n := len(good); len(good) > 0; n = min(n, len(good)) {
			shorter := script
			for _, c := range good[:n] {
				shorter = c(shorter)
			}
			if o := play(shorter); works(o) {
				script, out, good = shorter, o, good[n:]
			} else if n == 1 {
				good = good[1:]
			} else {
				n /= 2
			}
		}
		script = script[:out.Difference.Step+1]
	}
	script = script[:out.Difference.Step+1]
	for size := len(script) / 4; size > 1; size /= 2 {
		apply(stepCuts(script, size))
	}
	for before := len(script) + 1; len(script) < before; {
		before = len(script)
		apply(stepCuts(script, 1))
	}
	apply(keyCuts(script))
	return script, out
}

// A cut returns a copy of a script with less in it.
type cut func(Script) Script

// stepCuts spare the last step, which shows the difference.
func stepCuts(script Script, size int) (cuts []cut) {
	for from := 0; from < len(script)-1; from += size {
		to := min(from+size, len(script)-1)
		cuts = append(cuts, func(s Script) Script { return slices.Delete(slices.Clone(s), from, to) })
	}
	return cuts
}

func keyCuts(script Script) (cuts []cut) {
	for i, step := range script {
		for _, key := range slices.Sorted(maps.Keys(step.Table)) {
			cuts = append(cuts, func(s Script) Script {
				s = slices.Clone(s)
				s[i].Table = without(s[i].Table, key)
				return s
			})
		}
	}
	return cuts
}

func without(t amqp.Table, key string) amqp.Table {
	t = maps.Clone(t)
	delete(t, key)
	return t
}
