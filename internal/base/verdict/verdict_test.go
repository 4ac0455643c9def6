package verdict

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// machine shows a judge its signs, and answers its questions for five peers.
type machine struct {
	Judge
	now    time.Duration
	totals Signs
	// peers is the reading of those that answer.
	peers     Reading
	answering int
}

func newMachine() *machine {
	m := &machine{answering: 5, peers: Reading{Disk: 2 * ms}}
	m.run(time.Second, Period, Signs{})
	return m
}

// run passes some time in ticks of one length. The signs' CPU, DiskBytes and Restraint are for each tick.
func (m *machine) run(length, tick time.Duration, s Signs) Verdict {
	for end := m.now + length; m.now < end; {
		m.now += tick
		m.totals.CPU, m.totals.DiskBytes = m.totals.CPU+s.CPU, m.totals.DiskBytes+s.DiskBytes
		r := &m.totals.Restraint
		*r = Restraint{r.Stopped + s.Restraint.Stopped, r.Throttled + s.Restraint.Throttled, s.Restraint.Cores}
		shown := s
		shown.Restraint = *r
		shown.CPU, shown.DiskBytes = m.totals.CPU, m.totals.DiskBytes
		if m.Observe(m.now, shown); m.HasQuestion(m.now) {
			question := m.Ask(m.now, 5)
			for range m.answering {
				m.Answer(m.now, question, m.peers)
			}
		}
	}
	return m.Verdict(m.now)
}

func TestTheRightPartIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		tick  time.Duration
		signs Signs
		want  Part
	}{
		"slow syncs":                       {Period, Signs{Sync: 200 * ms}, Syncs},
		"slow reads":                       {Period, Signs{Read: 500 * ms}, Reads},
		"errors":                           {Period, Signs{Failing: true, Sync: time.Second}, Faults},
		"a bad link":                       {Period, Signs{LinksAreWorst: true}, Links},
		"a starved process":                {time.Second, Signs{CPU: 20 * ms, Sync: 1900 * ms, Read: time.Second, LinksAreWorst: true}, Process},
		"a tight quota":                    {100 * ms, Signs{CPU: 2 * ms, Sync: 190 * ms}, Process},
		"a wide quota":                     {100 * ms, Signs{CPU: 50 * ms, Sync: 190 * ms}, None},
		"a busy loop":                      {time.Second, Signs{CPU: time.Second, Sync: 1900 * ms}, None},
		"a busy loop on a third of a core": {time.Second, Signs{CPU: 330 * ms, Sync: 1900 * ms}, None},
		"a busy disk":                      {Period, Signs{Sync: 800 * ms, Read: 800 * ms, DiskBytes: 3 << 20}, None},
		"a slow disk with little traffic":  {Period, Signs{Sync: 800 * ms, DiskBytes: 200 << 10}, Syncs},
		"a slow network":                   {Period, Signs{LinksAreWorst: true, NetworkIsSlow: true}, None},
	} {
		m := newMachine()
		m.run(2*time.Second, Period, Signs{DiskBytes: c.signs.DiskBytes})
		if got, want := m.run(5*time.Second, c.tick, c.signs), (Verdict{c.want, c.want != None}); got != want {
			t.Errorf("%s: the verdict is %+v, want %+v", name, got, want)
		}
	}
}

