package devices

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/test/lab/cluster"
)

const password = "a device's password"

// enrol imports the users in one file. They share a stored hash, which spares only the lab its work: nodes check each user by itself.
func (s *Stage) enrol(ctx context.Context, devices int) error {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	if err != nil {
		return err
	}
	var users, permissions []object
	for i := range devices {
		name := nameOf(i)
		users = append(users, object{"name": name, "hashing_algorithm": "drover_password_hashing_bcrypt", "password_hash": base64.StdEncoding.EncodeToString(hash), "tags": ""})
		permissions = append(permissions, object{"user": name, "vhost": "/", "configure": "^" + name + "$", "write": `^amq\.topic$`, "read": "^" + name + "$"})
	}
	return s.time("import_s", func() error {
		return call(ctx, s.Nodes()[0], http.MethodPost, "/api/definitions", object{"users": users, "permissions": permissions})
	})
}

func dial(n *cluster.Node, device int) (*amqp.Connection, error) {
	address := url.URL{Scheme: "amqp", User: url.UserPassword(nameOf(device), password), Host: n.AMQPAddress()}
	return amqp.DialConfig(address.String(), amqp.Config{Dial: amqp.DefaultDial(10 * time.Second)})
}

// connect keeps trying, as a device does.
func connect(ctx context.Context, n *cluster.Node, device int) (c *amqp.Connection, err error) {
	for {
		if c, err = dial(n, device); err == nil || ctx.Err() != nil {
			return c, err
		}
		time.Sleep(time.Duration(250+device%500) * time.Millisecond)
	}
}

// users times what operators and nodes do beside many users.
func users(ctx context.Context, s *Stage, devices int) error {
	via, other := s.Nodes()[1], s.Nodes()[3]
	get := func(figure, path string) func() error {
		return func() error { return s.time(figure, func() error { return call(ctx, via, http.MethodGet, path, nil) }) }
	}
	change := func(figure, method, path string, body any) func() error {
		return func() error {
			return s.timeEach(figure, 20, func(i int) error { return call(ctx, via, method, fmt.Sprint(path, i), body) })
		}
	}
	logIn := func() error {
		return await(ctx, func() error {
			c, err := dial(other, devices-1)
			if err != nil {
				return err
			}
			return c.Close()
		})
	}
	return inTurn(
		func() error { return s.enrol(ctx, devices) },
		change("add_user", http.MethodPut, "/api/users/new", object{"password_hash": "", "tags": ""}),
		change("add_permission", http.MethodPut, "/api/permissions/%2F/new", object{"configure": "", "write": "", "read": ".*"}),
		change("delete_user", http.MethodDelete, "/api/users/new", nil),
		get("list_vhosts_s", "/api/vhosts"), get("page_of_users_s", "/api/users?page=2&page_size=100"), get("list_users_s", "/api/users"), get("export_s", "/api/definitions"),
		func() error {
			other.Kill()
			return s.time("login_after_restart_s", func() error { return inTurn(other.Start, logIn) })
		},
		func() error {
			s.Figures["restarted_rss_mib"] = float64(other.Usage().RSSBytes >> 20)
			return s.time("login_after_blackout_s", func() error { return inTurn(s.blackOut, logIn) })
		},
		func() error { return s.backUpAndRestore(ctx) })
}

// backUpAndRestore stops the cluster, and has a new one take its place.
func (s *Stage) backUpAndRestore(ctx context.Context) (err error) {
	run := func(c *cluster.Cluster, command string) error {
		return s.time(command+"_s", func() error {
			_, err := cluster.Output(c.Command(ctx, c.Nodes()[0], command, filepath.Join(s.Dir, "backup")))
			return err
		})
	}
	if err := inTurn(func() error { return await(ctx, func() error { return s.Nodes()[0].API().Ready(ctx) }) }, func() error { return run(s.Cluster, "backup") }); err != nil {
		return err
	}
	s.Stop()
	next, err := cluster.New(s.Config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, next.Close()) }()
	return inTurn(func() error { return next.Form(ctx) }, func() error { return run(next, "restore") })
}

// logins has all devices on one node, which is killed. Their next is drained, and then every node loses power.
func logins(ctx context.Context, s *Stage, devices int) error {
	nodes, conns := s.Nodes(), make([]*amqp.Connection, devices)
	return inTurn(
		func() error { return s.enrol(ctx, devices) },
		func() error { // Each has been connected somewhere before.
			return s.time("first_logins_s", func() error { return connectAll(ctx, conns, func(i int) *cluster.Node { return nodes[i%len(nodes)] }) })
		},
		func() error { return connectAll(ctx, conns, func(int) *cluster.Node { return nodes[3] }) },
		func() error {
			return s.move(ctx, "after_kill", conns, nodes[2:3], func() error { nodes[3].Kill(); return nil })
		},
		nodes[3].Start,
		func() error { return await(ctx, func() error { return nodes[3].API().Ready(ctx) }) },
		func() error { return s.move(ctx, "after_drain", conns, nodes[3:4], s.draining(ctx, nodes[2])) },
		func() error { return s.move(ctx, "after_blackout", conns, nodes[:1], s.blackOut) })
}

// drain has all devices on one node, which is drained. They spread over all other nodes, none of which has seen their passwords.
func drain(ctx context.Context, s *Stage, devices int) error {
	nodes, conns := s.Nodes(), make([]*amqp.Connection, devices)
	others, leaver := nodes[:len(nodes)-1], nodes[len(nodes)-1]
	leaver.Kill()
	leaver.Procs = runtime.NumCPU() // That shortens the first logins, which are not timed.
	return inTurn(
		leaver.Start,
		func() error { return s.enrol(ctx, devices) },
		func() error { return connectAll(ctx, conns, func(int) *cluster.Node { return leaver }) },
		func() error {
			return s.time("all_moved_s", func() error { return s.move(ctx, "after_drain", conns, others, s.draining(ctx, leaver)) })
		})
}

func (s *Stage) draining(ctx context.Context, leaver *cluster.Node) func() error {
	return func() error {
		return s.time("drain_s", func() error {
			_, err := cluster.Output(s.Command(ctx, s.Nodes()[0], "drain", leaver.Name))
			return err
		})
	}
}

// move waits until each device has been hung up on, after some event, and has connected to one of some nodes, which it draws at random.
func (s *Stage) move(ctx context.Context, figure string, conns []*amqp.Connection, to []*cluster.Node, event func() error) error {
	away := make([]time.Duration, len(conns))
	var all errgroup.Group
	for i := range conns {
		closed := conns[i].NotifyClose(make(chan *amqp.Error, 1))
		all.Go(func() (err error) {
			select {
			case <-closed:
			case <-ctx.Done():
			}
			began := time.Now()
			conns[i], err = connect(ctx, to[rand.N(len(to))], i)
			away[i] = time.Since(began)
			return err
		})
	}
	if err := inTurn(event, all.Wait); err != nil {
		return err
	}
	s.noteSpread(figure, away)
	return nil
}

// connectAll replaces each connection by one to some node.
func connectAll(ctx context.Context, conns []*amqp.Connection, nodeOf func(device int) *cluster.Node) error {
	var all sync.WaitGroup
	for i := range conns {
		all.Go(func() {
			if conns[i] != nil {
				conns[i].Close()
			}
			conns[i], _ = connect(ctx, nodeOf(i), i) // It fails only with ctx.
		})
	}
	all.Wait()
	return ctx.Err()
}
