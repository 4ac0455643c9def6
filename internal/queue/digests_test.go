package queue

import (
	"bytes"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
)

// The headers are defaced once the leader has read them, as a release that read them differently would see them.
func TestACopyGoesByTheDigestsOfItsLeader(t *testing.T) {
	message := func(id, key string) *Command {
		header := amqp.Properties{Expiration: "700", Headers: amqp.Table{DedupHeader: id, "k-e-y": key}}.Encode()
		c := &Command{Verb: Publish, Data: amqp.NewMessage("", "q", header, []byte("body")), N: 4}
		c.Options, c.TTLMillis = IsBrought|OutlivesTTL, LimitOf(5000)
		return c
	}
	settings := &Settings{Dedup: Dedup{WindowMillis: 9000, IDsMax: 9}, Work: WorkOf(WorkRules{KeyHeader: "k-e-y"}), MessageTTLMillis: LimitOf(900)}
	for revision, wantsDigests := range map[uint64]bool{2: true, 1: false} {
		commands := (&Command{Verb: Consume, Consumer: 1}).Append(message("1", "a").Append(nil))
		commands = message("3", "b").Append(message("2", "a").Append(commands))
		ops := []Op{{Kind: Batch, Gateway: 1, First: 1, Commands: commands, Format: fifthFormat}}
		AddDigests(nil, ops, settings, revision, 0)
		entry := EncodeEntry(1, ops)
		PutUnder(version.Sixth, entry)
		if got := VersionOf(entry); got != version.Sixth {
			t.Fatalf("the entry needs version %d", got)
		}
		for _, word := range []string{DedupHeader, "k-e-y", "700"} {
			entry = bytes.ReplaceAll(entry, []byte(word), bytes.Repeat([]byte{'8'}, len(word)))
		}
		q := new(Queue)
		for i, entry := range [][]byte{EncodeEntry(1, []Op{{Kind: Configure, Revision: 2, Settings: settings}}), entry} {
			if err := applyTwice(t, q, uint64(i+1), entry); err != nil {
				t.Fatal(err)
			}
		}
		type outcome struct{ ids, unacked, expiresMillis int64 }
		want := outcome{0, 3, 889} // Digests for other settings are ignored.
		if wantsDigests {
			want = outcome{3, 2, 701}
		}
		got := outcome{int64(q.Stats().Extra.RememberedIDs), int64(q.Stats().Unacked), q.messages()[0].expiresMillis}
		if got != want {
			t.Errorf("with digests for revision %d the queue has %+v, want %+v", revision, got, want)
		}
	}
}

func TestAQueueThatReadsNoHeadersGetsNoDigests(t *testing.T) {
	c := withID(1)
	c.Options = IsBrought
	ops := []Op{{Kind: Batch, Commands: c.Append(nil), Format: c.Format()}}
	AddDigests(nil, ops, &Settings{}, 1, 0)
	if got := VersionOf(EncodeEntry(1, ops)); got != version.Fifth {
		t.Errorf("the entry needs version %d", got)
	}
}
