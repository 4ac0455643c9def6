package amqp

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// JSON decoders change some input without an error. These checks refuse such input where a person has typed it.

// jsonEscape matches a surrogate pair, a lone surrogate (its group), or the start of any other escape.
var jsonEscape = regexp.MustCompile(`^(?i:\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\(?s:.?))`)

const escapeBytesMax = len(`\ud800\udc00`)

// CheckJSONText refuses JSON in whose strings a decoder would replace something by U+FFFD.
func CheckJSONText(text []byte) error {
	if !utf8.Valid(text) {
		return errors.New("the text is not UTF-8")
	}
	for at := 0; ; {
		next := bytes.IndexByte(text[at:], '\\')
		if next < 0 {
			return nil
		}
		at += next
		found := jsonEscape.FindSubmatchIndex(text[at:min(at+escapeBytesMax, len(text))])
		if found[2] >= 0 {
			return fmt.Errorf("%s is only half of a character", text[at+found[2]:at+found[3]])
		}
		at += found[1]
	}
}

// CheckJSON refuses JSON that a Table would not hold exactly: what CheckJSONText refuses, a key that
// is repeated, an integer of more than 64 bits, or a number that 64-bit floating point would round.
func CheckJSON(text []byte) error { return checkJSON(text, checkJSONNumber) }

// CheckJSONDocument is CheckJSON for a document whose numbers need not fit a Table.
func CheckJSONDocument(text []byte) error { return checkJSON(text, nil) }

func checkJSON(text []byte, checkNumber func(string) error) error {
	if !json.Valid(text) { // This also bounds the depth.
		return json.Unmarshal(text, new(json.RawMessage))
	}
	if err := CheckJSONText(text); err != nil {
		return err
	}
	return checkJSONValue(&jsonScanner{rest: text}, checkNumber)
}

// checkJSONValue reads the next value of valid JSON.
func checkJSONValue(s *jsonScanner, checkNumber func(string) error) error {
	first := s.next()
	if isNumber := first[0] == '-' || '0' <= first[0] && first[0] <= '9'; isNumber && checkNumber != nil {
		return checkNumber(string(first))
	}
	if first[0] != '{' && first[0] != '[' {
		return nil
	}
	var keys jsonKeys
	for !s.closes() {
		if first[0] == '{' {
			if key := unquoteJSON(s.next()); keys.add(key) {
				return fmt.Errorf("the key %.100q is given twice", key)
			}
		}
		if err := checkJSONValue(s, checkNumber); err != nil {
			return err
		}
	}
	return nil
}

// jsonKeys is the keys of one object. Most have so few that a map would take longer than all else.
type jsonKeys struct {
	few   [8][]byte
	count int
	more  map[string]bool
}

func (k *jsonKeys) add(key []byte) (isRepeated bool) {
	isRepeated = k.more[string(key)] || slices.ContainsFunc(k.few[:k.count], func(other []byte) bool { return bytes.Equal(key, other) })
	switch {
	case k.count < len(k.few):
		k.few[k.count] = key
		k.count++
	case k.more == nil:
		k.more = map[string]bool{string(key): true}
	default:
		k.more[string(key)] = true
	}
	return isRepeated
}

// checkJSONNumber accepts a float's shortest digits, and also its own digits at any greater length, as printf gives them.
func checkJSONNumber(text string) error {
	if !strings.ContainsAny(text, ".eE") {
		if _, err := strconv.ParseInt(text, 10, 64); err != nil {
			return fmt.Errorf("%.100s does not fit a 64-bit integer. Put it in quotes to keep it as text", text)
		}
		return nil
	}
	f, err := strconv.ParseFloat(text, 64)
	digits := significantDigits(text)
	for _, precision := range []int{-1, len(digits) - 1} {
		if err == nil && significantDigits(strconv.FormatFloat(f, 'e', precision, 64)) == digits {
			return nil
		}
	}
	return fmt.Errorf("%.100s does not fit a 64-bit floating-point number. Put it in quotes to keep it as text", text)
}

func significantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "-0")
}

// hasLongDigits is true of any text with an integer of more than 64 bits.
func hasLongDigits(text []byte) bool {
	digits := 0
	for _, c := range text {
		if digits++; c < '0' || c > '9' {
			digits = 0
		} else if digits == 19 {
			return true
		}
	}
	return false
}

// CheckJSONIntegers refuses valid JSON with an integer that a Table would round. Unlike CheckJSON
// it takes one that is a float's digits, since the first release exports large floats in that form.
func CheckJSONIntegers(text []byte) error {
	if !hasLongDigits(text) {
		return nil
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	for token, end := d.Token(); end == nil; token, end = d.Token() {
		n, _ := token.(json.Number)
		if n != "" && !strings.ContainsAny(string(n), ".eE") && checkJSONNumber(string(n)+".0") != nil {
			if err := checkJSONNumber(string(n)); err != nil {
				return err
			}
		}
	}
	return nil
}
