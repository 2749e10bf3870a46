package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"ringstore/internal/base/loadsignal"
)

var frameMethod = NewMethod[Error, Empty](TransportMethods+1, "test.frame", RoleNode)

// newManualConnection returns a connection without a socket, whose jobs stay in the executor's queue.
func newManualConnection() *connection {
	e := &Endpoint{limits: defaultLimits, executor: executor{hasStandby: true}, load: loadsignal.NewMonitor(2)}
	mux := NewMux()
	frameMethod.Handle(mux, func(Peer, *Error) (*Empty, error) { return &Empty{}, nil })
	e.mux.Store(mux)
	return newConnection(e.getRemotePeer(NodePeer(1)), laneDefault, false)
}

// serveFrames returns a description of each request in source, in the order of dispatch.
func serveFrames(t *testing.T, source io.Reader) (requests []string, err error) {
	reader := frameReader{connection: newManualConnection(), socket: new(socket)}
	err = reader.readFrames(source)
	reader.abandonFrame()
	e := reader.connection.endpoint
	for e.executor.queue.length > 0 {
		request := e.executor.queue.pop().(*inboundRequest)
		requests = append(requests, fmt.Sprintf("%d:%s", request.callID, request.payload.Data))
		request.run()
	}
	if e.HasReservedCapacity() {
		t.Fatalf("handler_count=%d request_bytes=%d, expected 0", e.handlerCount.Load(), e.requestBytes.Load())
	}
	return requests, err
}

func encodeFrames(t testing.TB, frames ...outboundFrame) (encoded []byte) {
	for _, frame := range frames {
		var err error
		if encoded, err = frame.appendHeaderAndMessage(encoded); err != nil {
			t.Fatal(err)
		}
		encoded = append(encoded, frame.payload.Data...)
	}
	return encoded
}

func TestRequestsAreDispatchedInSendOrder(t *testing.T) {
	c := newManualConnection()
	var expected []string
	for index := range 100 {
		id, _ := c.table.add(call{deadline: getInstant() + time.Hour}, defaultLimits.callCount)
		data := bytes.Repeat([]byte("x"), index)
		c.enqueueLocked(outboundFrame{kind: frameRequest, method: frameMethod.ID, callID: id, message: &Error{}, payload: Payload{Data: data}})
		expected = append(expected, fmt.Sprintf("%d:%s", id, data))
	}
	var batch writeBatch
	c.fillBatch(&batch)
	requests, err := serveFrames(t, iotest.OneByteReader(bytes.NewReader(encodeFrames(t, batch.frames...))))
	if !errors.Is(err, io.EOF) || !slices.Equal(requests, expected) {
		t.Fatalf("requests=%q error=%v, expected %q", requests, err, expected)
	}
}

// FuzzFrames checks that no input panics or leaks capacity, and that segmentation changes no result.
func FuzzFrames(f *testing.F) {
	for kind := range frameRetire + 2 {
		frame := outboundFrame{kind: kind, method: frameMethod.ID, callID: 1, message: &Error{Message: "text"}}
		withPayload := frame
		withPayload.payload.Data = []byte("payload")
		encoded := encodeFrames(f, frame, withPayload)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-3])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, expectedErr := serveFrames(t, bytes.NewReader(data))
		requests, err := serveFrames(t, iotest.OneByteReader(bytes.NewReader(data)))
		if !slices.Equal(requests, expected) || err.Error() != expectedErr.Error() {
			t.Fatalf("requests=%q error=%v, expected %q and %v", requests, err, expected, expectedErr)
		}
	})
}

func TestFrameHeaderCarriesTheClosedLoopFlag(t *testing.T) {
	for _, isClosedLoop := range []bool{false, true} {
		var encoded [frameHeaderSize]byte
		expected := frameHeader{kind: frameRequest, isClosedLoop: isClosedLoop, method: 7, callID: 8, messageSize: 9}
		expected.encode(encoded[:])
		if decoded, err := decodeFrameHeader(&encoded); decoded != expected || err != nil {
			t.Errorf("decoded=%+v error=%v, expected %+v", decoded, err, expected)
		}
	}
}
