// Package scenario plays a scripted experiment on a local cluster, and measures it.
//
// A run forms the cluster, declares the queues, measures it idle, fills the
// backlog, and runs the load: first undisturbed, then through the script of
// events until their work is done. Then it consumes what is left, and checks
// every message and every drained disk. docs/internals/lab.md describes the file format.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/load"
)

// Scenario is the contents of a scenario file.
type Scenario struct {
	Name    string         `yaml:"-"`
	Cluster cluster.Config `yaml:",inline"`
	Load    load.Spec      `yaml:",inline"`
	// Faults apply to every node from the start of the load.
	Faults cluster.Faults `yaml:"faults"`

	Idle    time.Duration `yaml:"idle"`    // measured before any client connects
	WarmUp  time.Duration `yaml:"warm_up"` // load that is checked but not timed
	Steady  time.Duration `yaml:"steady"`
	Settle  time.Duration `yaml:"settle"`  // load after the events are done
	Timeout time.Duration `yaml:"timeout"` // for each wait in the script
	Events  []Event       `yaml:"events"`
	Draw    uint64        `yaml:"draw"` // the seed of what the events leave to chance; by default, a new one

	// Targets for figures of the summary. Missing one is reported, but is no violation.
	AtMost  map[string]float64 `yaml:"at_most"`
	AtLeast map[string]float64 `yaml:"at_least"`
}

// Event is one step of the script.
type Event struct {
	After  time.Duration  `yaml:"after"`  // the wait since the step before
	Jitter time.Duration  `yaml:"jitter"` // up to so much is added to it
	Do     string         `yaml:"do"`
	Nodes  []string       `yaml:"nodes"`  // selectors
	To     []string       `yaml:"to"`     // cut: lose only what Nodes send to these
	Count  int            `yaml:"count"`  // add: how many
	Rack   string         `yaml:"rack"`   // add: where; by default, spread over the first racks
	Faults cluster.Faults `yaml:"faults"` // inject
	Share  float64        `yaml:"share"`  // consume, refill, keep: how much of each backlog; occupy: of the disk
	Rate   float64        `yaml:"rate"`   // consume: messages a second from each; by default, full speed. set-rate: of the load
	Pace   load.Bytes     `yaml:"pace"`   // refill, cycle, limit-moves: bytes a second
	Spread bool           `yaml:"spread"` // refill, cycle: the queues take turns, and do not all get a message at once
	Every  time.Duration  `yaml:"every"`  // cycle, burst: its period
	For    time.Duration  `yaml:"for"`    // observe, cycle, hold, burst: how long
	As     string         `yaml:"as"`     // observe: the prefix of its figures
}

// Default is the scenario that a file amends.
func Default() *Scenario {
	return &Scenario{
		Cluster: cluster.Config{Nodes: 3, Racks: 3}, Load: load.DefaultSpec(),
		WarmUp: 2 * time.Second, Steady: 10 * time.Second, Settle: 2 * time.Second, Timeout: 5 * time.Minute,
	}
}

// Read reads a scenario file, amended by settings such as "rate=3000" or "events.0.after=1s".
func Read(path string, settings []string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := Default()
	s.Name = strings.TrimSuffix(filepath.Base(path), ".yaml")
	if err := errors.Join(Decode(text, settings, s), s.validate()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Decode applies YAML text and then key=value settings to a struct, refusing unknown keys.
func Decode(text []byte, settings []string, into any) error {
	var tree any
	if err := yaml.Unmarshal(text, &tree); err != nil {
		return err
	}
	for _, setting := range settings {
		key, literal, ok := strings.Cut(setting, "=")
		var value any
		if !ok || yaml.Unmarshal([]byte(literal), &value) != nil {
			return fmt.Errorf("%q is not KEY=VALUE", setting)
		}
		var err error
		if tree, err = set(tree, strings.Split(key, "."), value); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	text, err := yaml.Marshal(tree)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	return decoder.Decode(into)
}

func set(tree any, path []string, value any) (_ any, err error) {
	if len(path) == 0 {
		return value, nil
	}
	switch node := tree.(type) {
	case nil:
		return set(map[string]any{}, path, value)
	case map[string]any:
		node[path[0]], err = set(node[path[0]], path[1:], value)
		return node, err
	case []any:
		if i, bad := strconv.Atoi(path[0]); bad == nil && i >= 0 && i < len(node) {
			node[i], err = set(node[i], path[1:], value)
			return node, err
		}
	}
	return nil, fmt.Errorf("there is no %q", path[0])
}

func (s *Scenario) validate() error {
	if s.Cluster.Nodes < 1 || s.Cluster.Racks < 1 {
		return errors.New("a cluster needs a node and a rack")
	}
	if s.WarmUp%time.Second != 0 || s.Steady%time.Second != 0 || s.Steady <= 0 {
		return errors.New("warm_up and steady are whole seconds, and steady at least one")
	}
	for i, e := range s.Events {
		action, ok := actions[e.Do]
		if !ok {
			return fmt.Errorf("event %d: there is no action %q", i, e.Do)
		}
		if action.needsNodes != (len(e.Nodes) > 0) {
			return fmt.Errorf("event %d: %s has nodes that it does not take, or lacks those that it needs", i, e.Do)
		}
		if (e.Do == "refill" || e.Do == "cycle" || e.Do == "limit-moves") != (e.Pace > 0) {
			return fmt.Errorf("event %d: %s has a pace that it does not take, or lacks one that it needs", i, e.Do)
		}
	}
	return s.Load.Validate()
}

func (s *Scenario) does(action string) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == action })
}

func (s *Scenario) leavesToChance() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Jitter > 0 || slices.ContainsFunc(e.Nodes, isDrawn) })
}

// NeedsFaultBinary reports whether only a drover built with `-tags faults` can play the scenario.
func (s *Scenario) NeedsFaultBinary() bool {
	return s.harmsDisks() || len(s.Cluster.Disks) > 0
}

func (s *Scenario) harmsDisks() bool { return s.Faults != cluster.Faults{} || s.does("inject") }
