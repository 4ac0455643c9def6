package amqp

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func letterOf(queue string) Message {
	headers := Table{"x-death": []any{Table{"count": int64(1), "queue": queue, "reason": "rejected"}}, "x-first-death-queue": queue}
	return NewMessage("dlx", "retry", Properties{Headers: headers}.Encode(), []byte("body"))
}

// packedOnDisk must stay readable, whatever Packed comes to write.
const packedOnDisk = "\x04\x00v\x001bdN\xc9\xa9`-J-)\xaad``H\aE\x1bC\"r\xb4\x99\x83\xc2\xd3\b-<\x11!\xc8R\x9e_\x94\x8d-\x10qy\x14\xac\x01\x10\x00\x00\xff\xffbody"

func TestAPackedMessageReadsAsItDidBefore(t *testing.T) {
	m := letterOf("work")
	packed := m.Packed()
	if len(packed) >= len(m) || len(packed)+packed.SavedBytes() != len(m) || !bytes.Equal(packed.Unpacked(), m) {
		t.Fatalf("%q is packed as %q", m, packed)
	}
	for _, form := range []Message{packed, packed.Packed(), packed.Quarantined("q"), Message(packedOnDisk)} {
		if got, want := fmt.Sprint(form.Parts()), fmt.Sprint(m.Parts()); got != want {
			t.Errorf("%q reads as %s, want %s", form, got, want)
		}
	}
	if withoutBody := packed[:len(packed)-len("body")]; !bytes.Equal(withoutBody.Header(), m.Header()) {
		t.Errorf("without its body it has the header %q", withoutBody.Header())
	}
}

func TestAMessageIsNotPackedInVain(t *testing.T) {
	for _, m := range []Message{nil, NewMessage("", "q", nil, nil)} {
		if !bytes.Equal(m.Packed(), m) || m.SavedBytes() != 0 {
			t.Errorf("a message of %d bytes is packed", len(m))
		}
	}
}

func TestAPackedHeadThatIsCutShortIsNoMessage(t *testing.T) {
	packed := letterOf("work").Packed()
	for n := 1; n < len(packed)-len("body"); n++ {
		if m := packed[:n]; m.Header() != nil || len(m.Unpacked()) > 0 {
			t.Errorf("its first %d bytes read as %q", n, m.Unpacked())
		}
	}
}

func TestALongerHeadNeverMakesAPackedMessageMuchLarger(t *testing.T) {
	last := letterOf("").Packed()
	for n := range packedHeadBytesMax {
		m := letterOf(strings.Repeat("q", n))
		packed := m.Packed()
		if len(packed) > len(last)+32 || !bytes.Equal(packed.Unpacked(), m) || !bytes.Equal(packed.Header(), m.Header()) || string(packed.Body()) != "body" {
			t.Fatalf("%d bytes are packed in %d, after %d, and read as %q", len(m), len(packed), len(last), packed.Unpacked())
		}
		if len(packed)+packed.SavedBytes() != len(m) || packed.SavedBytes() > packedHeadBytesMax {
			t.Fatalf("%d bytes in %d are said to save %d", len(m), len(packed), packed.SavedBytes())
		}
		last = packed
	}
}
