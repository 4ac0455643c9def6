package meta

import (
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/drover-mq/drover/internal/base/version"
)

func TestWhatAVHostStoresIsSentInTheFormOfTheActiveVersion(t *testing.T) {
	stored := Stored{Bytes: 1, MortalQueues: 2, MortalBytes: 3, ReservedBytes: 4, MortalMessages: 5, LetterBytes: 6}
	for v, want := range map[version.Number]string{version.Third: "\x84\x01\x02\x03\x04", version.Fourth: "\x86\x01\x02\x03\x04\x05\x06"} {
		var read Stored
		data := must(cbor.Marshal(stored.Under(v)))
		if err := cbor.Unmarshal(data, &read); err != nil || string(data) != want || read != stored.Under(v) {
			t.Errorf("version %d sends %x, which is read as %+v: %v", v, data, read, err)
		}
	}
}
