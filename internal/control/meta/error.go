package meta

import (
	"errors"
	"fmt"
)

// ErrorKind says what sort of refusal an Error is.
type ErrorKind uint8

// The kinds of Error.
const (
	Invalid      ErrorKind = iota + 1 // the request makes no sense
	NotFound                          // it names something that does not exist
	Precondition                      // it conflicts with what exists
	Refused                           // the name is reserved or taken
	Unsafe                            // it would endanger data, or cannot be carried out
	Unavailable                       // the metadata did not answer; a command may or may not have been applied
)

// Error is a refusal, in words meant for the person who asked.
type Error struct {
	Kind ErrorKind
	Text string
}

func (e *Error) Error() string { return e.Text }

// Errorf makes an Error.
func Errorf(kind ErrorKind, format string, args ...any) *Error {
	return &Error{kind, fmt.Sprintf(format, args...)}
}

// KindOf returns the kind of the Error in err, or 0 if there is none.
func KindOf(err error) ErrorKind {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Kind
	}
	return 0
}
