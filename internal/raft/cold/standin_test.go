package cold

import (
	"bytes"
	"path"
	"syscall"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
)

func TestAStandInOutranksItsFileAndLosesNothingOfIt(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d, name := memdisk.New(), Name{Group: 7, Replica: 1}
	must(d.Mkdir(path.Dir(Directory)))
	f := newFiles(d, 8)
	blocks := func(letters string) (data []byte) {
		for _, letter := range []byte(letters) {
			data = append(data, bytes.Repeat([]byte{letter}, BlockBytes)...)
		}
		return data
	}
	must(f.write(name, []chunk{{data: blocks("abc")}}, manner{}))

	first := f.path(name, 0)
	d.Intercept(func(_ memdisk.Op, name string) error {
		if name == first {
			return syscall.EBADMSG
		}
		return nil
	})
	second := []chunk{{address: BlockBytes, data: blocks("B")}}
	if f.write(name, second, manner{}) == nil {
		t.Fatal("it made a stand-in unasked")
	}
	must(f.write(name, second, manner{mayStandIn: true}))
	if r := f.read(name, Extent{0, 3 * BlockBytes}, anywhere); r.damaged.Len() != 2*BlockBytes {
		t.Errorf("with the first file out of reach, these blocks are damaged: %v", r.damaged)
	}

	d.Intercept(nil)
	must(f.write(name, []chunk{{address: 2 * BlockBytes, data: blocks("C")}}, manner{}))
	must(d.Mkdir("aside"))
	must(f.link(name, Set{f.file(0)}, "aside"))
	restarted, aside := newFiles(d, 8), newFiles(d, 8)
	aside.dir = "aside/cold"
	must(restarted.free(name, Set{f.file(0)}, nil))
	if r := aside.read(name, Extent{0, 3 * BlockBytes}, anywhere); !bytes.Equal(r.data, blocks("aBC")) {
		t.Errorf("what was set aside has other bytes, or this damage: %v", r.damaged)
	}
	if found, err := restarted.list(); err != nil || len(found) > 0 {
		t.Errorf("these files are left: %v, %v", found, err)
	}
}
