package text

import (
	"fmt"
	"testing"
)

func TestMarkedFilesReadLikePlainOnes(t *testing.T) {
	for form, saved := range map[string]string{
		"plain":         "ä\nb",
		"UTF-8":         "\xef\xbb\xbfä\nb",
		"joined":        "\xef\xbb\xbfä\n\xef\xbb\xbfb",
		"little-endian": "\xff\xfe\xe4\x00\n\x00b\x00",
		"big-endian":    "\xfe\xff\x00\xe4\x00\n\x00b",
	} {
		if got, err := Decode("f", []byte(saved)); string(got) != "ä\nb" || err != nil {
			t.Errorf("%s: got %q, %v", form, got, err)
		}
	}
}

func TestShortFilesAreKept(t *testing.T) {
	for _, saved := range []string{"", "a", "ä"} {
		if got, err := Decode("f", []byte(saved)); string(got) != saved || err != nil {
			t.Errorf("%q: got %q, %v", saved, got, err)
		}
	}
}

func TestOtherEncodingsAreRefusedWithTheirLine(t *testing.T) {
	for saved, line := range map[string]int{"a\nz\xfcrich": 2, "\xef\xbb\xbfa\n\n\xe4": 3, "a\x00b\x00": 1, "\xff\xfe\x00\x00a\x00\x00\x00": 1} {
		want := fmt.Sprintf("f, line %d, is not UTF-8 text: save it as UTF-8", line)
		if got, err := Decode("f", []byte(saved)); fmt.Sprint(err) != want {
			t.Errorf("%q: got %q, %v", saved, got, err)
		}
	}
}
