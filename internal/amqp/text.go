package amqp

import "unicode/utf8"

// JSON changes bytes that are not UTF-8. A file that must keep a short string therefore has those bytes beside the text.

// BytesIfNotUTF8 returns what to write beside s, which is nil if JSON keeps s as it is.
func BytesIfNotUTF8(s string) []byte {
	if utf8.ValidString(s) {
		return nil
	}
	return []byte(s)
}

// ExactText returns the string that was written as text and raw. The text prevails if somebody has edited it.
func ExactText(text string, raw []byte) string {
	if raw != nil && string([]rune(string(raw))) == text {
		return string(raw)
	}
	return text
}
