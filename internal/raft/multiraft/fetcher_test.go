package multiraft_test

import (
	"log/slog"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/fill"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/wal"
)

type fetcher struct{ *fill.Service }

func (f fetcher) ReceivedBytes() uint64 { return f.Stats().ReceivedBytes }

func init() {
	multiraft.NewFetcher = func(l loop.Loop, mesh *peer.Mesh, log *wal.Log, h *multiraft.Host) multiraft.Fetcher {
		quiet := slog.New(slog.DiscardHandler)
		return fetcher{fill.New(l, mesh, log, h, fill.Options{
			Scheduler: sched.New(l, func() sched.Delays { return sched.Delays{} }),
			Version:   func() version.Number { return version.Supported.Newest },
			Departing: func(ident.Node) bool { return false }, Health: health.NewMonitor("", quiet), Log: quiet,
		})}
	}
}
