package amqp

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// JSON decoders change some input without an error. These checks refuse such input where a person has typed it.

// jsonEscape matches a surrogate pair, a lone surrogate (its group), or the start of any other escape.
var jsonEscape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

// CheckJSONText refuses JSON in whose strings a decoder would replace something by U+FFFD.
func CheckJSONText(text []byte) error {
	if !utf8.Valid(text) {
		return errors.New("the text is not UTF-8")
	}
	for at := 0; ; {
		found := jsonEscape.FindSubmatchIndex(text[at:])
		if found == nil {
			return nil
		}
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
func CheckJSONDocument(text []byte) error {
	return checkJSON(text, func(string) error { return nil })
}

func checkJSON(text []byte, checkNumber func(string) error) error {
	if err := json.Unmarshal(text, new(json.RawMessage)); err != nil { // This also bounds the depth.
		return err
	}
	if err := CheckJSONText(text); err != nil {
		return err
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	return checkJSONValue(d, checkNumber)
}

// checkJSONValue reads the next value of valid JSON.
func checkJSONValue(d *json.Decoder, checkNumber func(string) error) error {
	token, _ := d.Token()
	if n, ok := token.(json.Number); ok {
		return checkNumber(string(n))
	}
	if _, nests := token.(json.Delim); !nests {
		return nil
	}
	for keys := map[json.Token]bool{}; d.More(); {
		if token == json.Delim('{') {
			key, _ := d.Token()
			if keys[key] {
				return fmt.Errorf("the key %.100q is given twice", key)
			}
			keys[key] = true
		}
		if err := checkJSONValue(d, checkNumber); err != nil {
			return err
		}
	}
	_, err := d.Token()
	return err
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

// longDigits finds every integer of more than 64 bits.
var longDigits = regexp.MustCompile(`[0-9]{19}`)

// CheckJSONIntegers refuses valid JSON with an integer that a Table would round. Unlike CheckJSON
// it takes one that is a float's digits, since the first release exports large floats in that form.
func CheckJSONIntegers(text []byte) error {
	if !longDigits.Match(text) {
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
