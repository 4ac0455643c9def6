package gateway

import (
	"bytes"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRelay publishes, confirms and delivers 1 KiB messages over one loopback
// connection, with so many in flight. The CPU time includes the client's.
func BenchmarkRelay(b *testing.B) {
	for name, window := range map[string]int{"one": 1, "thousand": 1000} {
		b.Run(name, func(b *testing.B) {
			c := newRig(b, Options{}).open()
			c.send(1, &amqp.BasicConsume{Queue: "q", NoAck: true})
			next[*amqp.BasicConsumeOk](c)
			burst := bytes.Repeat(publish(1, "q", 1024), window)
			b.ReportAllocs()
			b.ResetTimer()
			start := cpuTime()
			for sent := 0; sent < b.N; sent += window {
				must(c.Write(burst))
				for bodies := 0; bodies < window; {
					if must(c.frame(patience)).Type == amqp.FrameBody {
						bodies++
					}
				}
			}
			b.ReportMetric(float64(cpuTime()-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkIdleConnection measures heap and stacks, the client's socket included.
func BenchmarkIdleConnection(b *testing.B) {
	inUse := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	r := newRig(b, Options{})
	before := inUse()
	for range b.N {
		r.openTuned(&amqp.ConnectionTuneOk{Heartbeat: 60})
	}
	b.ReportMetric((inUse()-before)/float64(b.N), "bytes/connection")
}
