package migrate

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/internal/server/backup"
)

// What MQTT's devices have stored: their sessions, and the retained messages. Between two Drovers both move.
// Whatever cannot is in Report.LeftBehind, unless the operator has left it out by name.

// retainedName stands for a vhost's retained messages in Config.Only and Config.Skip, as if they were a queue.
const retainedName = "mqtt-retained"

// devicesPattern matches that, and the queues of sessions.
const devicesPattern = "'/mqtt-(subscription-|will-|retained$)'"

// isNamed reports whether the operator wants what has that name moved.
func (j *Job) isNamed(vhost, name string) bool {
	path := listed{VHost: vhost, Name: name}.path()
	return (j.Only == nil || j.Only.MatchString(path)) && (j.Skip == nil || !j.Skip.MatchString(path))
}

// retainingVHosts returns those whose retained messages are to move.
func (j *Job) retainingVHosts() (vhosts []string) {
	for _, v := range j.source.items("vhosts") {
		if j.isNamed(v.text("name"), retainedName) {
			vhosts = append(vhosts, v.text("name"))
		}
	}
	return vhosts
}

// retainedObstacle says why the target cannot be given a Drover's retained messages, if it cannot.
func (j *Job) retainedObstacle() string {
	switch {
	case !j.toProduct.isDrover:
		return "RabbitMQ takes them only from an MQTT client. Have them published again there, and give --skip " + retainedName
	case j.toProduct.cluster < version.Seventh:
		return "upgrade the target, and run `drover upgrade finalize` there first"
	}
	return ""
}

// surveyRetained is for the dry run.
func (j *Job) surveyRetained(ctx context.Context) error {
	return j.eachRetained(ctx, func(vhost string) (int, string, error) {
		messages, err := backup.RetainedIn(ctx, j.From.Store, vhost)
		return len(messages), j.retainedObstacle(), err
	})
}

// moveRetained brings the target up to date. Calls do not overlap.
func (j *Job) moveRetained(ctx context.Context) error {
	if j.retainedObstacle() != "" {
		return j.surveyRetained(ctx)
	}
	return j.eachRetained(ctx, func(vhost string) (int, string, error) { return j.retainedMove.Update(ctx, vhost) })
}

// retainedAccount is what the last look at the source's retained messages has shown. Job.mu guards it.
type retainedAccount struct {
	count      int
	leftBehind []string
}

func (j *Job) eachRetained(ctx context.Context, visit func(vhost string) (count int, refusal string, _ error)) error {
	if j.fromProduct.cluster < version.Sixth {
		return nil
	}
	var a retainedAccount
	for _, vhost := range j.retainingVHosts() {
		count, refusal, err := visit(vhost)
		switch {
		case err != nil:
			return fmt.Errorf("the retained messages of vhost '%s': %w", vhost, err)
		case count > 0 && refusal != "":
			a.leftBehind = append(a.leftBehind, fmt.Sprintf("the %d retained messages of MQTT in vhost '%s', or some of them: %s", count, vhost, refusal))
		default:
			a.count += count
		}
	}
	j.update(func() { j.retained = a })
	return nil
}

func (a retainedAccount) notes() (notes []string) {
	if a.count > 0 {
		notes = append(notes, fmt.Sprintf("The source's %d retained messages of MQTT are copied, and so are later changes to those that no client has replaced at the target. They also stay at the source.", a.count))
	}
	return notes
}

// listRabbitMQsDevices follows listQueues. No API of RabbitMQ shows its retained messages, so it may have some whenever it listens for MQTT.
func (j *Job) listRabbitMQsDevices(listensForMQTT bool) {
	var sessions []string
	for _, l := range j.listed {
		if mqtt.IsSessionQueue(l.Name) && j.isNamed(l.VHost, l.Name) {
			sessions = append(sessions, l.path())
		}
	}
	if len(sessions) > 0 {
		j.leftBehind = append(j.leftBehind, "RabbitMQ's sessions of MQTT, with their subscriptions and the messages that wait in them: "+someOf(sessions)+". "+
			"Let each device fetch those before it moves. It then subscribes again. Once that is done, give --skip "+devicesPattern)
	}
	if listensForMQTT && len(j.retainingVHosts()) > 0 {
		j.leftBehind = append(j.leftBehind, "any retained messages of MQTT, which RabbitMQ does not show. Have them published again at the target, and give --skip "+retainedName)
	}
}

// adaptSessionsToRabbitMQ gives each subscription the binding that RabbitMQ would have made for it, or its device would be told
// of a session that hears nothing. One with QoS 0 becomes one with QoS 1, since RabbitMQ keeps the former in a second queue.
func (j *Job) adaptSessionsToRabbitMQ() {
	var dotted, raised []string
	hasSessions := false
	j.definitions.filter("bindings", func(b item) bool {
		if b.text("source") != mqtt.Exchange || b.text("destination_type") != "queue" || !mqtt.IsSessionQueue(b.text("destination")) {
			return true
		}
		hasSessions = true
		session := listed{VHost: b.text("vhost"), Name: b.text("destination")}.path()
		if key := b.text("routing_key"); strings.Contains(key, "/") {
			b["routing_key"], _ = json.Marshal(strings.ReplaceAll(key, "/", ".")) // A string always encodes.
			dotted = append(dotted, session)
		}
		if len(b.object("arguments")) > 0 {
			delete(b, "amqp_arguments")
			b["arguments"], raised = []byte("{}"), append(raised, session)
		}
		return true
	})
	if len(dotted) > 0 {
		j.refused = append(j.refused, "subscriptions with a dot in their topic, which RabbitMQ takes for a slash. They go on working, "+
			"but their messages come under topics with a slash in its place: "+someOf(slices.Compact(dotted)))
	} else if hasSessions {
		j.note("RabbitMQ takes a dot in a topic of MQTT for a slash, and delivers it as one.")
	}
	j.noteQueues(slices.Compact(raised), "These sessions' subscriptions with QoS 0 get QoS 1 at RabbitMQ, until their devices subscribe again")
}
