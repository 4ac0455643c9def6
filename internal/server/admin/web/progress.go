package web

import (
	"encoding/json"
	"net/http"
	"strings"
)

// LinesType is the media type of an answer that has a JSON document on each line.
const LinesType = "application/x-ndjson"

// Line is a line of an answer WithProgress. It has one of its fields. The last line has Done or Failed, unless the connection broke.
type Line[T any] struct {
	Progress *T     `json:"progress,omitempty"`
	Done     *T     `json:"done,omitempty"`
	Failed   *Error `json:"failed,omitempty"`
}

// WithProgress answers with the result of long work. A client that accepts LinesType also gets each of its reports, as a Line.
func WithProgress[T any](r *http.Request, work func(report func(T)) (T, error)) (any, error) {
	if !strings.Contains(r.Header.Get("Accept"), LinesType) {
		return work(func(T) {})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		begun := false
		send := func(line Line[T]) {
			if !begun {
				w.Header().Set("Content-Type", LinesType)
				w.Header().Set("X-Accel-Buffering", "no") // nginx would hold the lines back.
				begun = true
			}
			LimitTransfer(w)
			// These fail only if the client has gone, which the work learns from Wanted.
			_ = json.NewEncoder(w).Encode(line)
			_ = http.NewResponseController(w).Flush()
		}
		switch result, err := work(func(so T) { send(Line[T]{Progress: &so}) }); {
		case err == nil:
			send(Line[T]{Done: &result})
		case begun:
			send(Line[T]{Failed: AsError(err)})
		default:
			Fail(w, err)
		}
	}), nil
}
