package thread

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestASleeperNoticesThatItsProcessWasStopped(t *testing.T) {
	const period, stop = 50 * time.Millisecond, time.Second
	if os.Getenv("DROVER_TEST_SLEEPER") != "" {
		for s := NewSleeper(); ; {
			stopped := s.Sleep(period, 3)
			_, knows := s.statsAfter.waitedForCores()
			fmt.Println(int64(stopped), knows)
		}
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "DROVER_TEST_SLEEPER=1")
	out, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	lines, most := bufio.NewReader(out), time.Duration(0)
	// A signal may come between two sleeps, so there are several.
	for i := 0; i < 15 && most < stop/2; i++ {
		var stopped time.Duration
		var knows bool
		if _, err := fmt.Fscanln(lines, &stopped, &knows); err != nil {
			t.Fatal(err)
		} else if !knows && i > 2 {
			t.Skip("the kernel lacks schedstat")
		}
		if most = max(most, stopped); i%5 == 0 {
			time.Sleep(period / 2)
			_ = child.Process.Signal(syscall.SIGSTOP)
			time.Sleep(stop)
			_ = child.Process.Signal(syscall.SIGCONT)
		}
	}
	if most < stop/2 {
		t.Errorf("it noticed %v at most", most)
	}
}
