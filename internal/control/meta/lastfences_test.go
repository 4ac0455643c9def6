package meta

import (
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/queue"
)

func TestTheLatestFencesAreKeptOnceAndOutlastASnapshot(t *testing.T) {
	s := NewState()
	s.Nodes.nodes = []Node{{ID: 1, Boot: 2}}
	live := queue.LastFence{Gateway: 1, Epoch: queue.Epoch{Boot: 2, Counter: 5}, Through: 9}
	restarted := queue.LastFence{Gateway: 1, Epoch: queue.Epoch{Boot: 1}, Through: 3}
	forgotten := []queue.LastFence{{Gateway: 1, Epoch: live.Epoch}}
	save := func(c SaveFences) {
		if _, err := c.apply(s); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		save(SaveFences{7, []queue.LastFence{restarted, live}})
	}
	frozen := s.Freeze()
	if save(SaveFences{8, slices.Repeat([]queue.LastFence{live}, lastFencesMax)}); len(s.LastFences) != lastFencesMax || !slices.Equal(s.FencesOf(7), forgotten) {
		t.Errorf("%d fences are kept, among them %v", len(s.LastFences), s.FencesOf(7))
	}
	restored, err := Restore(frozen.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if got := restored.FencesOf(7); !slices.Equal(got, []queue.LastFence{live}) {
		t.Errorf("the snapshot has %v", got)
	}
	if restored, err = Restore(s.Freeze().Encode()); err != nil || !slices.Equal(restored.FencesOf(7), forgotten) {
		t.Errorf("a later snapshot does not say that it has forgotten one: %v", err)
	}
}
