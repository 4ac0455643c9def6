// Package web is what Drover's HTTP APIs have in common: routes that state who
// may use them, the login, bounded JSON bodies, and one shape of error.
package web

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strconv"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/text"
	"github.com/drover-mq/drover/internal/control/meta"
)

// BodyBytesMax bounds an ordinary request.
const BodyBytesMax = 1 << 20

// Route is an endpoint that needs a login.
type Route struct {
	// Pattern is as for http.ServeMux, with a method.
	Pattern string
	// Role is the least that may use it.
	Role    auth.Role
	Handler http.Handler
}

// Get is a route that only reads, open to the read-only role.
func Get(path string, f Func) Route { return Route{"GET " + path, auth.Monitoring, f} }

// Admin is a route for administrators alone.
func Admin(pattern string, f Func) Route { return Route{pattern, auth.Administrator, f} }

// Func is a handler that returns a JSON document, an Empty, an Answer, a Stream, or an http.HandlerFunc that writes the answer.
type Func func(*http.Request) (any, error)

// Empty is a response that has only a status code.
type Empty int

// Answer is a response with more to it than a document. Body may be nil.
type Answer struct {
	Status int
	Header map[string]string
	Body   any
}

// ReasonHeader holds the reason of a refusal whose body must be RabbitMQ's, which says less.
const ReasonHeader = "Drover-Reason"

func (f Func) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	doc, err := f(r)
	if err != nil {
		Fail(w, err)
		return
	}
	a := Answer{Status: http.StatusOK, Body: doc}
	switch doc := doc.(type) {
	case Empty:
		a = Answer{Status: int(doc)}
	case Answer:
		a = doc
	case http.HandlerFunc:
		doc(w, r)
		return
	case Stream:
		doc.write(w)
		return
	}
	for name, value := range a.Header {
		w.Header().Set(name, value)
	}
	if a.Body == nil {
		w.WriteHeader(a.Status)
		return
	}
	write(w, a.Status, a.Body)
}

func write(w http.ResponseWriter, status int, doc any) {
	begin(w, status)
	_ = json.NewEncoder(w).Encode(doc) // It fails only if the client has gone.
}

func begin(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	LimitTransfer(w)
	w.WriteHeader(status)
}

// LimitTransfer ends a response that the client does not read, since that would keep its turn.
func LimitTransfer(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferLimit)) // Only tests' writers cannot do this.
}

// Pieces answers with a JSON document that f writes piece by piece.
func Pieces(f func(*bufio.Writer)) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		begin(w, http.StatusOK)
		out := bufio.NewWriterSize(w, 64<<10)
		f(out)
		_ = out.Flush() // It fails only if the client has gone.
	}
}

// Stream is a JSON array that is written as its items come, and so is never in memory as a whole.
type Stream iter.Seq2[any, error]

func (s Stream) write(w http.ResponseWriter) {
	out, before := bufio.NewWriterSize(w, 64<<10), byte('[')
	for item, err := range s {
		var text []byte
		if err == nil {
			text, err = json.Marshal(item)
		}
		switch begun := before != '['; {
		case err != nil && begun:
			panic(http.ErrAbortHandler) // The status has gone out. A broken response cannot be taken for the whole list.
		case err != nil:
			Fail(w, err)
			return
		case !begun:
			begin(w, http.StatusOK)
		}
		_ = out.WriteByte(before) // The next write fails too.
		if _, err := out.Write(text); err != nil {
			return
		}
		before = ','
	}
	if before == '[' {
		write(w, http.StatusOK, []any{})
		return
	}
	_, _ = out.WriteString("]\n")
	_ = out.Flush()
}

// Error is the body of every refusal. RabbitMQ's has the same two keys.
type Error struct {
	Status int `json:"-"`
	// Code is for programs, and Reason for people.
	Code   string `json:"error"`
	Reason string `json:"reason"`
	// Limit is the one that the request exceeded, if that is why.
	Limit health.Limit `json:"limit,omitempty"`
	// Health and Warnings are what the asked node knows by itself. Only
	// /v1/status sets them, when the metadata does not answer.
	Health   health.Severity  `json:"health,omitempty"`
	Warnings []health.Warning `json:"warnings,omitempty"`
}

func (e *Error) Error() string { return e.Reason }

// The codes that a client treats specially.
const (
	CodeNotInitialised = "not_initialised"
	CodeUnavailable    = "unavailable"
	// CodeWaiting says that the metadata cannot have a leader until some node returns.
	CodeWaiting = "waiting"
	// CodeTryAgain says that a queue was in no state to answer, and soon may be.
	CodeTryAgain = "try_again"
	// CodeIncomplete says that a change is saved, but may not be in force everywhere.
	CodeIncomplete = "incomplete"
)

var codes = map[int]string{
	http.StatusBadRequest:            "bad_request",
	http.StatusUnauthorized:          "not_authorized",
	http.StatusForbidden:             "forbidden",
	http.StatusNotFound:              "not_found",
	http.StatusMethodNotAllowed:      "method_not_allowed",
	http.StatusConflict:              "refused",
	http.StatusPreconditionFailed:    "precondition_failed",
	http.StatusRequestEntityTooLarge: "too_large",
	http.StatusInternalServerError:   "internal_error",
	http.StatusServiceUnavailable:    CodeUnavailable,
}

