package protocol

import (
	"math"
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/base/wire"
)

// readAsThird is the ReadDelivery of v0.4.0.
func readAsThird(r *wire.Reader) Delivery {
	number, consumer, serial, attempts, flags := r.Uint(), r.Uint(), r.Uint(), uint16(r.Uint()), r.Byte()
	return Delivery{Number: number, Consumer: consumer, Serial: serial, Attempts: uint32(attempts), Redelivered: flags&1 != 0, HasKey: flags&2 != 0, Payload: r.Bytes()}
}

func TestAMoversMarkChangesNoDeliveryBetweenReleases(t *testing.T) {
	for _, attempts := range []uint32{0, 1, math.MaxUint16} {
		plain := Delivery{Number: 1, Consumer: 2, Serial: 3, Attempts: attempts, Payload: []byte("m")}
		marked := plain
		marked.Counting, marked.TTLSecondsLeft = OutlivesTTL, math.MaxUint32
		if got := readAsThird(wire.NewReader(marked.Append(nil))); !reflect.DeepEqual(got, plain) {
			t.Errorf("a gateway of v0.4.0 reads %+v, and not %+v", got, plain)
		}
		if got := ReadDelivery(wire.NewReader(marked.Append(nil))); !reflect.DeepEqual(got, marked) {
			t.Errorf("a gateway reads %+v, and not %+v", got, marked)
		}
		fromThird := wire.Bytes(append(wire.Uint([]byte{1, 2, 3}, attempts), 0), "m")
		if got := ReadDelivery(wire.NewReader(fromThird)); !reflect.DeepEqual(got, plain) {
			t.Errorf("from a leader of v0.4.0 it reads %+v, and not %+v", got, plain)
		}
	}
}
