//go:build !faults

package node

import (
	"context"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
)

// instrument does nothing in a release. See faults.go.
func instrument(_ context.Context, l loop.Loop, fs disk.FS, _ string) (loop.Loop, disk.FS) {
	return l, fs
}

func awaitSystemDisk() {}
