package wal

import (
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

// openAside opens a set-aside directory as if it were the log.
func openAside(d *memdisk.Disk, name string) *Log {
	d = d.Clone()
	must(0, removeDirectory(d, directory))
	must(0, d.Rename(name, directory))
	return must(OpenReadOnly(d))
}

func TestAStreamThatIsSetAsideCanBeReadBack(t *testing.T) {
	for _, seed := range modelSeeds(*seeds) {
		m := quietModel(t, seed)
		s := m.log.Streams()[0]
		commit(s, body("larger than a batch of the export", exportBatchBytes))
		commit(s, []byte("not yet synced"))
		want := must(imageOf(m.log)).Streams[s.Group()]

		var name string
		m.await(func(done func()) {
			s.SetAside("it diverged", func(n string, err error) {
				name = must(n, err)
				done()
			})
			s.Erase()
		})
		m.powerCycle()

		if list := ListAside(m.disk); len(list) != 1 || list[0].Name != name || list[0].Reason != "it diverged" {
			t.Fatalf("seed %d: set aside are %+v", seed, list)
		}
		if got := must(imageOf(openAside(m.disk, name))).Streams[s.Group()]; !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: the export differs from the stream", seed)
		}
	}
}
