//go:build interop

package interop

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	amqp "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/lab/cluster"
)

// An mqttScene is played on Drover and on RabbitMQ 4. Its transcript has all that its clients get.
type mqttScene struct {
	name string
	play func(s *mqttStage)
	// want is Drover's transcript. rabbit is RabbitMQ's, if that differs: docs/mqtt.md lists each such case.
	want, rabbit string
}

var mqttScenes = []mqttScene{
	{name: "qos", want: "connack 0; suback [1 0]; puback; ~/one a q1; ~/one b q0; puback; ~/zero c q0", play: func(s *mqttStage) {
		c := s.connect("a", true)
		s.subscribe(c, map[string]byte{"one": 2, "zero": 0}, "one", "zero")
		p := s.quietly("p")
		s.publish(p, "one", 1, false, "a")
		s.read(c)
		s.publish(p, "one", 0, false, "b")
		s.read(c)
		s.publish(p, "zero", 1, false, "c")
		s.read(c)
	}},
	{name: "wildcards", want: "connack 0; suback [1 1]; puback; puback; puback; puback; puback; ~/a 1 q1; ~/a/b/c 2 q1; ~/x//z 4 q1; ~/x/y/z 5 q1", play: func(s *mqttStage) {
		c, p := s.connect("a", true), s.quietly("p")
		s.subscribe(c, nil, "a/#", "x/+/z")
		for i, topic := range []string{"a", "a/b/c", "x/z", "x//z", "x/y/z"} {
			s.publish(p, topic, 1, false, fmt.Sprint(i+1))
		}
		s.readTimes(c, 4)
	}},
	{name: "session", want: "connack 0; suback [1]; closed; puback; connack 0 present; ~/t a q1; closed; connack 0 present; ~/t a q1 dup; closed; connack 0; closed; connack 0", play: func(s *mqttStage) {
		c := s.connect("a", false)
		s.subscribe(c, nil, "t")
		s.disconnect(c)
		s.publish(s.quietly("p"), "t", 1, false, "a")
		for range 2 {
			c = s.connect("a", false)
			s.read(c)
			s.disconnect(c)
		}
		s.disconnect(s.connect("a", true))
		s.connect("a", false)
	}},
	{name: "unsubscribe", want: "connack 0; suback [1 1]; unsuback; puback; puback; ~/b 2 q1", play: func(s *mqttStage) {
		c, p := s.connect("a", false), s.quietly("p")
		s.subscribe(c, nil, "a", "b")
		s.ask(c, &packets.UnsubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Unsubscribe, Qos: 1}, MessageID: 1, Topics: []string{s.topic("a"), s.topic("never")}})
		s.publish(p, "a", 1, false, "1")
		s.publish(p, "b", 1, false, "2")
		s.read(c)
	}},
	{name: "takeover", want: "suback [1]; connack 0; connack 0; closed; ~/will gone q1", play: func(s *mqttStage) {
		watcher := s.quietly("w")
		s.subscribe(watcher, nil, "will")
		old := s.connect("a", true, func(p *packets.ConnectPacket) {
			p.WillFlag, p.WillQos, p.WillTopic, p.WillMessage = true, 1, s.topic("will"), []byte("gone")
		})
		s.connect("a", true)
		s.read(old)
		s.read(watcher)
	}},
	{name: "retained", want: "puback; puback; puback; puback; suback [1 1]; ~/t new q1 retained; pingresp", play: func(s *mqttStage) {
		p, c := s.quietly("p"), s.quietly("a")
		s.publish(p, "t", 1, true, "old")
		s.publish(p, "t", 1, true, "new")
		s.publish(p, "cleared", 1, true, "old")
		s.publish(p, "cleared", 1, true, "")
		s.subscribe(c, nil, "cleared", "t")
		s.read(c)
		s.ping(c)
	}},
	{name: "refusals", want: "connack 4; closed; connack 2; closed", play: func(s *mqttStage) {
		s.read(s.connect("a", true, func(p *packets.ConnectPacket) { p.Password = []byte("wrong") }))
		s.read(s.connect("", false, func(p *packets.ConnectPacket) { p.ClientIdentifier = "" }))
	}},
	{name: "toAMQP", want: "puback; toAMQP.a.b mode 2 qos 1; toAMQP.c mode 1 qos 0", rabbit: "puback; toAMQP.a.b mode 2 qos <nil>; toAMQP.c mode 1 qos <nil>", play: func(s *mqttStage) {
		p, next := s.quietly("p"), s.listenOverAMQP()
		s.publish(p, "a/b", 1, false, "x")
		next()
		s.publish(p, "c", 0, false, "x")
		next()
	}},
	{name: "fromAMQP", want: "suback [1]; ~/a/b x q1; ~/c x q1", rabbit: "suback [1]; ~/a/b x q1; ~/c x q0", play: func(s *mqttStage) {
		c := s.quietly("a")
		s.subscribe(c, nil, "#")
		must(s.t, s.channel().Publish("amq.topic", "fromAMQP.a.b", false, false, amqp.Publishing{Body: []byte("x"), DeliveryMode: amqp.Persistent}))
		s.read(c)
		must(s.t, s.channel().Publish("amq.topic", "fromAMQP.c", false, false, amqp.Publishing{Body: []byte("x"), DeliveryMode: amqp.Transient}))
		s.read(c)
	}},
	{name: "dots", want: "suback [1]; puback; ~/v1.2 x q1", rabbit: "suback [1]; puback; ~/v1/2 x q1", play: func(s *mqttStage) {
		c := s.quietly("a")
		s.subscribe(c, nil, "#")
		s.publish(s.quietly("p"), "v1.2", 1, false, "x")
		s.read(c)
	}},
	{name: "qos2", want: "pubrec", rabbit: "puback", play: func(s *mqttStage) { s.publish(s.quietly("p"), "t", 2, false, "x") }},
	{name: "retainedByWildcard", want: "puback; suback [1]; ~/t x q1 retained", rabbit: "puback; suback [1]; pingresp", play: func(s *mqttStage) {
		c := s.quietly("a")
		s.publish(s.quietly("p"), "t", 1, true, "x")
		s.subscribe(c, nil, "+")
		s.ping(c)
	}},
	{name: "overlap", want: "suback [1 0]; puback; 1", rabbit: "suback [1 0]; puback; 2", play: func(s *mqttStage) {
		c, p := s.quietly("a"), s.quietly("p")
		s.subscribe(c, map[string]byte{"#": 0}, "t", "#")
		s.publish(p, "t", 1, false, "x")
		s.publish(p, "end", 0, false, "end")
		before := len(s.transcript)
		for !strings.Contains(s.transcript[len(s.transcript)-1], "end") {
			s.read(c)
		}
		s.transcript = append(s.transcript[:before], fmt.Sprint(len(s.transcript)-before-1))
	}},
}

