// Package text is the one reader of the text files that users give: settings, definitions, passwords, tokens and certificates.
package text

import (
	"bytes"
	"fmt"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadFile returns a file's text, as Decode does.
func ReadFile(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(path, saved)
}

// Decode returns as UTF-8 what was saved as that, or as UTF-16 with a byte order mark. It refuses anything else
// with the name and the line, because another encoding cannot be told from its bytes.
func Decode(name string, saved []byte) ([]byte, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	number := 0
	for line := range bytes.Lines(decoded) {
		if number++; !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, fmt.Errorf("%s, line %d, is not UTF-8 text: save it as UTF-8", name, number)
		}
	}
	// Files that were joined with cat have a mark each.
	return bytes.ReplaceAll(decoded, []byte("\n\ufeff"), []byte("\n")), nil
}
