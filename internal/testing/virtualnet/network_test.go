package virtualnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	var network Network
	listener := testutil.MustSucceed(network.Listen("127.0.0.1:0"))
	defer listener.Close()
	dialed = testutil.MustSucceed(network.Dial(t.Context(), listener.Addr().String()))
	accepted = testutil.MustSucceed(listener.Accept())
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestWriteBeyondTheBufferWaitsForTheReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, accepted := connectPair(t)
		sent := bytes.Repeat([]byte("abcdefg"), 1<<20)
		go func() {
			defer dialed.Close()
			testutil.MustSucceed(dialed.Write(sent))
		}()
		time.Sleep(time.Hour)
		if received, err := io.ReadAll(accepted); err != nil || !bytes.Equal(received, sent) {
			t.Errorf("received_bytes=%d error=%v, expected the %d sent bytes", len(received), err, len(sent))
		}
	})
}

func TestDeadlineEndsWaitingRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, _ := connectPair(t)
		start := time.Now()
		time.AfterFunc(time.Minute, func() { _ = dialed.SetDeadline(start.Add(time.Hour)) })
		if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) != time.Hour {
			t.Errorf("error=%v after duration=%v, expected the deadline after one hour", err, time.Since(start))
		}
	})
}

func TestClosedListenerRefusesConnectionsAndFreesItsAddress(t *testing.T) {
	var network Network
	listener := testutil.MustSucceed(network.Listen("127.0.0.1:0"))
	address := listener.Addr().String()
	pending := testutil.MustSucceed(network.Dial(t.Context(), address))
	defer pending.Close()
	if _, err := network.Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("Listen has error=%v, expected EADDRINUSE", err)
	}
	testutil.RequireNoError(t, listener.Close())
	if _, err := pending.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("Read has error=%v, expected EOF", err)
	}
	if _, err := network.Dial(t.Context(), address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("Dial has error=%v, expected ECONNREFUSED", err)
	}
	testutil.MustSucceed(network.Listen(address))
}
