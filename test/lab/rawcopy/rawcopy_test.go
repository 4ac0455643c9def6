package rawcopy

import (
	"net"
	"os"
	"path/filepath"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listen(t *testing.T, dir string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	received := make(chan error)
	go func() { received <- Receive(l, dir) }()
	t.Cleanup(func() {
		l.Close()
		check(t, <-received)
	})
	return l.Addr().String()
}

func TestBothKindsOfCopyStoreAllTheirBytes(t *testing.T) {
	dir := t.TempDir()
	copies := []Copy{{listen(t, dir), 5 << 20}}
	_, err := Send(t.Context(), copies)
	check(t, err)
	_, err = SendChecked(t.Context(), t.TempDir(), copies)
	check(t, err)

	names, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	var stored int64
	for _, name := range names {
		info, err := os.Stat(name)
		check(t, err)
		stored += info.Size()
	}
	if stored != 2*copies[0].Bytes {
		t.Errorf("%d bytes were stored of two copies of %d", stored, copies[0].Bytes)
	}
}

func TestACheckedCopyFailsOnARottenBlock(t *testing.T) {
	f, err := writeSource(t.TempDir(), 3*blockBytes)
	check(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("rotten"), blockBytes+7)
	check(t, err)

	_, err = sendAll(t.Context(), []stream{{listen(t, t.TempDir()), checked, func(to net.Conn) error { return sendFile(to, f) }}})
	if err == nil {
		t.Error("the copy was stored")
	}
}
