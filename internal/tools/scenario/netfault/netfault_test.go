package netfault

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

// connectSockets returns both ends of a loopback connection.
func connectSockets(t *testing.T) (dialed, accepted net.Conn) {
	var configuration net.ListenConfig
	configuration.SetMultipathTCP(false)
	listener, err := configuration.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(dialed.Close(), accepted.Close()) })
	return dialed, accepted
}

func receiveByte(connection net.Conn, timeout time.Duration) error {
	deadlineErr := connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return errors.Join(deadlineErr, err)
}

func TestCutDropsOneDirectionUntilItHeals(t *testing.T) {
	for _, direction := range []Direction{Inbound, Outbound} {
		cut, peer := connectSockets(t)
		if err := PreparePeer(os.Getpid()); err != nil {
			t.Skipf("the system refuses cuts: %v", err)
		}
		blocked, open, peerPort := cut, peer, peer.LocalAddr().(*net.TCPAddr).Port
		if direction == Outbound {
			blocked, open = peer, cut
		}
		cutErr := setSocketOptions(os.Getpid(), peerPort, direction.makeOptions())
		_, droppedErr := open.Write([]byte{1})
		_, sentErr := blocked.Write([]byte{2})
		if err := errors.Join(cutErr, droppedErr, sentErr, receiveByte(open, time.Minute)); err != nil {
			t.Fatal(err)
		}
		if err := receiveByte(blocked, 300*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("direction=%d: read error=%v, expected a timeout", direction, err)
		}
		if err := errors.Join(setSocketOptions(os.Getpid(), peerPort, healedOptions), receiveByte(blocked, time.Minute)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLossFilterDropsOnlyPacketsWithItsTTL(t *testing.T) {
	sender, receiver := connectSockets(t)
	if err := setSocketOptions(os.Getpid(), 0, socketOptions{ttl: defaultTTL, loss: &lossFilter{percent: 100, ttl: lossyTTL}}); err != nil {
		t.Skipf("the system refuses socket filters: %v", err)
	}
	_, sentErr := sender.Write([]byte{1})
	sentErr = errors.Join(sentErr, receiveByte(receiver, time.Minute), setSocketOptions(os.Getpid(), 0, socketOptions{ttl: lossyTTL}))
	_, droppedErr := sender.Write([]byte{2})
	if err := errors.Join(sentErr, droppedErr); err != nil {
		t.Fatal(err)
	}
	if err := receiveByte(receiver, 300*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read error=%v, expected a timeout", err)
	}
	healErr := setSocketOptions(os.Getpid(), 0, socketOptions{loss: &lossFilter{percent: 0}})
	if err := errors.Join(healErr, receiveByte(receiver, time.Minute)); err != nil {
		t.Fatal(err)
	}
}
