package rabbit

import (
	"encoding/json"
	"reflect"
	"testing"
)

func expectAsIfDecoded[T any](t *testing.T, texts ...string) {
	for _, first := range texts {
		for _, second := range texts {
			items := []json.RawMessage{[]byte(first), []byte(second), []byte(first)}
			for i, got := range readItems[T](items) {
				for _, want := range readItems[T](items[i : i+1]) {
					if (got.err == nil) != (want.err == nil) || !reflect.DeepEqual(got.item, want.item) || !reflect.DeepEqual(got.unused, want.unused) {
						t.Errorf("item %d of %s is read as %+v, and alone as %+v", i, items, *got, *want)
					}
				}
			}
		}
	}
}

func TestAnItemIsReadTheSameWhateverPrecedesIt(t *testing.T) {
	expectAsIfDecoded[exportedQueue](t,
		`{"name":"a","vhost":"/","arguments":{"x":1}}`, `{"name":"é","vhost":"/","arguments":{"x":1}}`, `{"name":"b\u00e9\"","vhost":"/","arguments":{"x":1}}`,
		`{"name":"a","vhost":"v","arguments":{"x":1}}`, `{"name":"c","vhost":"/","arguments":{"x":2}}`, `{"name":null,"vhost":"/","arguments":{"x":1}}`,
		`{"name":7,"vhost":"/","arguments":{"x":1}}`, `{"name":"d","vhost":"/"}`, `{"name":"e","vhost":"/","arguments":{"x":1},"durable":false}`,
		`{"name":"f","Name":"g"}`, `{"name":"h","Name":"g"}`, `{"name":"i","odd":1}`, `{"name":"j","odd":1}`, `{}`, `null`, `[]`)
	expectAsIfDecoded[exportedBinding](t,
		`{"source":"x","destination":"a","destination_type":"queue","routing_key":"a"}`, `{"source":"y","destination":"b","destination_type":"queue","routing_key":""}`,
		`{"source":"x","destination":"a","destination_type":"exchange","routing_key":"a"}`, `{"destination":"a","source":"x","destination_type":"queue","routing_key":"a"}`)
}

func TestAlikeQueuesShareNoArguments(t *testing.T) {
	for i, read := range readItems[exportedQueue]([]json.RawMessage{[]byte(`{"name":"a","arguments":{"x":1}}`), []byte(`{"name":"b","arguments":{"x":1}}`)}) {
		if len(read.item.Arguments) != 1 {
			t.Errorf("queue %d has %v", i, read.item.Arguments)
		}
		read.item.Arguments["changed"] = true
	}
}
