package controller

import (
	"hash/crc32"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// vacancies says for how long a name has been without a lasting queue. So a node can tell from a late answer
// that a queue was gone before its question. Names share slots, which can only make that time too short.
type vacancies struct{ lastFreedAt [4096]time.Duration }

func (v *vacancies) slotOf(name string) *time.Duration {
	return &v.lastFreedAt[int(crc32.ChecksumIEEE([]byte(name)))%len(v.lastFreedAt)]
}

func (v *vacancies) note(change meta.QueueChange, now time.Duration) {
	if old := change.Old; old != nil && (change.New == nil || change.New.Name != old.Name) && !old.EndsWithItsClients() {
		*v.slotOf(old.Name) = now
	}
}

// noQueue is the answer to the lookup of a name that has none.
func (a *answerer) noQueue(name meta.Name) *meta.Error {
	err := meta.NoQueue(name)
	err.MissingFor = a.loop.Now() - max(a.began, *a.vacancies.slotOf(name.Name))
	return err
}
