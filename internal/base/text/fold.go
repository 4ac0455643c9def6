package text

import (
	"strings"
	"unicode/utf8"
)

// ContainsFold reports whether a name has some text in it, in any case. It does not allocate, since a search tries every queue.
func ContainsFold(name, text string) bool {
	if text == "" || strings.Contains(name, text) {
		return true
	}
	for i := 0; i+len(text) <= len(name); i++ {
		mayMatch := name[i]|0x20 == text[0]|0x20 || text[0] >= utf8.RuneSelf
		if part := name[i : i+len(text)]; mayMatch && strings.EqualFold(part, text) && utf8.ValidString(part) && utf8.ValidString(text) {
			return true
		}
	}
	return false
}
