// Package devices measures what a fleet costs in which each device has a user, a password and a binding of its own.
package devices

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/report"
)

// A Scene plays with some number of devices on a cluster of four nodes or more, and adds its figures to the stage's.
type Scene func(ctx context.Context, s *Stage, devices int) error

// Scenes are all of them, by name.
var Scenes = map[string]Scene{"users": users, "logins": logins, "drain": drain, "bindings": bindings}

// nodesMin leaves three nodes when one is drained.
const nodesMin = 4

// Stage is a running cluster.
type Stage struct {
	*cluster.Cluster
	Figures report.Figures
}

// Play forms a cluster, plays a scene on it, and removes it.
func Play(ctx context.Context, config cluster.Config, scene Scene, devices int, figures report.Figures) (err error) {
	if config.Nodes < nodesMin {
		return fmt.Errorf("a scene needs at least %d nodes, not %d", nodesMin, config.Nodes)
	}
	config.Racks = config.Nodes
	c, err := cluster.New(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := c.Form(ctx); err != nil {
		return err
	}
	return scene(ctx, &Stage{c, figures}, devices)
}

type object = map[string]any

func nameOf(device int) string { return fmt.Sprintf("device-%07d", device) }

// call makes a request, and throws its answer away.
func call(ctx context.Context, n *cluster.Node, method, path string, body any) error {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // It has only strings, lists and maps.
	}
	request, err := http.NewRequestWithContext(ctx, method, n.API().URL+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode >= http.StatusBadRequest {
		text, _ := io.ReadAll(io.LimitReader(answer.Body, 500))
		return fmt.Errorf("%s %s: %s: %s", method, path, answer.Status, text)
	}
	_, err = io.Copy(io.Discard, answer.Body)
	return err
}

// time notes how many seconds something takes.
func (s *Stage) time(figure string, do func() error) error {
	began := time.Now()
	if err := do(); err != nil {
		return fmt.Errorf("%s: %w", figure, err)
	}
	s.Figures[figure] = time.Since(began).Seconds()
	return nil
}

// timeEach notes the median and the greatest of the milliseconds that some calls take, one after another.
func (s *Stage) timeEach(figure string, calls int, do func(i int) error) error {
	var took []time.Duration
	for i := range calls {
		began := time.Now()
		if err := do(i); err != nil {
			return fmt.Errorf("%s: %w", figure, err)
		}
		took = append(took, time.Since(began))
	}
	s.noteSpread(figure, took)
	return nil
}

func (s *Stage) noteSpread(figure string, took []time.Duration) {
	slices.Sort(took)
	s.Figures[figure+"_p50_ms"], s.Figures[figure+"_max_ms"] = 1000*took[len(took)/2].Seconds(), 1000*took[len(took)-1].Seconds()
}

// await repeats a check until it passes.
func await(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for {
		err := check()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// blackOut kills every node, has them lose their marks, and starts them again.
func (s *Stage) blackOut() (err error) {
	for _, n := range s.Nodes() {
		n.Kill()
	}
	for _, n := range s.Nodes() {
		err = errors.Join(err, n.Reboot(), n.Start())
	}
	return err
}

// inTurn stops at the first step that fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
