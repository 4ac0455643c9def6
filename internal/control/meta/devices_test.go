package meta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

func stateForDevices(newest version.Number) *State {
	return Bootstrap(1, Node{ID: 1, Name: "a", Versions: version.Range{Oldest: version.Second, Newest: newest}}, User{Name: "admin"})
}

func deviceMessage(topic string, bodyBytes int) amqp.Message {
	return must(mqtt.NewMessage(topic, 1, make([]byte, bodyBytes)))
}

func TestACopyFromASnapshotTreatsDevicesAlike(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 2)), stateForDevices(version.Sixth)
	s.run(PutVHost{Name: "v"})
	emptyWeight := s.VHosts.weight
	var owners []Owner
	for step := range uint64(2000) {
		run := Run{Node: ident.Node(1 + random.IntN(3))}
		m := deviceMessage(fmt.Sprint("t/", random.IntN(5)), random.IntN(3))
		owners = append(owners, run.owner(step+1))
		some := owners[max(0, len(owners)-1-random.IntN(20))]
		attach := AttachDevice{Owner: run.owner(step + 1), Presence: Presence{Client: Name{"v", fmt.Sprint(random.IntN(8))}}}
		withWill := attach
		withWill.Will, withWill.RetainsWill = m, random.IntN(2) == 0
		withWill.Author.Name = []string{"", "", "nobody"}[random.IntN(3)]
		cmds := []Command{
			attach, withWill, withWill, DetachDevice{some, step%2 == 0}, ClaimWill{Owner: some, Sender: run}, DisarmWill{some},
			AdoptDevices{some.Run(), run}, PutRetained{VHost: "v", Messages: []amqp.Message{m}},
		}
		cmd, other := cmds[random.IntN(len(cmds))], must(Restore(s.Snapshot()))
		if !bytes.Equal(Encode(s.run(cmd)), Encode(other.run(cmd))) || !bytes.Equal(s.Snapshot(), other.Snapshot()) || s.VHosts.weight != other.VHosts.weight {
			t.Fatalf("the copies differ after step %d: %+v", step, cmd)
		}
	}
	s.run(DeleteVHost{Name: "v"})
	s.run(PutVHost{Name: "v"})
	if d := s.devices; len(d.runs)+len(d.holders)+len(d.due)+len(d.dueBy)+len(d.sentBy) > 0 || s.VHosts.weight != emptyWeight {
		t.Errorf("a deleted vhost has left %+v, and a weight of %+v", d, s.VHosts.weight)
	}
}

func TestAClaimRunsNoPatternAndBelievesNoVerdictFromBeforeARevocation(t *testing.T) {
	s, patterns := stateForDevices(version.Seventh), new(auth.Cache)
	limit := func(write string) {
		s.run(PutTopicPermission{Permission: TopicPermission{User: "admin", VHost: "/", Exchange: mqtt.Exchange, Write: write}})
	}
	limit(`^trucks\.{client_id}$`)
	admin, _ := s.Access().User("admin")
	var claims []ClaimWill
	for i, id := range []string{"a", "b", "c"} {
		o := Owner{Node: 1, Connection: uint64(i + 1)}
		s.run(AttachDevice{Owner: o, Presence: Presence{Client: Name{"/", id}, Will: deviceMessage("trucks/"+id, 1), Author: Author{admin.Name, admin.Serial}}})
		claims = append(claims, s.Judged(ClaimWill{Owner: o, Sender: o.Run()}, patterns))
	}
	if patterns.Len() != 2 {
		t.Errorf("%d permissions were compiled", patterns.Len())
	}
	if will := s.run(claims[0]).Result.Will; will == nil || will.IsRefused {
		t.Errorf("the first will is %+v", will)
	}
	limit("^$")
	unjudged := ClaimWill{Owner: claims[1].Owner, Sender: claims[1].Sender}
	for _, claim := range []ClaimWill{unjudged, claims[2]} {
		if out := s.run(claim); out.Err == nil || out.Err.Kind != Unavailable {
			t.Errorf("%+v gave %+v", claim, out)
		}
		if will := s.run(s.Judged(claim, patterns)).Result.Will; will == nil || !will.IsRefused {
			t.Errorf("judged again, the will is %+v", will)
		}
	}
}

func TestDevicesWaitForTheirVersion(t *testing.T) {
	s := stateForDevices(version.Fifth)
	before := s.Snapshot()
	for _, cmd := range []Command{
		AttachDevice{Owner: Owner{Node: 1}, Presence: Presence{Client: Name{"/", "a"}}}, PutRetained{VHost: "/", Messages: []amqp.Message{deviceMessage("t", 1)}},
	} {
		if out := s.run(cmd); out.Err == nil || !bytes.Equal(s.Snapshot(), before) {
			t.Errorf("%T was applied", cmd)
		}
	}
}

