package main

import (
	"regexp"
	"strings"
)

// A new test needs no entry in this file. The rules say only how many cores a test gets, and which skips are accepted.

// A suite is one way to build and run tests.
type suite string

const (
	// plain is every test without a build tag. It needs only Go.
	plain suite = "plain"
	// race is the short tests under the race detector.
	race suite = "race"
	// tagged is every test behind a build tag. These need other people's programs.
	tagged suite = "tagged"
	// upgrade is the rolls of `make upgrade-test`, at a small size.
	upgrade suite = "upgrade"
)

var allSuites = []suite{plain, race, tagged, upgrade}

// suiteOf returns the suite that a test belongs to. The race suite repeats the plain one.
func suiteOf(t test) suite {
	switch {
	case t.tags != "":
		return tagged
	case t.pkg == "test/runbooks" && strings.HasPrefix(t.name, "TestUpgradeFromThePreviousRelease"):
		return upgrade
	}
	return plain
}

// upgradeFlags judge no time, so these tests may run beside other jobs.
var upgradeFlags = []string{"-roll.nodes=6", "-roll.queues=60", "-roll.rate=200", "-roll.stall=90s", "-roll.limit=10m"}

const simulator = "test/sim"

// raceSeeds is not short, but a few of its seeds run under the race detector. Each seed has
// one goroutine, so they must run at once, and they find only what clusters share.
var raceSeeds = test{pkg: simulator, name: "TestSeeds"}

var (
	// Most packages under internal/ run on simulated time. They only compute, so a busy core cannot fail them.
	simulatedPackages = regexp.MustCompile(`^(internal/.*|test/(sim|model|planted|layout|known))$`)
	// These exceptions use sockets and the real clock.
	socketPackages = regexp.MustCompile(`^internal/(frontend/gateway|net/(socket|strangers|transport)|server/(admin|cli|node))`)
)

func simulated(pkg string) bool {
	return simulatedPackages.MatchString(pkg) && !socketPackages.MatchString(pkg)
}

// Widths count cores. A job on real time has its cores to itself.
const (
	// anyCore is for simulated tests: they have no lane, and as many run at once as there are cores.
	anyCore = 1
	oneLane = 2
	// wholeMachine makes a job run alone.
	wholeMachine = 1 << 20
)

// widths lists the tests that do not get the default. Each pattern is matched against "package Test", and the first match counts.
var widths = []struct {
	tests *regexp.Regexp
	cores int
}{
	// These judge latency.
	{regexp.MustCompile(`^interop Test(EverydayRequestsWaitForNoDisk|AStalePasswordBehindABalancer)`), wholeMachine},
	// These run several clusters at once, or attack one.
	{regexp.MustCompile(`^test/(blackbox TestQuickScenes|lab/chaos |lab/abuse |deploy TestA(Pod|Rolling)|runbooks Test(Upgrade|TheCellsOfMany))`), 4},
	// These have a build tag, but use less than one core.
	{regexp.MustCompile(`^interop Test(ClientsOwnSuite|MQTTSuiteOfPaho|ApplicationsOfCelery55|RabbitMQ(Has|Keeps|IsGiven|Admin)|HowFast|Salvaged|Provisioning)`), oneLane},
}

// width returns the cores for a test in a suite.
func width(s suite, t test) int {
	if s != race {
		for _, w := range widths {
			if w.tests.MatchString(t.String()) {
				return w.cores
			}
		}
	}
	switch {
	case simulated(t.pkg):
		return anyCore
	case s == tagged || s == upgrade:
		return 2 * oneLane // RabbitMQ, Java or a browser runs beside the cluster.
	}
	return oneLane
}

// acceptedSkips matches the reasons for which a test may skip itself in a full run. A missing program is not among them.
var acceptedSkips = regexp.MustCompile(`` +
	// The test shows an open bug, or is meant for another command.
	`failed as expected: see journal/|run by |needs -\w|CONTRIBUTING\.md says when|\.sh runs this` +
	// The kernel lacks something, which CI cannot install. The tests of upgrades and of power cuts have no such excuse.
	`|this kernel |loopback address|no shared memory`)
