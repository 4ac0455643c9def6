package backup

import (
	"bytes"
	"testing"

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

func TestABackupTakesADurableQueueThatTheServerHasNamed(t *testing.T) {
	var c Catalog
	status := meta.QueueStatus{Record: &meta.Queue{VHost: "/", Name: "amq.gen-x", Durable: true}}
	if c.Add(&status, &meta.Cluster{}, nil); len(c.Queues) != 1 || c.LeftOut != 0 {
		t.Errorf("it takes %d queues, and leaves out %d", len(c.Queues), c.LeftOut)
	}
}
