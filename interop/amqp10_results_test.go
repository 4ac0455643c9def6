//go:build interop

package interop

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
)

const jmsJobs = 100

// A jmsScene is a listener of Qpid JMS that has jobs to do, and whose results' queue refuses what exceeds a policy.
type jmsScene struct {
	client
	api  api
	done atomic.Int64 // counts each time that the listener has done a job
}

func startJMSWorker(t *testing.T, limit, arguments string, firstJob string) *jmsScene {
	broker := startLoneDrover(t)
	s := &jmsScene{client: dial(t, broker.urls[0]), api: broker.api}
	s.api.do(t, "PUT /api/policies/%2F/full", `{"pattern": "^results$", "definition": {`+limit+`, "overflow": "reject-publish"}}`, nil)
	s.queue("jobs", nil)
	s.queue("results", nil)
	s.send("", "jobs", firstJob)
	for n := 1; n < jmsJobs; n++ {
		s.send("", "jobs", fmt.Sprint(n))
	}
	command := strings.Join(compileJava(t, "qpid-jms", "Worker"), " ") + " " + arguments
	application{command: command, working: "^done$", record: func(string) { s.done.Add(1) }}.start(t, broker.urls[0])
	return s
}

func (s *jmsScene) awaitJobsLeft(left int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(left, " jobs are left"), func() bool {
		var q struct{ Messages *int }
		s.api.do(s.t, "GET /api/queues/%2F/jobs", "", &q)
		return q.Messages != nil && *q.Messages == left
	})
	if _, err := s.inspect("amq.quarantine"); err == nil {
		s.t.Error("a job was quarantined")
	}
}

func TestAMQP10QpidJMSLosesNoJobWhoseResultIsRefusedUnseen(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string]string{
		"non-persistent": "jms.clientID=w false 1",
		"settled":        "jms.presettlePolicy.presettleProducers=true true 1",
		"in batches":     "jms.clientID=w false 10",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startJMSWorker(t, `"max-length": 21`, arguments, "0")
			eventually(t, "the jobs have come again and again", func() bool { return s.done.Load() > 10*jmsJobs })
			s.api.do(t, "DELETE /api/policies/%2F/full", "", nil)
			s.awaitJobsLeft(0)
			results := map[string]bool{}
			for result := range s.empty("results") {
				results[result] = true
			}
			if len(results) != 2*jmsJobs {
				t.Errorf("only %d of %d results are there", len(results), 2*jmsJobs)
			}
		})
	}
}

func TestAMQP10QpidJMSRepeatsOnlyTheJobWhoseResultNeverFits(t *testing.T) {
	t.Parallel()
	s := startJMSWorker(t, `"max-length-bytes": 10000`, "jms.clientID=w false 1", strings.Repeat("x", 20_000))
	eventually(t, "the bad job has come again and again", func() bool { return s.done.Load() > 3*jmsJobs })
	s.awaitJobsLeft(1)
	if q, err := s.inspect("results"); err != nil || q.Messages != 2*(jmsJobs-1) {
		t.Errorf("%d good jobs have %d results: %v", jmsJobs-1, q.Messages, err)
	}
}

func TestAMQP10QpidJMSMayGiveUpAResultWhoseRefusalItHasSeen(t *testing.T) {
	t.Parallel()
	s := startJMSWorker(t, `"max-length": 21`, "jms.clientID=w true 1", "0")
	eventually(t, "each job is done", func() bool { return s.done.Load() >= jmsJobs })
	if s.awaitJobsLeft(0); s.done.Load() != jmsJobs {
		t.Errorf("%d jobs were done %d times", jmsJobs, s.done.Load())
	}
}
