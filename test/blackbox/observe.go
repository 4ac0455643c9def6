package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	healLimit = 5 * time.Minute // promise 5
	hangLimit = 2 * time.Minute // well past the 30 s before a nack
)

func (r *run) snapshot(rule string) Snapshot {
	s := Snapshot{Rule: rule, At: r.now(), Replicas: map[string][]Replica{}, Declared: r.declared, Churning: !r.stopping.Load()}
	note := func(err error) {
		if err != nil {
			s.Errors = append(s.Errors, err.Error())
		}
	}
	// The number of polls varies, so they must not draw on the seed.
	up := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.cmd == nil || n.retired })
	asked := up[rand.IntN(len(up))]
	note(asked.get("/v1/status", &s.Status))
	note(asked.get("/v1/queues", &struct{ Queues *[]Placement }{&s.Queues}))
	inventories := r.inventories()
	for i, n := range r.nodes {
		if n.retired {
			s.Retired = append(s.Retired, n.name)
		}
		if n.cmd == nil {
			continue
		}
		if !r.stillRuns(n) {
			must(fmt.Errorf("%s exited", n))
		}
		note(inventories[i].err)
		s.Replicas[n.name] = inventories[i].Replicas
		if !n.retired && rule == ruleMembers {
			note(n.get("/readyz", nil))
		}
	}
	return s
}

type inventory struct {
	Replicas []Replica
	err      error
}

// inventories asks all running nodes at once, since a copy can move in the time that it takes to read one long answer.
func (r *run) inventories() []inventory {
	list := make([]inventory, len(r.nodes))
	var asks sync.WaitGroup
	for i, n := range r.nodes {
		if n.cmd != nil {
			asks.Go(func() { list[i].err = n.get("/v1/replicas", &list[i]) })
		}
	}
	asks.Wait()
	return list
}

func (r *run) stillRuns(n *node) bool {
	how := "running"
	if n.gone() {
		how = n.cmd.ProcessState.String()
	}
	return r.expect(ruleCrash, n.name, "running", how, "see its log")
}

// settle waits for promise 5, and for every copy to catch up, so that another disk may safely be destroyed.
func (r *run) settle() Snapshot {
	began, reached := r.now(), map[string]uint64{}
	var s Snapshot
	agreed := func() bool {
		s = r.snapshot(ruleMembers)
		s.Reached = reached
		return len(s.flaws()) == 0
	}
	ok := r.eventually(healLimit, agreed)
	if ok {
		for _, replicas := range s.Replicas {
			for _, c := range replicas {
				if slices.Contains(r.declared, c.Queue) {
					reached[c.Queue] = max(reached[c.Queue], c.Applied)
				}
			}
		}
		ok = r.eventually(healLimit-(r.now()-began), agreed)
	}
	r.with(func(rec *Record) { rec.Snapshots = append(rec.Snapshots, s) })
	if !ok {
		must(fmt.Errorf("no convergence within %v", healLimit))
	}
	r.say("settled in %v", r.now()-began)
	r.emptied, r.rebooted = nil, nil
	for _, n := range r.nodes {
		if n.retired && n.cmd != nil {
			r.awaitClean(n, healLimit-(r.now()-began))
		}
	}
	return s
}

// awaitClean waits until no file of a retired node holds any part of a message.
func (r *run) awaitClean(n *node, limit time.Duration) {
	var files []string
	began := r.now()
	r.eventually(limit, func() bool {
		if r.maySetAside {
			for _, dir := range n.setAside() {
				must(os.RemoveAll(dir)) // Deleting these is the operator's to do.
			}
		}
		files = residue(n.dir)
		return len(files) == 0
	})
	r.say("searched %s for %v", n, r.now()-began)
	if !r.expect(ruleResidue, "files with message bytes on retired "+n.name, 0, len(files), fmt.Sprint(files)) {
		must(fmt.Errorf("%s keeps data", n))
	}
	code, _ := fetch(n.url() + "/readyz")
	r.expect(ruleInterface, "retired "+n.name+" is ready", false, code == 200, "")
}

