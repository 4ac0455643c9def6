package transport

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"testing"
)

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 4, 2, 'h', 'i', 0})
	f.Add([]byte{0, 0, 0, 2, 9, 1})
	f.Add([]byte{0x1f, 0xff, 0xff, 0xff, 0x80})
	f.Add(append([]byte{0, 0, 0, 11}, bytes.Repeat([]byte{0xff}, 11)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for r := (frameReader{r: bytes.NewReader(data)}); ; {
			frames, size, err := r.next()
			if err != nil {
				return
			}
			if len(frames) == 0 || size > len(data) {
				t.Fatalf("%d frames in %d bytes, from %d", len(frames), size, len(data))
			}
			b := newBatch(0)
			for _, frame := range frames {
				b.add(frame, nil)
			}
			again, _, err := (&frameReader{r: bytes.NewReader(b.bytes)}).next()
			if err != nil || !slices.EqualFunc(frames, again, bytes.Equal) {
				t.Fatalf("frames do not survive a round trip: %v", err)
			}
		}
	})
}

func TestHeaderAloneAllocatesLittle(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := (&frameReader{r: bytes.NewReader([]byte{0x1f, 0xff, 0xff, 0xff})}).next()
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err != io.ErrUnexpectedEOF || used > 1<<20 {
		t.Errorf("allocated %d bytes, and got %v", used, err)
	}
}

func TestLargeBatchMustBeOneFrame(t *testing.T) {
	// Or each byte from the network could cost a slice header.
	if _, err := split(make([]byte, batchBytes+1)); err != errMalformed {
		t.Errorf("got %v", err)
	}
}

func TestSmallFramesDoNotKeepALargeBufferInUse(t *testing.T) {
	large := newBatch(pooledBytes / 2)
	large.add(make([]byte, pooledBytes/2), nil)
	large.release()
	for range 100 {
		if b := newBatch(100); b == large {
			t.Fatal("a small frame was given the large buffer")
		}
	}
}
