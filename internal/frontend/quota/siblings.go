package quota

import (
	"sync"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Unreported adds up what the cells of one machine have lately sent to the vhosts that have a limit on stored bytes.
// So a machine passes such a limit by no more than if it had one cell. The zero value is ready, and every loop may use it.
type Unreported struct {
	mu    sync.Mutex
	bytes map[string]map[ident.Cell]int64
}

// sum records one cell's figure, and returns the machine's. A nil Unreported has only that cell.
func (u *Unreported) sum(vhost string, cell ident.Cell, bytes int64) (total int64) {
	if u == nil {
		return bytes
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes == nil {
		u.bytes = map[string]map[ident.Cell]int64{}
	}
	if u.bytes[vhost] == nil {
		u.bytes[vhost] = map[ident.Cell]int64{}
	}
	u.bytes[vhost][cell] = bytes
	for _, n := range u.bytes[vhost] {
		total += n
	}
	if total == 0 {
		delete(u.bytes, vhost)
	}
	return total
}