func TestAVHostsRetainedMessagesAreBounded(t *testing.T) {
	s := stateForDevices(version.Sixth)
	put := func(topic string, bodyBytes int) *Error {
		return s.run(PutRetained{VHost: "/", Messages: []amqp.Message{deviceMessage(topic, bodyBytes)}}).Err
	}
	if put("large", sixthRetainedPayloadBytesMax+1) == nil {
		t.Error("a message that is too large was retained")
	}
	count := 0
	for count < 2000 && put(fmt.Sprint(count), sixthRetainedPayloadBytesMax) == nil {
		count++
	}
	if count < 1000 || count > 1024 || put("0", sixthRetainedPayloadBytesMax) != nil || put("1", 0) != nil || put("new", 1) != nil {
		t.Errorf("after %d messages there is no room to replace one, or none after clearing one", count)
	}
}

func TestOnlyTheMetadataGivesAWillAnotherSender(t *testing.T) {
	s := stateForDevices(version.Sixth)
	home, other := Run{Node: 1}, Run{Node: 2}
	s.Nodes.putNode(Node{ID: other.Node, Name: "b"})
	o := home.owner(1)
	s.run(AttachDevice{Owner: o, Presence: Presence{Client: Name{"/", "a"}, Will: deviceMessage("t", 1), RetainsWill: true}})
	expect := func(cmd Command, want string) {
		t.Helper()
		got := "nothing"
		if r := s.run(cmd).Result; r.Will != nil {
			got = fmt.Sprintf("the will, may repeat: %t", r.Will.MayRepeat)
		} else if r.OwedWill != nil {
			got = fmt.Sprintf("owed by %d, unretained: %t", r.OwedWill.Sender.Node, r.OwedWill.IsUnretained)
		}
		if got != want {
			t.Fatalf("%T%+[1]v is answered with %q, want %q", cmd, got, want)
		}
	}
	expect(ClaimWill{Owner: o, Sender: other}, "owed by 1, unretained: true")
	s.run(SetHealth{Node: home.Node, Down: true})
	expect(ClaimWill{Owner: o, Sender: home}, "owed by 1, unretained: true")
	s.run(SetHealth{Node: home.Node})
	expect(ClaimWill{Owner: o, Sender: home}, "the will, may repeat: false")
	expect(ClaimWill{Owner: o, Sender: other}, "owed by 1, unretained: false")
	s.run(SetHealth{Node: home.Node, Down: true})
	expect(ClaimWill{Owner: o, Sender: other}, "the will, may repeat: true")
	s.run(SetHealth{Node: home.Node})
	expect(ClaimWill{Owner: o, Sender: home}, "owed by 2, unretained: false")
	expect(DisarmWill{o}, "owed by 2, unretained: false")
	expect(DetachDevice{Owner: o}, "owed by 2, unretained: false")
	expect(DetachDevice{Owner: o, HasSentWill: true}, "nothing")
	expect(ClaimWill{Owner: o, Sender: other}, "nothing")
}

func TestWillsCannotOutgrowTheRoomForRetainedMessages(t *testing.T) {
	s := stateForDevices(version.Sixth)
	put := func(topic string, bodyBytes int) *Error {
		return s.run(PutRetained{VHost: "/", Messages: []amqp.Message{deviceMessage(topic, bodyBytes)}}).Err
	}
	put("small", 1)
	put("large", 1)
	for i := 0; put(fmt.Sprint(i), sixthRetainedPayloadBytesMax) == nil; i++ {
	}
	for i, scene := range []struct {
		topic                    string
		willBytes, retainedBytes int
	}{{"new", 10, 0}, {"small", 10, 10}, {"large", 2 * smallWillBytes, 0}} {
		o := Owner{Node: 1, Connection: uint64(i + 1)}
		s.run(AttachDevice{Owner: o, Presence: Presence{Client: Name{"/", scene.topic}, Will: deviceMessage(scene.topic, scene.willBytes), RetainsWill: true}})
		claimed := s.run(ClaimWill{Owner: o, Sender: o.Run()}).Result.Will
		if m, _ := s.VHosts.vhosts["/"].retained.messages.Get([]byte(scene.topic)); claimed == nil || len(m.Body()) != scene.retainedBytes {
			t.Errorf("%+v has left %d bytes retained, and its sender has %v", scene, len(m.Body()), claimed)
		}
	}
}
