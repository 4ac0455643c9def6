package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// passing faults destroy nothing, so any number may coincide. heal ends them.
var passing = []func(r *run, victims []*node){
	func(r *run, v []*node) { r.kill(v[0]) },
	func(r *run, v []*node) { r.kill(v[:2]...) },
	func(r *run, v []*node) { r.pause(v[0]) },
	func(r *run, v []*node) { r.stop(v[0]) },
	func(r *run, v []*node) { r.kill(r.rackOf(v[0])...) },
	func(r *run, v []*node) { // a crash loop
		for range 3 {
			r.crash(v[0])
			r.launch(v[0])
			r.dawdle(700 * time.Millisecond)
		}
	},
	func(r *run, _ []*node) {
		r.crash(r.nodes...)
		r.boot(300*time.Millisecond, r.nodes...)
	},
	func(r *run, v []*node) { // a blackout, after which some machines boot late
		r.crash(r.nodes...)
		r.boot(300*time.Millisecond, r.others(v[:1+r.rng.IntN(len(v))]...)...)
		r.linger(2)
	},
	func(r *run, v []*node) { // one dies, and another restarts beside it
		r.kill(v[0])
		r.dawdle([]time.Duration{100 * time.Millisecond, 4 * time.Second}[r.rng.IntN(2)])
		r.crash(v[1])
		r.launch(v[1])
	},
	func(r *run, v []*node) { // a planned stop of all, after which one stays away
		running := slices.DeleteFunc(r.others(), func(n *node) bool { return n.cmd == nil || n.paused })
		r.stop(running...)
		r.mayReboot(running...)
		r.boot(300*time.Millisecond, slices.DeleteFunc(running, func(n *node) bool { return n == v[0] })...)
	},
	func(r *run, v []*node) {
		r.isolate(v[0])
		// One node is never a majority of three copies, whatever moves meanwhile.
		defer r.window(ruleMinority, v[0].name, "")()
		r.dawdle(8 * time.Second)
	},
	func(r *run, v []*node) { r.isolate(v[:len(v)/2]...) },
	func(r *run, v []*node) { // a rack vanishes without closing its links
		r.isolate(r.rackOf(v[0])...)
		r.kill(r.rackOf(v[0])...)
	},
	func(r *run, v []*node) { r.cut(v[:1], r.nodes) },
	func(r *run, v []*node) { r.cut(r.nodes, v[:1]) },
	func(r *run, v []*node) { r.cut(v[:2], v[:2]) },
	func(r *run, _ []*node) {
		for range 10 {
			r.say("reset all links")
			r.net.reset()
			r.dawdle(300 * time.Millisecond)
		}
	},
}

func (r *run) rackOf(of *node) []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.rack != of.rack })
}

func (r *run) cut(from, to []*node) {
	r.say("cut %v -> %v", from, to)
	r.net.cut(from, to)
}

func (r *run) isolate(side ...*node) {
	rest := r.others(side...)
	r.cut(side, rest)
	r.cut(rest, side)
}

// A damage prepares to ruin a node's disk, and returns the act itself, which leaves the node stopped.
type damage func(r *run, n *node) (strike func())

var damages = []damage{emptyDisk, stoppedCopy, runningCopy, flippedBytes, flippedWhileRunning}

func emptyDisk(r *run, n *node) func() {
	return func() {
		r.kill(n)
		r.say("empty the disk of %s", n)
		r.emptied = append(r.emptied, n)
		must(os.RemoveAll(n.dir))
	}
}

// stoppedCopy takes the copy after a kill or an orderly stop. The second looks perfect when it is put back.
func stoppedCopy(r *run, n *node) func() {
	[]func(...*node){r.kill, r.stop}[r.rng.IntN(2)](n)
	strike := runningCopy(r, n)
	r.mayReboot(n)
	r.launch(n)
	r.settle()
	return strike
}

func runningCopy(r *run, n *node) func() {
	r.say("copy the disk of %s", n)
	old := n.dir + ".old"
	copyFiles(n.dir, old)
	return func() {
		r.kill(n)
		r.say("put back the old disk of %s", n)
		must(os.RemoveAll(n.dir))
		must(os.Rename(old, n.dir))
	}
}

// copyFiles copies a directory file by file, as a careless backup would.
func copyFiles(from, to string) {
	for _, path := range filesIn(from) {
		if data, err := os.ReadFile(path); err == nil {
			copied := to + strings.TrimPrefix(path, from)
			must(os.MkdirAll(filepath.Dir(copied), 0o700))
			must(os.WriteFile(copied, data, 0o600))
		}
	}
}

func flippedBytes(r *run, n *node) func() {
	return func() {
		r.kill(n)
		r.flip(n, 1+r.rng.IntN(3))
	}
}

// flippedWhileRunning gives the node time to serve or pass on the damage.
func flippedWhileRunning(r *run, n *node) func() {
	return func() {
		r.flip(n, 40)
		r.sleep(3 * time.Second)
		r.kill(n)
	}
}

// flip changes bits in the written part of the log, favouring the ends of files.
func (r *run) flip(n *node, count int) {
	r.maySetAside = true
	files := filesIn(filepath.Join(n.dir, "wal"))
	for range min(count, count*len(files)) {
		path, where, draw := files[r.rng.Int()%len(files)], r.rng.IntN(6), r.rng.Int()
		data, _ := os.ReadFile(path) // A running node may have recycled it.
		size := len(bytes.TrimRight(data, "\x00"))
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue
		}
		if size > 0 {
			at := draw % size
			switch where {
			case 0:
				at %= 64
			case 1:
				at = size - 1 - at%2048
			}
			r.say("flip byte %d of %d in %s", at, size, path)
			_, err = f.WriteAt([]byte{data[at] ^ 0x10}, int64(at))
		}
		f.Close()
		must(err)
	}
}
