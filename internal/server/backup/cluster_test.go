package backup

import (
	"bytes"
	"testing"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A command and a node of different releases meet during an upgrade, and an array must have the same length at both.
func TestAQueueOfACatalogIsCodedAsInThePreviousRelease(t *testing.T) {
	var coded bytes.Buffer
	var fields []any
	if err := Encode(&coded, Queue{Definition: []byte("d")}); err != nil {
		t.Fatal(err)
	}
	if err := Decode(coded.Bytes(), &fields); err != nil || len(fields) != 7 || fields[5] != false {
		t.Errorf("its fields are %v: %v", fields, err)
	}
}

func TestABackupTakesAServerNamedQueueOnlyOnceNoOlderReleaseMustRestoreIt(t *testing.T) {
	for active, want := range map[version.Number]int{version.Fourth: 0, version.Fifth: 1} {
		var c Catalog
		status := meta.QueueStatus{Record: &meta.Queue{VHost: "/", Name: "amq.gen-x", Durable: true}}
		if c.Add(&status, &meta.Cluster{Upgrade: meta.Upgrade{Active: active}}, nil); len(c.Queues) != want || c.LeftOut != 1-want {
			t.Errorf("under version %d it takes %d queues, and leaves out %d", active, len(c.Queues), c.LeftOut)
		}
	}
}
