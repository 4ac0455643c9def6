package admin

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// uploadsShare is the part of a node's memory that the bodies of a restore's requests may take together. Each is copied a few times on its way to the log.
const uploadsShare = 32

// uploads has large requests wait for one another, before their bodies are read.
type uploads struct {
	room     *semaphore.Weighted
	bytesMax int64
}

func newUploads(memoryBytes int64) uploads {
	return uploads{semaphore.NewWeighted(memoryBytes / uploadsShare), memoryBytes / uploadsShare}
}

// reserve lets a body that is larger than all the room go alone. A small one never waits, since a backup's holds depend on those.
func (u uploads) reserve(ctx context.Context, bodyBytes int64) (release func(), _ error) {
	const smallBytes = 64 << 10
	if bodyBytes <= smallBytes {
		return func() {}, nil
	}
	bodyBytes = min(bodyBytes, u.bytesMax)
	if err := u.room.Acquire(ctx, bodyBytes); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { u.room.Release(bodyBytes) }), nil
}

// stallMax is how long a body may send nothing and keep its room. Its machine may be gone, and the repeat would wait for that room.
const stallMax = 5 * time.Second

// A watchedBody calls onStall if a read takes longer than that.
type watchedBody struct {
	io.Reader
	onStall func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(stallMax, b.onStall).Stop()
	return b.Reader.Read(p)
}
