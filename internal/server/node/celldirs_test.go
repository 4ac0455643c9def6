package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/wal"
)

func TestCellDirectoriesNameOneMachine(t *testing.T) {
	data := t.TempDir()
	add := func(name string) {
		if err := os.Mkdir(filepath.Join(data, name), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"wal", "cell-1-0000abcd", "cell-3-0000abcd", "cell-2-0000abcd.old", "cell-0-00001111", "cell-999-00001111"} {
		add(name)
	}
	found, err := findCellDirs(data)
	if err != nil || found.machine != 0xabcd || len(found.paths) != 2 || memoryShare(600, 3, found) != 200 {
		t.Fatalf("%+v, %v", found, err)
	}
	add("cell-2-00001111")
	if _, err := findCellDirs(data); !errors.Is(err, peer.ErrMixedCells) {
		t.Errorf("got %v", err)
	}
}

func TestFurtherCellsSetTheirFilesAsideInTheDataDirectory(t *testing.T) {
	data := t.TempDir()
	if err := errors.Join(os.MkdirAll(filepath.Join(cellDir(data, 1, 7), "wal"), 0o700), makeCellDir(cellDir(data, 2, 7))); err != nil {
		t.Fatal(err)
	}
	if err := setFurtherCellsAside(data, loop.NewReal(), errors.New("a reason")); err != nil {
		t.Fatal(err)
	}
	left, _ := os.ReadDir(data)
	if aside := wal.ListAside(disk.OS(data)); len(left) != 1 || len(aside) != 1 || aside[0].Reason != "a reason" {
		t.Errorf("the directory has %v, of which %v is set aside", left, aside)
	}
}
