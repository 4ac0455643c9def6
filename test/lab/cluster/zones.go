package cluster

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"time"
)

// siteOf reads "z4/r7" as a zone and a rack. Otherwise r1, r2, ... are dealt in turn to the cluster's zones, if it has any.
func (c *Cluster) siteOf(name string) (zone, rack string) {
	if zone, rack, found := strings.Cut(name, "/"); found {
		return zone, rack
	}
	var number int
	if _, err := fmt.Sscanf(name, "r%d", &number); err != nil || c.Zones == 0 {
		return "", name
	}
	return fmt.Sprint("z", (number-1)%c.Zones+1), name
}

// delayOn is how long bytes take along a route.
func (c *Cluster) delayOn(r route) time.Duration {
	ends := c.Where(func(n *Node) bool { return n.ip == r.from || n.ip == r.to })
	if len(ends) < 2 || ends[0].Zone == ends[1].Zone {
		return 0
	}
	return c.ZoneRoundTrip / 2
}

// farConn passes on each write, and the close, after a delay. Writes overlap, as they do on a long wire.
// Only the goroutine that writes may close it.
type farConn struct {
	net.Conn
	delay    time.Duration
	underWay chan parcel
}

type parcel struct {
	data []byte
	due  time.Time
}

func withDelay(conn net.Conn, delay time.Duration) net.Conn {
	if delay == 0 {
		return conn
	}
	far := &farConn{conn, delay, make(chan parcel, 1024)}
	go func() {
		defer conn.Close()
		for p := range far.underWay {
			time.Sleep(time.Until(p.due))
			if _, err := conn.Write(p.data); err != nil {
				conn.Close() // That ends the other direction, and with it the writer.
			}
		}
	}()
	return far
}

func (c *farConn) Write(b []byte) (int, error) {
	c.underWay <- parcel{bytes.Clone(b), time.Now().Add(c.delay)}
	return len(b), nil
}

func (c *farConn) Close() error {
	c.underWay <- parcel{due: time.Now().Add(c.delay)}
	close(c.underWay)
	return nil
}
