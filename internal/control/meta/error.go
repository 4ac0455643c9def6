package meta

import (
	"errors"
	"fmt"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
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
	Incomplete                        // the command was applied, but is not in force on every node
	Unexpected                        // the record is not as the command Expected, so nothing was changed
)

// Error is a refusal, in words meant for the person who asked.
type Error struct {
	Kind ErrorKind
	Text string
	// Limit is the one that the request exceeded, if that is why.
	Limit health.Limit `cbor:",omitempty"`
	// MissingFor is only in the answer to a lookup. For at least so long, the name has had no queue that outlasts its clients.
	MissingFor time.Duration `cbor:",omitempty"`
}

func (e *Error) Error() string { return e.Text }

// Unwrap returns the Limit, if there is one.
func (e *Error) Unwrap() error {
	if e == nil || e.Limit == "" {
		return nil
	}
	return e.Limit
}

// Errorf makes an Error. It keeps a health.Limit that is wrapped with %w.
func Errorf(kind ErrorKind, format string, args ...any) *Error {
	err := fmt.Errorf(format, args...)
	return &Error{Kind: kind, Text: err.Error(), Limit: health.LimitOf(err)}
}

func invalid(err *amqp.Error) *Error { return &Error{Kind: Invalid, Text: err.Text, Limit: err.Limit} }

// KindOf returns the kind of the Error in err, or 0 if there is none.
func KindOf(err error) ErrorKind {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Kind
	}
	return 0
}

// MissingFor returns that of the Error in err, or 0 if there is none.
func MissingFor(err error) time.Duration {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.MissingFor
	}
	return 0
}
