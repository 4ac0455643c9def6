package seat

import (
	"reflect"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

func someSeats(count int) (seats []Seat) {
	for i := range count {
		s := Seat{
			Group: ident.Group(7 + 3*i), Index: 9, Term: 2, Hash: uint32(i), Figures: []byte{1}, Note: []byte{2}, State: []byte{3},
			VHost: []string{"/", "other"}[i%2], Declaration: "durable", Name: []byte("q"), Bodies: []byte{}, Blocks: []byte{},
		}
		if i%5 == 0 {
			s.Bodies, s.BodyBytes = wire.Ascending(nil, []uint64{3, 8}), 100
			s.Blocks, s.BlockBytes = []byte{1, 0, 2}, 8192
		}
		seats = append(seats, s)
	}
	return seats
}

func TestATableGivesBackItsSeats(t *testing.T) {
	seats, tag := someSeats(Max), Tag{Placement: 5, GenerationOffset: 1 << 63}
	table, err := Decode(Encode(tag, seats))
	if err != nil || table.Tag != tag || table.All().Len() != Max {
		t.Fatal(err)
	}
	for i, want := range seats {
		at, found := table.Find(want.Group)
		if got, bodied := table.Seat(i), table.Bodied(); !found || at != i || !reflect.DeepEqual(got, want) || bodied.Has(i) != (got.Live() != nil) {
			t.Fatalf("seat %d is %+v, and not %+v", i, got, want)
		}
	}
	if allocations := testing.AllocsPerRun(10, func() { table.Seat(3) }); allocations > 0 {
		t.Errorf("reading a seat takes %v allocations", allocations)
	}
}

func TestASetSurvivesTheWire(t *testing.T) {
	for _, seats := range [][]int{nil, {0}, {7, 8, 63, 64}, {Max - 1}} {
		var s Set
		for _, i := range seats {
			s.Add(i)
		}
		if got := ReadSet(wire.NewReader(s.Append(nil))); !slices.Equal(slices.Collect(got.All()), seats) || got.First(2).Len() != min(len(seats), 2) {
			t.Errorf("%v came back as %v", seats, got)
		}
	}
}

func FuzzATableIsSafeToRead(f *testing.F) {
	f.Add(Encode(Tag{}, someSeats(3)))
	f.Add(Encode(Tag{}, someSeats(Max+1)))
	f.Fuzz(func(t *testing.T, b []byte) {
		table, err := Decode(b)
		for i := 0; err == nil && i < table.Len(); i++ {
			if s := table.Seat(i); i >= Max || s.Index == 0 || s.Group <= ident.MetaGroup || s.Group.IsShelf() || slices.Contains(s.Live(), 0) {
				t.Fatalf("seat %d is %+v", i, s)
			}
		}
	})
}
