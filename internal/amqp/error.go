package amqp

import (
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/base/health"
)

// Reply codes.
const (
	ContentTooLarge    = 311
	NoRoute            = 312
	NoConsumers        = 313
	ConnectionForced   = 320
	InvalidPath        = 402
	AccessRefused      = 403
	NotFound           = 404
	ResourceLocked     = 405
	PreconditionFailed = 406
	FrameError         = 501
	SyntaxError        = 502
	CommandInvalid     = 503
	ChannelError       = 504
	UnexpectedFrame    = 505
	ResourceError      = 506
	NotAllowed         = 530
	NotImplemented     = 540
	InternalError      = 541
)

var codeNames = map[uint16]string{
	ContentTooLarge:    "CONTENT_TOO_LARGE",
	NoRoute:            "NO_ROUTE",
	NoConsumers:        "NO_CONSUMERS",
	ConnectionForced:   "CONNECTION_FORCED",
	InvalidPath:        "INVALID_PATH",
	AccessRefused:      "ACCESS_REFUSED",
	NotFound:           "NOT_FOUND",
	ResourceLocked:     "RESOURCE_LOCKED",
	PreconditionFailed: "PRECONDITION_FAILED",
	FrameError:         "FRAME_ERROR",
	SyntaxError:        "SYNTAX_ERROR",
	CommandInvalid:     "COMMAND_INVALID",
	ChannelError:       "CHANNEL_ERROR",
	UnexpectedFrame:    "UNEXPECTED_FRAME",
	ResourceError:      "RESOURCE_ERROR",
	NotAllowed:         "NOT_ALLOWED",
	NotImplemented:     "NOT_IMPLEMENTED",
	InternalError:      "INTERNAL_ERROR",
}

// Error is a refusal, as a client sees it when its channel or connection closes.
type Error struct {
	Code uint16
	Text string
	// Limit is the one that the client exceeded, if that is why.
	Limit health.Limit
	// Condition, unless it is empty, names the error more exactly than its code for a client of AMQP 1.0.
	Condition string
	isMistake bool
}

// Errorf makes an Error whose text starts with the code's name, as RabbitMQ's
// do ("NOT_FOUND - no queue ..."), because clients search for it.
// It keeps a health.Limit that is wrapped with %w.
func Errorf(code uint16, format string, args ...any) *Error {
	err := fmt.Errorf(format, args...)
	e := &Error{Code: code, Text: codeNames[code] + " - " + err.Error(), Limit: health.LimitOf(err)}
	if e.Limit != "" && len(e.Text) > ShortStringMax { // The limit is named last, and a reply's text is cut short.
		end := fmt.Sprintf("... (%v)", e.Limit)
		e.Text = strings.ToValidUTF8(e.Text[:ShortStringMax-len(end)], "") + end
	}
	return e
}

func (e *Error) Error() string { return fmt.Sprintf("%d %s", e.Code, e.Text) }

// Reason returns the text without the code's name before it.
func (e *Error) Reason() string { return strings.TrimPrefix(e.Text, codeNames[e.Code]+" - ") }

// AsMistake returns a copy for which IsMistake is true.
func (e Error) AsMistake() *Error {
	e.isMistake = true
	return &e
}

// IsMistake reports whether the fault lies in what the client sent, and not in a limit, a permission or an outage.
// Only such an error may cost a message an attempt.
func (e *Error) IsMistake() bool {
	switch e.Code {
	case FrameError, SyntaxError, CommandInvalid, ChannelError, UnexpectedFrame, NotImplemented:
		return true
	}
	return e.isMistake
}

// Hard reports whether the error closes the connection, not just a channel.
func (e *Error) Hard() bool {
	return e.Code >= FrameError || e.Code == ConnectionForced || e.Code == InvalidPath
}