// setAside lists the directories that a node keeps for salvage.
func (n *node) setAside() []string {
	dirs, _ := filepath.Glob(filepath.Join(n.dir, "set-aside-*")) // The pattern is well formed.
	return dirs
}

// filesIn lists the files under dir. Those of a running node may vanish meanwhile.
func filesIn(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func residue(dir string) []string {
	return slices.DeleteFunc(filesIn(dir), func(path string) bool {
		data, _ := os.ReadFile(path)
		return !bytes.Contains(data, []byte(marker))
	})
}

// probe requires every queue, the idle ones too, to confirm a publish.
func (r *run) probe(when string) { r.probeThrough(r.working()[0], when) }

func (r *run) probeThrough(n *node, when string) {
	ok := r.eventually(hangLimit, func() bool {
		c, err := r.dial(n)
		if err != nil {
			return false
		}
		defer func() { go c.close() }()
		// A probe would have no order among dead letters. Their arrival shows that those queues work.
		return c.fill("", 1, slices.DeleteFunc(slices.Clone(r.declared), isGrave)...)
	})
	r.expect(ruleAvailable, "every queue confirms through "+n.name+" "+when, true, ok, "")
}

// finish stops the load and reads every queue until all that was confirmed has come, or nothing more does.
func (r *run) finish() {
	r.say("stopping the load")
	r.stopping.Store(true)
	r.expect(ruleHang, "clients finish on a healed cluster", true, r.returns(hangLimit, r.clients.Wait), "")
	r.settle()
	r.probe("at the end")
	var readers sync.WaitGroup
	slots := make(chan struct{}, 128)
	r.unread.Range(func(queue, _ any) bool {
		rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
		index := slices.Index(r.nodes, r.working()[0])
		readers.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			r.empty(queue.(string), index, rng)
		})
		return true
	})
	r.expect(ruleHang, "the last readers finish", true, r.returns(healLimit, readers.Wait), "")
}

func (r *run) returns(limit time.Duration, wait func()) bool {
	done := make(chan struct{})
	go func() {
		wait()
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}

// empty reads a queue up to a last message of its own, which promise 2 puts after all the confirmed ones.
func (r *run) empty(queue string, index int, rng *rand.Rand) {
	c := r.connect(index, rng)
	if c == nil {
		return
	}
	defer c.close()
	// A first failure is a violation already. The second try only keeps it from looking like a loss as well.
	if !r.expect(ruleAvailable, queue+" confirms its last message", true, c.fill("", 1, queue), "") && !c.fill("", 1, queue) {
		return
	}
	rd := c.reader(style{queue: queue, prefetch: 200}, rng)
	var next int
	var reached bool
	r.with(func(rec *Record) { next = len(rec.Events) })
	end := time.Now().Add(hangLimit)
	err := rd.read(func() bool {
		r.with(func(rec *Record) {
			for ; next < len(rec.Events); next++ {
				e := rec.Events[next]
				if e.Session == rd.session && e.Message >= 0 && rec.Publishes[e.Message].Channel == c.channel {
					reached = true
				}
			}
		})
		return !reached && time.Now().Before(end)
	})
	r.expect(ruleHang, queue+" delivers its last message through "+c.node, true, reached, fmt.Sprint(err))
}

// readLogs looks for crashes and secrets in what the nodes printed.
func (r *run) readLogs() {
	logs, _ := filepath.Glob(r.path("*.log")) // The pattern is well formed.
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		for _, sign := range []string{"panic: ", "fatal error: ", "DATA RACE"} {
			_, after, found := bytes.Cut(text, []byte(sign))
			r.expect(ruleCrash, filepath.Base(path)+" shows "+sign, false, found, string(after[:min(len(after), 200)]))
		}
		leaks := bytes.Contains(text, []byte(secret)) || bytes.Contains(text, []byte(password))
		r.expect(ruleInterface, filepath.Base(path)+" shows a secret", false, leaks, "")
	}
}