func TestMQTTIsAsInRabbitMQ(t *testing.T) {
	t.Parallel()
	port := freePort(t)
	rabbit := startRabbitMQ4(t, 1, "rabbitmq_mqtt", fmt.Sprint("mqtt.listeners.tcp.1 = 127.0.0.1:", port))
	n := startClusterWith(t, cluster.Config{Nodes: 3, MQTT: true}).node(0)
	for _, scene := range slices.Concat(mqttScenes, mqttFieldScenes) {
		for _, side := range []struct{ name, mqttURL, amqpURL, api, want string }{
			{"Drover", n.MQTTURL(), n.AMQPURL(), string(apiOf(n)), scene.want},
			{"RabbitMQ", fmt.Sprint("mqtt://guest:guest@127.0.0.1:", port), rabbit.urls[0], string(rabbit.api), cmp.Or(scene.rabbit, scene.want)},
		} {
			t.Run(scene.name+" on "+side.name, func(t *testing.T) {
				u, err := url.Parse(side.mqttURL)
				must(t, err)
				s := &mqttStage{t: t, name: scene.name, url: u, amqpURL: side.amqpURL, api: api(side.api)}
				scene.play(s)
				if got := strings.Join(s.transcript, "; "); got != side.want {
					t.Errorf("\n got %s\nwant %s", got, side.want)
				}
			})
		}
	}
}

// mqttStage keeps a scene's topics and client IDs under its name. Its clients acknowledge nothing.
type mqttStage struct {
	t             *testing.T
	name, amqpURL string
	url           *url.URL
	api           api
	transcript    []string
}

func (s *mqttStage) topic(rest string) string { return s.name + "/" + rest }

