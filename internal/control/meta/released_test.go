package meta

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// Nodes of two releases apply the same entries, and the metadata stores their outcomes, with the words of each error.
// So the previous release has recorded what it makes of random commands, most of which it refuses. To record again, copy
// this file into that release's tree, and run this test there with -record.

var record = flag.Bool("record", false, "write what this tree makes of random commands")

const releasedFile = "testdata/released.gob.gz"

// A recording has several scenes, each of which begins with a new cluster.
type recording struct {
	Version version.Number
	Scenes  [][]recordedStep
}

type recordedStep struct {
	Command []byte
	Refusal string
	// State is the start of the digest of the snapshot, which has the outcome too.
	State []byte
}

func playRecorded(active version.Number, scene []recordedStep) (played []recordedStep) {
	s := Bootstrap(1, Node{ID: 1, Name: "a", Versions: version.Range{Oldest: active, Newest: active}}, User{Name: "admin"})
	for i, step := range scene {
		request := Request{Origin: Origin{Node: 1, Boot: 1, Seq: uint64(i + 1), Floor: uint64(i + 1)}, Command: step.Command}
		outcome := must(s.Apply(Entry{Time: time.Unix(1e9+int64(i), 0), Requests: []Request{request}}))[0]
		digest := sha256.Sum256(s.Snapshot())
		if step.Refusal, step.State = "", digest[:4]; outcome.Err != nil {
			step.Refusal = outcome.Err.Text
		}
		played = append(played, step)
	}
	return played
}

func TestRandomCommandsHaveTheOutcomesThatThePreviousReleaseGaveThem(t *testing.T) {
	if *record {
		recordRandomCommands(t)
	}
	var r recording
	if err := gob.NewDecoder(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(releasedFile)))))).Decode(&r); err != nil {
		t.Fatal(err)
	}
	if r.Version != version.OldestServed && !*record {
		t.Fatalf("it is of version %d. Record it again with the previous release", r.Version)
	}
	for _, scene := range r.Scenes {
		for i, got := range playRecorded(r.Version, scene) {
			if want := scene[i]; !reflect.DeepEqual(got, want) {
				t.Errorf("%T%.200v leaves another state. It is refused with %q, and was with %q", must(DecodeCommand(got.Command)), must(DecodeCommand(got.Command)), got.Refusal, want.Refusal)
				break
			}
		}
	}
}

func recordRandomCommands(t *testing.T) {
	kinds := []Command{
		DeclareQueue{}, DeclareQueue{}, DeclareQueue{}, DeclareQueue{}, DeclareQueue{}, DeleteQueue{}, DeclareExchange{}, DeclareExchange{}, DeleteExchange{}, Bind{}, Bind{}, Unbind{},
		PutVHost{}, LabelVHost{}, PutUser{}, DeleteUser{}, PutPermission{}, DeletePermission{}, PutTopicPermission{}, DeleteTopicPermissions{}, SetLimit{}, SetGlobalParameter{},
		PutPolicy{}, PutPolicy{}, PutPolicy{}, DeletePolicy{}, BeginImport{}, ReleaseHold{}, BeginRestore{}, EndRestore{}, Drain{}, Undrain{}, Remove{}, SetMaintenance{},
	}
	random, r := rand.New(rand.NewPCG(1, 1)), recording{Version: version.Supported.Newest}
	for range 100 {
		scene := make([]recordedStep, 100)
		for i := range scene {
			cmd := reflect.New(reflect.TypeOf(kinds[random.IntN(len(kinds))]))
			fillPlausibly(random, cmd.Elem(), "")
			scene[i].Command = must(EncodeCommand(cmd.Interface().(Command)))
		}
		r.Scenes = append(r.Scenes, playRecorded(r.Version, scene))
	}
	var file bytes.Buffer
	packed := gzip.NewWriter(&file)
	if err := errors.Join(gob.NewEncoder(packed).Encode(r), packed.Close(), os.MkdirAll("testdata", 0o755), os.WriteFile(releasedFile, file.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
}

// wordsFor has the texts of some fields. Any other gets a name.
var wordsFor = map[string]string{
	"VHost": "/ / / / / a b", "Type": "direct topic fanout headers x-delayed-message x-consistent-hash x-modulus-hash odd", "ApplyTo": "queues all exchanges streams quorum_queues odd",
	"Pattern": ".* ^a ( (?=a)", "Configure": ".* .* (", "Write": ".* .* {client_id}", "Read": ".* .* [", "Kind": "max-queues max-connections max-channels odd",
	"Source": "a b amq.topic amq.direct", "Exchange": "a amq.topic",
}

var settingNames = strings.Fields(`consumer-timeout dead-letter-exchange dead-letter-routing-key dead-letter-strategy delayed-retry-min delayed-retry-type delayed-type
	delivery-limit expires group-header group-routing-key initial-cluster-size max-age max-length max-length-bytes max-priority message-deduplication message-ttl overflow
	queue-leader-locator queue-mode queue-type queue-type single-active-consumer stream-max-segment-size-bytes alternate-exchange match odd`)

var settingValues = []any{int64(-1), int64(0), int64(5), int64(1 << 40), true, 1.5, "", "a", "stream", "quorum", "classic", "reject-publish", "at-least-once", "all", "direct"}

func fillPlausibly(random *rand.Rand, v reflect.Value, field string) {
	switch given := v.Addr().Interface().(type) {
	case *amqp.Table:
		*given = amqp.Table{}
		for range random.IntN(3) {
			prefix := map[bool]string{true: "x-"}[field != "Definition"]
			(*given)[prefix+settingNames[random.IntN(len(settingNames))]] = settingValues[random.IntN(len(settingValues))]
		}
	case *[]ident.Node:
		*given = []ident.Node{1}
	case *Owner:
	default:
		fillByKind(random, v, field)
	}
}

func fillByKind(random *rand.Rand, v reflect.Value, field string) {
	switch v.Kind() {
	case reflect.String:
		words := strings.Fields(wordsFor[field])
		if len(words) == 0 {
			words = []string{"", "a", "a", "b", "c", "admin", "amq.a", "/"}
		}
		v.SetString(words[random.IntN(len(words))])
	case reflect.Bool:
		v.SetBool(random.IntN(8) == 0 != (field == "Durable"))
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(random.IntN(4)))
	case reflect.Uint64:
		if field == "Group" || field == "Number" {
			v.SetUint(uint64(2 + random.IntN(4)))
		}
	case reflect.Slice:
		if kind := v.Type().Elem().Kind(); kind == reflect.String || kind == reflect.Struct {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			fillPlausibly(random, v.Index(0), field)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if part := v.Type().Field(i); part.IsExported() && part.Name != "Match" && part.Name != "If" {
				fillPlausibly(random, v.Field(i), part.Name)
			}
		}
	}
}
