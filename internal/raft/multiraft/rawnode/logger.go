package rawnode

import (
	"fmt"
	"log/slog"

	"github.com/drover-mq/drover/internal/base/ident"
)

// logger passes on the library's warnings and errors. Its commentary, which would be
// several lines for each election of each queue, is dropped without being formatted.
type logger struct {
	to    *slog.Logger
	group ident.Group
}

func (logger) Debug(...any)          {}
func (logger) Debugf(string, ...any) {}
func (logger) Info(...any)           {}
func (logger) Infof(string, ...any)  {}

func (l logger) Warning(v ...any)            { l.to.Warn("raft: "+fmt.Sprint(v...), "group", l.group) }
func (l logger) Warningf(f string, v ...any) { l.Warning(fmt.Sprintf(f, v...)) }
func (l logger) Error(v ...any)              { l.to.Error("raft: "+fmt.Sprint(v...), "group", l.group) }
func (l logger) Errorf(f string, v ...any)   { l.Error(fmt.Sprintf(f, v...)) }

func (logger) Fatal(v ...any)            { panic(fmt.Sprint(v...)) }
func (logger) Fatalf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
func (logger) Panic(v ...any)            { panic(fmt.Sprint(v...)) }
func (logger) Panicf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
