package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/drover-mq/drover/internal/base/logsink"
)

// openLog returns the sink of a node's log.
func openLog(w io.Writer, levelName, format string) (*logsink.Sink, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, exitf(exitUsage, "--log-level is debug, info, warn or error, not %q", levelName)
	}
	signal.Ignore(syscall.SIGPIPE) // Or Go would end the process once the reader of its standard error has gone.
	switch opts := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		return logsink.New(w, func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, opts) }), nil
	case "json":
		return logsink.New(w, func(w io.Writer) slog.Handler { return slog.NewJSONHandler(w, opts) }), nil
	}
	return nil, exitf(exitUsage, "--log-format is text or json, not %q", format)
}