func TestABusyProcessThatIsStoppedIsNotExcusedByItsEarlierWork(t *testing.T) {
	m := newMachine()
	busy := Signs{CPU: 8 * Period}
	m.run(time.Second, Period, busy)
	if v := m.run(500*ms, 500*ms, busy); v != (Verdict{Part: Process}) {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestOnlyAMajorityOfQuickPeersConvicts(t *testing.T) {
	for _, c := range []struct {
		answering int
		peers     Reading
		isSick    bool
	}{{2, Reading{}, false}, {3, Reading{}, true}, {5, Reading{Disk: 150 * ms}, false}, {5, Reading{Loop: time.Second}, true}} {
		m := newMachine()
		m.answering, m.peers = c.answering, c.peers
		if v := m.run(time.Minute, Period, Signs{Sync: 400 * ms}); v.Sick != c.isSick || len(m.comparison.samples) > int(sampleLife/Period)+1 {
			t.Errorf("%+v: the verdict is %+v, with %d samples", c, v, len(m.comparison.samples))
		}
	}
}

func TestTheLatestOfManyLateLoopsIsNotSick(t *testing.T) {
	m := newMachine()
	m.peers = Reading{Loop: 60 * ms, LatePerSecond: 120 * ms}
	if v := m.run(time.Minute, 400*ms, Signs{CPU: 10 * ms}); v != (Verdict{}) {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestAQuotaIsNamedIfPeersMayUseFarMoreCores(t *testing.T) {
	for _, c := range []struct {
		cores, peersCores float64
		throttled         time.Duration // in each tick
		isSick            bool
	}{{0.15, 4, 42 * ms, true}, {0.5, 2, 25 * ms, true}, {2, 8, 200 * ms, true}, {0.5, 8, 5 * ms, false}, {0.5, 1, 25 * ms, false}, {0.15, 0, 42 * ms, false}} {
		m := newMachine()
		m.peers.Cores = c.peersCores
		signs := Signs{CPU: time.Duration(c.cores * float64(Period)), Restraint: Restraint{Throttled: c.throttled, Cores: c.cores}}
		if v := m.run(3*time.Second, Period, signs); v.Sick != c.isSick || (v.Part == Process) != c.isSick {
			t.Errorf("%+v: the verdict is %+v", c, v)
		}
	}
}

func TestAProcessThatIsStoppedIsNamedOnACrowdedMachine(t *testing.T) {
	for _, c := range []struct {
		stops                int
		length, peersStopped time.Duration
		isSick               bool
	}{{5, 300 * ms, 0, true}, {5, 700 * ms, 20 * ms, true}, {50, 300 * ms, 300 * ms, false}, {1, 1900 * ms, 0, false}} {
		m := newMachine()
		m.peers = Reading{Loop: 100 * ms, LatePerSecond: 200 * ms, Stopped: c.peersStopped, Cores: 4}
		for range c.stops {
			m.run(c.length, c.length, Signs{Restraint: Restraint{Stopped: c.length - Period, Cores: 4}})
			m.run(300*ms, Period, Signs{Restraint: Restraint{Cores: 4}})
		}
		if v := m.run(time.Second, Period, Signs{}); v.Sick != c.isSick {
			t.Errorf("%+v: the verdict is %+v", c, v)
		}
	}
}

func TestRareHiccupsAreForgotten(t *testing.T) {
	m := newMachine()
	for range 100 {
		m.run(150*ms, 150*ms, Signs{})
		if v := m.run(20*time.Second, Period, Signs{}); v != (Verdict{}) {
			t.Fatalf("at %v the verdict is %+v", m.now, v)
		}
	}
}

func TestEachRelapseLastsLongerUntilThePartHasLongBeenWell(t *testing.T) {
	m := newMachine()
	for _, c := range []struct{ after, lasts time.Duration }{
		{0, 30 * time.Second}, {0, time.Minute}, {0, 2 * time.Minute}, {0, 2 * time.Minute}, {relapseMemory, 30 * time.Second},
	} {
		m.run(c.after, Period, Signs{})
		m.run(time.Second, Period, Signs{Sync: time.Second})
		during, after := m.run(c.lasts-time.Second, Period, Signs{}), m.run(2*time.Second, Period, Signs{})
		if !during.Sick || after != (Verdict{}) {
			t.Errorf("%+v: the verdicts are %+v and then %+v", c, during, after)
		}
	}
}

func TestLinksAreNotCalledSickUntilThePeersHaveHadTheirSay(t *testing.T) {
	m := newMachine()
	if v := m.run(2*time.Second, Period, Signs{LinksAreWorst: true}); v != (Verdict{Part: Links}) {
		t.Errorf("at first the verdict is %+v", v)
	}
	m.run(Period, Period, Signs{NetworkIsSlow: true})
	if v := m.run(2*time.Second, Period, Signs{}); v != (Verdict{}) {
		t.Errorf("after the notices it is %+v", v)
	}
}

func TestTheBusiestOfSomeProcessesThatShareACrowdedCoreIsNotSick(t *testing.T) {
	for crowding, isSick := range map[float64]bool{12: false, 0.1: true} {
		m := newMachine()
		m.peers = Reading{Loop: 60 * ms, LatePerSecond: 50 * ms, Crowding: crowding}
		for range 5 {
			m.run(3*time.Second, 3*time.Second, Signs{CPU: 150 * ms})
			m.run(time.Second, Period, Signs{})
		}
		if v := m.Verdict(m.now); v.Sick != isSick {
			t.Errorf("beside peers that wait %v s for each second of processor time, the verdict is %+v", crowding, v)
		}
	}
}