// Errorf makes an Error. It keeps a health.Limit that is wrapped with %w.
func Errorf(status int, format string, args ...any) *Error {
	err := fmt.Errorf(format, args...)
	return &Error{Status: status, Code: codes[status], Reason: err.Error(), Limit: health.LimitOf(err)}
}

// AsError says how an error is reported over HTTP.
func AsError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	switch meta.KindOf(err) {
	case meta.Invalid:
		return Errorf(http.StatusBadRequest, "%w", err)
	case meta.NotFound:
		return Errorf(http.StatusNotFound, "%w", err)
	case meta.Precondition, meta.Refused, meta.Unsafe:
		return Errorf(http.StatusConflict, "%w", err)
	case meta.Unexpected:
		return Errorf(http.StatusPreconditionFailed, "%w", err)
	case meta.Incomplete: // Not CodeUnavailable, to which the command line adds advice on recovering the metadata.
		return &Error{Status: http.StatusServiceUnavailable, Code: CodeIncomplete, Reason: err.Error()}
	}
	// What is left are timeouts and peers that did not answer: worth a retry.
	return Errorf(http.StatusServiceUnavailable, "%w", err)
}

// limitHeader names the limit that refused a request.
const limitHeader = "Drover-Limit"

// CountRefusals tells a monitor of each request that a limit refuses.
func CountRefusals(m *health.Monitor, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		if limit := w.Header().Get(limitHeader); limit != "" {
			m.Refused(health.Limit(limit), r.Method+" "+r.URL.Path)
		}
	})
}

// Fail answers with an error.
func Fail(w http.ResponseWriter, err error) {
	e := AsError(err)
	if e.Limit != "" {
		w.Header().Set(limitHeader, string(e.Limit))
	}
	write(w, e.Status, e)
}

// Read decodes a JSON body of at most bytesMax. It ignores unknown keys, and leaves doc as it is if there is no body.
// It refuses what a decoder would change or drop: text that is not Unicode, a repeated key, and a second document.
func Read(r *http.Request, bytesMax int64, doc any) error {
	body, err := readJSON(r, bytesMax)
	if err == nil && len(body) > 0 {
		err = json.Unmarshal(body, doc)
	}
	return bodyRefusal(err)
}

// ReadMembers is Read for a large object, whose values it leaves encoded. That saves two passes over the text, and a copy.
func ReadMembers(r *http.Request, bytesMax int64) (map[string]json.RawMessage, error) {
	return membersOf(readJSON(r, bytesMax))
}

// Members is ReadMembers for a body that has been read.
func Members(body []byte) (map[string]json.RawMessage, error) { return membersOf(checkJSON(body)) }

func membersOf(body []byte, err error) (members map[string]json.RawMessage, _ error) {
	switch {
	case err != nil || len(body) == 0:
	case body[0] != '{':
		err = json.Unmarshal(body, &members)
	default:
		members = map[string]json.RawMessage{}
		for key, value := range amqp.JSONMembers(body) {
			members[string(key)] = value
		}
	}
	return members, bodyRefusal(err)
}

// ReadStrict is Read for requests in which a mistyped key could do harm, as
// "dryrun" would in a drain.
func ReadStrict(r *http.Request, doc any) error {
	body, err := readJSON(r, BodyBytesMax)
	if err == nil && len(body) > 0 {
		d := json.NewDecoder(bytes.NewReader(body))
		d.DisallowUnknownFields()
		err = d.Decode(doc)
	}
	return bodyRefusal(err)
}

func readJSON(r *http.Request, bytesMax int64) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, bytesMax))
	if err != nil {
		return nil, err
	}
	return checkJSON(body)
}

func checkJSON(body []byte) ([]byte, error) {
	body, err := text.Decode("the body", body)
	if body = bytes.TrimSpace(body); err != nil || len(body) == 0 {
		return nil, err
	}
	return body, amqp.CheckJSONDocument(body)
}

func bodyRefusal(err error) error {
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return Errorf(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes (%w)", tooLarge.Limit, health.RequestBytes)
	}
	return Errorf(http.StatusBadRequest, "the body is not the expected JSON: %v", err)
}

// Count reads a query parameter that is a whole number from zero up.
func Count(r *http.Request, name string, absent int) (int, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return absent, nil
	}
	n, err := strconv.ParseUint(text, 10, 30)
	if err != nil {
		return 0, Errorf(http.StatusBadRequest, "%s must be a whole number from 0 up, not %q", name, text)
	}
	return int(n), nil
}

// Flag reports whether a query parameter is true.
func Flag(r *http.Request, name string) bool {
	on, _ := strconv.ParseBool(r.URL.Query().Get(name))
	return on
}

// List returns s, or an empty slice for nil, which JSON would show as null.
func List[T any](s []T) []T {
	if s == nil {
		return []T{}
	}
	return s
}
