package migrate

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/server/admin/web"
)

// ownName names all that the mover makes: its connections, its lock, its user and its exchanges.
const ownName = "drover-migrate"

// ownTag is the only tag of its user.
const ownTag = "impersonator"

// findTarget learns the target's AMQP address, if none was given.
func (j *Job) findTarget(ctx context.Context) error {
	var overview struct {
		Node      string
		Listeners []struct {
			Node, Protocol string
			Port           int
		}
	}
	if err := j.To.API(ctx, http.MethodGet, "/api/overview", nil, &overview); err != nil {
		return err
	}
	for _, kind := range []struct{ protocol, scheme string }{{"amqp/ssl", "amqps"}, {"amqp", "amqp"}} {
		for _, l := range overview.Listeners {
			if len(j.To.URLs) == 0 && l.Protocol == kind.protocol && l.Node == overview.Node {
				j.To.URLs = []url.URL{{Scheme: kind.scheme, Host: net.JoinHostPort(j.To.APIHost, strconv.Itoa(l.Port))}}
			}
		}
	}
	if len(j.To.URLs) == 0 {
		return errors.New("the target does not say where it takes AMQP connections. Give the address with --to")
	}
	return nil
}

// checkAddresses fails at once on a mistyped address or login, which later would be tried again in silence.
// The mover has no login at the target yet, so there it only connects.
func (j *Job) checkAddresses(context.Context) error {
	if err := j.workers[0].from.connect(j.lockVHost()); err != nil {
		return fmt.Errorf("at the source: %w", err)
	}
	var err error
	for _, u := range j.To.URLs {
		uri, _ := amqp091.ParseURI(u.String()) // It fills in the usual port.
		var socket net.Conn
		if socket, err = net.DialTimeout("tcp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)), dialPatience); err == nil {
			return socket.Close()
		}
	}
	return fmt.Errorf("the target takes no AMQP connection (%w). Give its address with --to", err)
}

// lockVHost is the vhost in the source's URL.
func (j *Job) lockVHost() string {
	uri, _ := amqp091.ParseURI(j.From.URLs[0].String()) // A bad URL also fails the connection, which says why.
	return uri.Vhost
}

// lock declares an exclusive queue at the source, which keeps a second mover from starting beside this one.
// It is a courtesy, and one on a dead node is passed over. Order rests on a queue's having no other consumer.
func (j *Job) lock(ctx context.Context) (*link, error) {
	l, q := &link{broker: &j.From}, &j.lockQueue
	q.VHost, q.Name = j.lockVHost(), ownName
	declare := func() error {
		ch, err := l.channel(j.lockVHost())
		if err == nil {
			err = ch.DeclareExclusive(q.Name)
		}
		return err
	}
	err := declare()
	for began := time.Now(); isLocked(err) && time.Since(began) < releasePatience && sleep(ctx, retryEvery); {
		if j.isOnADeadNode(ctx, q) {
			q.Name += ".next"
		}
		err = declare()
	}
	if isLocked(err) {
		err = fmt.Errorf("another migration is running at the source. If its machine has died, try again in a minute. "+
			"If there is none, somebody has declared a queue '%s' in vhost '%s': name another vhost in --from", ownName, j.lockVHost())
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func isLocked(err error) bool {
	e, ok := errors.AsType[*amqp091.Error](err)
	return ok && e.Code == amqp091.ResourceLocked
}

// checkDistinct fails if the target has the lock, since each queue would then be moved into itself.
func (j *Job) checkDistinct(ctx context.Context) error {
	if !j.targetHas[j.lockVHost()] {
		return nil
	}
	_, err := j.workers[0].to.inspect(ctx, &j.lockQueue)
	switch {
	case isLocked(err):
		return errors.New("the target is the source itself, or is being moved elsewhere")
	case refused(err):
		return nil
	}
	return err
}

// checkOwnNameIsFree fails if addLogin would replace a user that is not one which a killed mover has left.
func (j *Job) checkOwnNameIsFree(target definitions) error {
	isAnothers := func(u item) bool {
		tags := []string{u.text("tags")} // Some versions give them as one string.
		_ = json.Unmarshal(u["tags"], &tags)
		return u.text("name") == ownName && !slices.Equal(tags, []string{ownTag})
	}
	if j.To.APIUser == ownName || slices.ContainsFunc(target.items("users"), isAnothers) {
		return fmt.Errorf("the target has a user '%s', and the mover needs that name for a user of its own, which it deletes at the end. "+
			"Make a user of another name to take its place, and delete this one", ownName)
	}
	return nil
}

// addLogin makes the user that publishes at the target. An operator's own would need a permission in every
// new vhost, and the tag impersonator, without which a broker refuses a message that has another's user ID.
func (j *Job) addLogin(ctx context.Context) error {
	if err := j.addUser(ctx); err != nil {
		return fmt.Errorf("making the user %s at the target: %w", ownName, err)
	}
	var vhosts []string
	if j.targetHas[j.lockVHost()] {
		vhosts = append(vhosts, j.lockVHost())
	}
	for _, q := range j.queues {
		if j.targetHas[q.VHost] && (q.isCopied || q.Skipped == "") {
			vhosts = append(vhosts, q.VHost)
		}
	}
	for _, b := range j.exactBindings {
		vhosts = append(vhosts, b.VHost)
	}
	slices.Sort(vhosts)
	everything := map[string]string{"configure": ".*", "write": ".*", "read": ".*"}
	for _, vhost := range slices.Compact(vhosts) {
		err := j.To.API(ctx, http.MethodPut, "/api/permissions/"+url.PathEscape(vhost)+"/"+ownName, everything, nil)
		if err != nil {
			j.removeLogin(context.WithoutCancel(ctx))
			return fmt.Errorf("letting %s into the target's vhost '%s': %w", ownName, vhost, err)
		}
	}
	return nil
}

// addUser tries passwords of several shapes, since RabbitMQ may have a rule for them, and does not say which.
func (j *Job) addUser(ctx context.Context) (err error) {
	for _, length := range []int{32, 16, 64, 12} {
		for _, symbols := range []string{"!", "", "_", "$", "-", "@#"} {
			password := newPassword(length, symbols)
			if err = j.To.API(ctx, http.MethodPut, "/api/users/"+ownName, map[string]string{"password": password, "tags": ownTag}, nil); err == nil {
				j.To.ownLogin = url.UserPassword(ownName, password)
			}
			if refusal, ok := errors.AsType[*web.Error](err); !ok || refusal.Code != "bad_request" {
				return err
			}
		}
	}
	return err
}

// newPassword has capitals, small letters and digits in turn, and then the symbols.
func newPassword(length int, symbols string) string {
	classes := []string{"ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz", "0123456789"}
	password := make([]byte, length-len(symbols))
	rand.Read(password)
	for i, b := range password {
		class := classes[i%len(classes)]
		password[i] = class[int(b)%len(class)]
	}
	return string(password) + symbols
}

func (j *Job) removeLogin(ctx context.Context) {
	j.Close()
	if err := j.To.API(ctx, http.MethodDelete, "/api/users/"+ownName, nil, nil); err != nil {
		j.note("Delete the user %s at the target, whose password nobody knows. That failed: %v", ownName, err)
	}
}
