package meta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

func partsOf(s *State, bytes int) (parts [][]byte) {
	for next := s.Freeze().Parts(); ; {
		part, isLast := next(bytes)
		if parts = append(parts, part); isLast {
			return parts
		}
	}
}

func restoreParts(parts [][]byte) (*State, error) {
	d := NewDecoder()
	for _, part := range parts {
		d.Add(part)
	}
	_, err := d.State()
	return d.state, err
}

func checkParts(t *testing.T, s *State, partBytes int) {
	t.Helper()
	restored, err := restoreParts(partsOf(s, partBytes))
	if err != nil || !bytes.Equal(restored.Snapshot(), s.Snapshot()) || restored.VHosts.weight != s.VHosts.weight {
		t.Fatalf("parts of %d bytes gave another state: %v", partBytes, err)
	}
}

func TestASnapshotInPartsForgetsNothing(t *testing.T) {
	for seed := range uint64(3) {
		r := rand.New(rand.NewPCG(seed, 0))
		plain, restored := newFixture(t, 6), newFixture(t, 6)
		for i := range uint64(400) {
			restored.State = must(restoreParts(partsOf(restored.State, 1<<r.IntN(14))))
			origin, c := Origin{Node: 1, Boot: 1, Seq: i + 3, Floor: i}, randomCommand(r, plain.State)
			a, b := plain.from(origin, c), restored.from(origin, c)
			if !bytes.Equal(Encode(a.Changes), Encode(b.Changes)) || !bytes.Equal(plain.Snapshot(), restored.Snapshot()) {
				t.Fatalf("seed %d, step %d: the copies differ after %+v", seed, i, c)
			}
		}
	}
}

// crowdedState has some hundreds of each kind of thing that there can be very many of.
func crowdedState(t *testing.T) *State {
	f := newFixture(t, 6)
	f.declareBound(500)
	if f.Upgrade.Active != version.Supported.Newest {
		t.Fatalf("the fixture has version %d", f.Upgrade.Active)
	}
	f.ok(PutVHost{Name: "v"})
	for i := range uint64(500) {
		name, vhost := fmt.Sprint("device-", i), []string{"/", "v"}[i%2]
		m, owner := deviceMessage(name, 200), Run{Node: ident.Node(1 + i%3)}.owner(i+1)
		f.ok(PutUser{User: User{Name: name, Tags: []string{strings.Repeat("t", 200)}}})
		f.ok(PutRetained{VHost: vhost, Messages: []amqp.Message{m}})
		f.ok(AttachDevice{Owner: owner, Presence: Presence{Client: Name{vhost, name}, Will: m}})
		if i%5 < 2 {
			f.ok(AttachDevice{Owner: owner.Run().owner(1000 + i), Presence: Presence{Client: Name{vhost, name}}}) // The will is due.
		}
	}
	return f.State
}

func TestNoPartOfALargeStateIsLarge(t *testing.T) {
	const partBytes, rowsLeafBytes = 4 << 10, 8 << 10
	s := crowdedState(t)
	if len(s.devices.due) == 0 {
		t.Fatal("no will is due")
	}
	for i, part := range partsOf(s, partBytes) {
		if len(part) > partBytes+rowsLeafBytes {
			t.Errorf("part %d has %d bytes", i, len(part))
		}
	}
	for _, bytes := range []int{1, 300, partBytes, 1 << 30} {
		checkParts(t, s, bytes)
	}
	if only := partsOf(s, 1<<30); len(only) != 1 || !bytes.Equal(must(Restore(only[0])).Snapshot(), s.Snapshot()) {
		t.Error("the only part of a snapshot does not restore by itself")
	}
}

func TestCutOrDamagedPartsCauseNoPanic(t *testing.T) {
	r, f := rand.New(rand.NewPCG(3, 0)), newFixture(t, 6)
	f.declareBound(20)
	parts := partsOf(f.State, 200)
	for i, part := range parts {
		if _, err := restoreParts(parts[:i]); err == nil {
			t.Errorf("%d of %d parts were taken for a snapshot", i, len(parts))
		}
		for range 20 {
			damaged := slices.Clone(parts)
			damaged[i] = slices.Clone(part)
			damaged[i][r.IntN(len(part))] = byte(r.Uint32())
			if s, err := restoreParts(damaged); err == nil { // It is the log's checksums that find most damage.
				s.Snapshot()
			}
		}
	}
}
