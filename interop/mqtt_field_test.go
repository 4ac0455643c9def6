//go:build interop

package interop

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/eclipse/paho.mqtt.golang/packets"
)

// mqttFieldScenes have clients that do not wait for answers, and brokers that are set up as they are in the field. They compare what subscribers get.
var mqttFieldScenes = []mqttScene{
	{name: "sensor", want: "suback [1]; 20 messages", play: func(s *mqttStage) {
		collector := s.quietly("collector")
		s.subscribe(collector, nil, "up")
		for i := range 20 {
			s.sendAndLeave(s.quietly(fmt.Sprint("sensor", i)), s.subscription("down"), s.reading("up", false, i))
		}
		s.expectReadings(collector, 20)
	}},
	{name: "goodbye", want: "suback [1]; connack 0; suback [1 1]; ~/state 0 q0; connack 0 present; puback; puback; ~/cmd wanted q1", play: func(s *mqttStage) {
		collector := s.quietly("collector")
		s.subscribe(collector, nil, "state")
		c := s.connect("a", false)
		s.subscribe(c, nil, "news", "cmd")
		unsubscribe := &packets.UnsubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Unsubscribe, Qos: 1}, MessageID: 2, Topics: []string{s.topic("news")}}
		s.sendAndLeave(c, unsubscribe, s.reading("state", true, 0))
		s.read(collector)
		c = s.connect("a", false)
		s.publish(collector, "news", 1, false, "unwanted")
		s.publish(collector, "cmd", 1, false, "wanted")
		s.read(c)
	}},
	{name: "returns", want: "suback [1]; 60 messages", play: func(s *mqttStage) {
		collector := s.quietly("collector")
		s.subscribe(collector, nil, "#")
		for i := 0; i < 60; i += 3 {
			s.sendAndLeave(s.quietly("gateway"), s.reading("power", true, i), s.reading("event", false, i+1), s.reading("total", true, i+2))
		}
		s.expectReadings(collector, 60)
	}},
	{name: "imported", want: "connack 0; suback [1]; closed; puback; 25 connections got the command", play: func(s *mqttStage) {
		s.api.do(s.t, "POST /api/definitions", fmt.Sprintf(`{"rabbit_version": "4.2.5", "rabbitmq_version": "4.2.5", "product_name": "RabbitMQ", "product_version": "4.2.5",
			"vhosts": [{"name": "imported", "metadata": {"description": "", "tags": [], "default_queue_type": "quorum"}}],
			"permissions": [{"user": %q, "vhost": "imported", "configure": ".*", "write": ".*", "read": ".*"}]}`, s.url.User.Username()), nil)
		inVHost := func(p *packets.ConnectPacket) { p.Username = "imported:" + s.url.User.Username() }
		c := s.connect("meter", false, inVHost)
		s.subscribe(c, nil, "cmd")
		s.disconnect(c)
		office := s.connect("office", true, inVHost)
		s.transcript = s.transcript[:len(s.transcript)-1]
		s.publish(office, "cmd", 1, false, "x")
		s.summarize("%d connections got the command", "~/cmd x q1", func() {
			for range 25 {
				c = s.connect("meter", false, inVHost)
				s.read(c)
				s.disconnect(c)
			}
		})
	}},
	{
		name: "tight", play: func(s *mqttStage) {
			own := `^(amq\\.topic|mqtt-subscription-tightpump7\\.northqos[01])$`
			s.api.do(s.t, "PUT /api/users/pump7.north", `{"password": "a-long-password", "tags": ""}`, nil)
			s.api.do(s.t, "PUT /api/permissions/%2F/pump7.north", fmt.Sprintf(`{"configure": "%s", "write": "%[1]s", "read": "%[1]s"}`, own), nil)
			s.api.do(s.t, "PUT /api/topic-permissions/%2F/pump7.north", `{"exchange": "amq.topic", "write": "^tight\\.{username}\\.", "read": "^tight\\.{username}\\."}`, nil)
			c := s.connect("pump7.north", true, func(p *packets.ConnectPacket) { p.Username, p.Password = "pump7.north", []byte("a-long-password") })
			s.subscribe(c, map[string]byte{"pump7.north/news": 0}, "pump7.north/cmd", "pump7.north/news")
			s.publish(c, "pump7.north/state", 1, false, "x")
			s.publish(s.quietly("office"), "pump7.north/cmd", 1, false, "x")
			s.read(c)
			s.publish(c, "pump8/state", 1, false, "x")
		},
		want:   "connack 0; suback [1 0]; puback; puback; ~/pump7.north/cmd x q1; closed",
		rabbit: "connack 0; suback [1 0]; puback; puback; ~/pump7/north/cmd x q1; closed",
	},
}

func (s *mqttStage) subscription(filter string) packets.ControlPacket {
	return &packets.SubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{s.topic(filter)}, Qoss: []byte{0}}
}

// reading is a publish with QoS 0.
func (s *mqttStage) reading(topic string, retains bool, number int) packets.ControlPacket {
	return &packets.PublishPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Retain: retains}, TopicName: s.topic(topic), Payload: fmt.Append(nil, number)}
}

// sendAndLeave writes some packets and a DISCONNECT at once, and waits only for the close.
func (s *mqttStage) sendAndLeave(c net.Conn, sent ...packets.ControlPacket) {
	var all bytes.Buffer
	for _, p := range append(sent, packets.NewControlPacket(packets.Disconnect)) {
		must(s.t, p.Write(&all))
	}
	_, err := c.Write(all.Bytes())
	must(s.t, err)
	_, _ = io.Copy(io.Discard, c) // A reset is a close too.
	c.Close()
}

// expectReadings notes how many of the numbers from 0 on come in order.
func (s *mqttStage) expectReadings(c net.Conn, count int) {
	before := len(s.transcript)
	s.readTimes(c, count)
	got := 0
	for got < count && strings.HasSuffix(s.transcript[before+got], fmt.Sprintf(" %d q0", got)) {
		got++
	}
	s.transcript = append(s.transcript[:before], fmt.Sprint(got, " messages"))
}

// summarize notes only how many of the lines of some part begin in a certain way.
func (s *mqttStage) summarize(format, prefix string, play func()) {
	before := len(s.transcript)
	play()
	lines := slices.DeleteFunc(s.transcript[before:], func(line string) bool { return !strings.HasPrefix(line, prefix) })
	s.transcript = append(s.transcript[:before], fmt.Sprintf(format, len(lines)))
}