func (s *mqttStage) connect(id string, isClean bool, changes ...func(*packets.ConnectPacket)) net.Conn {
	c, err := net.Dial("tcp", s.url.Host)
	must(s.t, err)
	s.t.Cleanup(func() { c.Close() })
	must(s.t, c.SetDeadline(time.Now().Add(patience)))
	password, _ := s.url.User.Password()
	p := &packets.ConnectPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4, CleanSession: isClean, ClientIdentifier: s.name + id,
		UsernameFlag: true, Username: "/:" + s.url.User.Username(), PasswordFlag: true, Password: []byte(password),
	}
	for _, change := range changes {
		change(p)
	}
	s.ask(c, p)
	return c
}

// quietly connects, and leaves that out of the transcript.
func (s *mqttStage) quietly(id string) net.Conn {
	c := s.connect(id, true)
	s.transcript = s.transcript[:len(s.transcript)-1]
	return c
}

func (s *mqttStage) ask(c net.Conn, p packets.ControlPacket) {
	must(s.t, p.Write(c))
	s.read(c)
}

func (s *mqttStage) ping(c net.Conn)       { s.ask(c, packets.NewControlPacket(packets.Pingreq)) }
func (s *mqttStage) disconnect(c net.Conn) { s.ask(c, packets.NewControlPacket(packets.Disconnect)) }

// subscribe asks for QoS 1, except as qos says.
func (s *mqttStage) subscribe(c net.Conn, qos map[string]byte, filters ...string) {
	p := &packets.SubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: 1}
	for _, filter := range filters {
		wanted, isGiven := qos[filter]
		if !isGiven {
			wanted = 1
		}
		p.Topics, p.Qoss = append(p.Topics, s.topic(filter)), append(p.Qoss, wanted)
	}
	s.ask(c, p)
}

func (s *mqttStage) publish(c net.Conn, topic string, qos byte, retains bool, body string) {
	p := &packets.PublishPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: qos, Retain: retains}, MessageID: 1, TopicName: s.topic(topic), Payload: []byte(body)}
	if must(s.t, p.Write(c)); qos > 0 {
		s.read(c)
	}
}

func (s *mqttStage) readTimes(c net.Conn, count int) {
	for range count {
		s.read(c)
	}
}

func (s *mqttStage) read(c net.Conn) {
	s.t.Helper()
	packet, err := packets.ReadPacket(c)
	if failure, isFailure := err.(net.Error); isFailure && failure.Timeout() {
		s.t.Fatalf("nothing has come after %q", s.transcript)
	}
	word := func(is bool, text string) string { return map[bool]string{true: " " + text}[is] }
	line := "closed"
	switch p := packet.(type) {
	case nil:
	case *packets.ConnackPacket:
		line = fmt.Sprint("connack ", p.ReturnCode, word(p.SessionPresent, "present"))
	case *packets.SubackPacket:
		line = fmt.Sprint("suback ", p.ReturnCodes)
	case *packets.PublishPacket:
		line = fmt.Sprintf("%s %s q%d%s%s", strings.Replace(p.TopicName, s.name, "~", 1), p.Payload, p.Qos, word(p.Dup, "dup"), word(p.Retain, "retained"))
	default:
		line, _, _ = strings.Cut(strings.ToLower(p.String()), ":")
	}
	s.transcript = append(s.transcript, line)
}

func (s *mqttStage) channel() *amqp.Channel {
	conn, err := amqp.Dial(s.amqpURL)
	must(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	channel, err := conn.Channel()
	must(s.t, err)
	return channel
}

// listenOverAMQP returns what notes the next of the scene's messages.
func (s *mqttStage) listenOverAMQP() (next func()) {
	channel := s.channel()
	_, err := channel.QueueDeclare(s.name, true, false, false, false, nil)
	must(s.t, err)
	must(s.t, channel.QueueBind(s.name, s.name+".#", "amq.topic", false, nil))
	deliveries, err := channel.Consume(s.name, "", true, false, false, false, nil)
	must(s.t, err)
	return func() {
		select {
		case d := <-deliveries:
			s.transcript = append(s.transcript, fmt.Sprint(d.RoutingKey, " mode ", d.DeliveryMode, " qos ", d.Headers["x-mqtt-publish-qos"]))
		case <-time.After(patience):
			s.t.Fatalf("nothing has come after %q", s.transcript)
		}
	}
}
