//go:build linux

package main

// When a delivery reached this machine, by packet capture. The time at which a busy client reads it says
// nothing about which of two copies came first.

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var be = binary.BigEndian

type segment struct {
	from, to uint32 // offsets in the stream
	at       float64
}

// flow is what a node has sent on one connection.
type flow struct {
	first    uint32
	segments []segment
}

type flowKey struct {
	node netip.Addr
	port uint16
}

var wire = struct {
	sync.Mutex
	flows map[flowKey]*flow
}{flows: map[flowKey]*flow{}}

func keyOf(c net.Conn) flowKey {
	return flowKey{c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), uint16(c.LocalAddr().(*net.TCPAddr).Port)}
}

func capture() {
	ip := binary.NativeEndian.Uint16(be.AppendUint16(nil, syscall.ETH_P_IP))
	fd, err := syscall.Socket(syscall.AF_PACKET, syscall.SOCK_DGRAM, int(ip))
	must(err)
	must(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 64<<20))
	must(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1))
	filter := []unix.SockFilter{ // keep the headers of packets from port 5672
		{Code: syscall.BPF_LDX | syscall.BPF_B | syscall.BPF_MSH},
		{Code: syscall.BPF_LD | syscall.BPF_H | syscall.BPF_IND},
		{Code: syscall.BPF_JMP | syscall.BPF_JEQ, K: 5672, Jf: 1},
		{Code: syscall.BPF_RET, K: 96},
		{Code: syscall.BPF_RET},
	}
	must(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
	go func() {
		packet, control := make([]byte, 96), make([]byte, 64)
		for {
			n, stamped, _, _, err := syscall.Recvmsg(fd, packet, control, 0)
			if err == syscall.EINTR {
				continue
			}
			must(err)
			head := int(packet[0]&15) * 4
			if n < head+20 || packet[9] != syscall.IPPROTO_TCP || stamped == 0 || be.Uint16(packet[head:]) != 5672 {
				continue
			}
			tcp, stamp := packet[head:], control[syscall.CmsgLen(0):]
			key, sequence := flowKey{netip.AddrFrom4([4]byte(packet[12:16])), be.Uint16(tcp[2:])}, be.Uint32(tcp[4:])
			size := int(be.Uint16(packet[2:])) - head - int(tcp[12]>>4)*4
			wire.Lock()
			if f := wire.flows[key]; tcp[13]&2 != 0 && (f == nil || f.first != sequence+1) {
				wire.flows[key] = &flow{first: sequence + 1}
			} else if f != nil && size > 0 {
				at := float64(binary.NativeEndian.Uint64(stamp)) + float64(binary.NativeEndian.Uint64(stamp[8:]))/1e9
				f.segments = append(f.segments, segment{sequence - f.first, sequence - f.first + uint32(size), at})
			}
			wire.Unlock()
		}
	}()
}

// arrival says when the byte before this offset arrived, or 0 if the capture missed it. Offsets must not fall.
func arrival(key flowKey, offset uint32) float64 {
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(200 * time.Microsecond) {
		wire.Lock()
		if f := wire.flows[key]; f != nil {
			for len(f.segments) > 0 && int32(f.segments[0].to-offset) < 0 {
				f.segments = f.segments[1:]
			}
			for _, s := range f.segments {
				if int32(s.from-offset) < 0 && int32(s.to-offset) >= 0 {
					wire.Unlock()
					return s.at
				}
			}
			if len(f.segments) > 0 {
				end = time.Time{}
			}
		}
		wire.Unlock()
	}
	return 0
}

func forget(key flowKey) {
	wire.Lock()
	defer wire.Unlock()
	delete(wire.flows, key)
}
