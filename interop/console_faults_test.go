//go:build interop

package interop

import (
	"fmt"
	"testing"
)

func TestTheConsoleChangesOnlyWhatItIsAskedTo(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	browse(t, "exact.js", "CONSOLE_URL="+h.node(0).API().URL, "AMQP_URL="+h.node(1).AMQPURL())
}

func TestTheConsoleShowsWhatIsKnown(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 4)
	own, other := h.node(1), h.node(3)
	browse(t, "faults.js", "CONSOLE_URL="+own.API().URL, fmt.Sprint("OWN_PID=", own.PID()), fmt.Sprint("OTHER_PID=", other.PID()), "OTHER_NAME="+other.Name)
}

func TestTheConsoleSaysWhatItActsOn(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	browse(t, "truthful.js", "CONSOLE_URL="+h.node(0).API().URL, "AMQP_URL="+h.node(1).AMQPURL())
}

func TestTheConsolesFiguresAreTrueOrSayThatTheyAreBounds(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	browse(t, "figures.js", "CONSOLE_URL="+h.node(0).API().URL, "AMQP_URL="+h.node(1).AMQPURL())
}

func TestTheConsoleFindsDropsLoudClientsAndTheCostOfADrain(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 4)
	other := h.node(3)
	defer other.Kill()
	browse(t, "counts.js", "CONSOLE_URL="+h.node(0).API().URL, "AMQP_URL="+h.node(1).AMQPURL(), fmt.Sprint("OTHER_PID=", other.PID()), "OTHER_NAME="+other.Name)
}

func TestTheConsoleLeavesOutNothingThatAnOperatorActsOn(t *testing.T) {
	t.Parallel()
	h := startCluster(t, 3)
	browse(t, "plain.js", "CONSOLE_URL="+h.node(0).API().URL, "AMQP_URL="+h.node(1).AMQPURL(), "LEAVER="+h.node(1).Name)
}
