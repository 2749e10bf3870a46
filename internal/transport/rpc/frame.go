package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"ringstore/internal/base/cpuload"

	"github.com/tinylib/msgp/msgp"
)

// MaxFrameSize bounds the encoded size of a message plus its payload.
const MaxFrameSize = 32 << 20

const frameHeaderSize = 16

type frameKind uint16

// The values are part of the wire format.
const (
	frameRequest frameKind = iota + 1
	frameReply
	frameError
	framePing
	framePong
	// frameRetire asks the receiver to start no more calls on the connection.
	frameRetire
)

// closedLoopFlag is a bit of the encoded kind. It carries cpuload.HasClosedLoopClients of the sender.
const closedLoopFlag = 1 << 15

// The bits of the encoded kind from timeoutShift up to closedLoopFlag hold the timeout of a request, in timeoutUnit. 0 means none.
const (
	timeoutShift    = 3
	timeoutUnit     = 50 * time.Millisecond
	maxTimeoutUnits = closedLoopFlag>>timeoutShift - 1
)

// loadReportFlag takes the lowest bit of the timeout in a reply or an error. It means that a LoadReport ends the message.
const loadReportFlag = 1 << timeoutShift

// encodeTimeout rounds up, so that a server never gives up before the caller. It returns 0 if timeout is too long for the header.
func encodeTimeout(timeout time.Duration) (unitCount uint16) {
	if timeout >= maxTimeoutUnits*timeoutUnit {
		return 0
	}
	return uint16(timeout/timeoutUnit) + 1
}

// computeDeadline follows the arrival of a request.
func (h frameHeader) computeDeadline() instant {
	if h.timeoutUnits == 0 {
		return never
	}
	return getInstant() + time.Duration(h.timeoutUnits)*timeoutUnit
}

// frameHeader precedes the encoded message and the payload of a frame.
type frameHeader struct {
	kind                     frameKind
	isClosedLoop             bool
	hasLoadReport            bool
	timeoutUnits             uint16
	method                   MethodID
	callID                   uint32
	messageSize, payloadSize int
}

func (h frameHeader) encode(destination []byte) {
	if h.isClosedLoop {
		h.kind |= closedLoopFlag
	}
	if h.hasLoadReport {
		h.kind |= loadReportFlag
	}
	binary.LittleEndian.PutUint16(destination, uint16(h.kind)|h.timeoutUnits<<timeoutShift)
	binary.LittleEndian.PutUint16(destination[2:], uint16(h.method))
	binary.LittleEndian.PutUint32(destination[4:], h.callID)
	binary.LittleEndian.PutUint32(destination[8:], uint32(h.messageSize))
	binary.LittleEndian.PutUint32(destination[12:], uint32(h.payloadSize))
}

func decodeFrameHeader(encoded *[frameHeaderSize]byte) (frameHeader, error) {
	h := frameHeader{
		kind:        frameKind(binary.LittleEndian.Uint16(encoded[:])),
		method:      MethodID(binary.LittleEndian.Uint16(encoded[2:])),
		callID:      binary.LittleEndian.Uint32(encoded[4:]),
		messageSize: int(binary.LittleEndian.Uint32(encoded[8:])),
		payloadSize: int(binary.LittleEndian.Uint32(encoded[12:])),
	}
	h.kind, h.isClosedLoop = h.kind&^closedLoopFlag, h.kind&closedLoopFlag != 0
	if h.kind == frameReply|loadReportFlag || h.kind == frameError|loadReportFlag {
		h.kind, h.hasLoadReport = h.kind&^loadReportFlag, true
		if h.messageSize < loadReportSize {
			return h, fmt.Errorf("message_size=%d is too small for a load report", h.messageSize)
		}
	}
	h.kind, h.timeoutUnits = h.kind&(1<<timeoutShift-1), uint16(h.kind>>timeoutShift)
	if h.kind < frameRequest || h.kind > frameRetire || h.kind != frameRequest && h.timeoutUnits != 0 {
		return h, fmt.Errorf("unknown frame_kind=%d with timeout_units=%d", h.kind, h.timeoutUnits)
	}
	return h, checkFrameSize(h.messageSize + h.payloadSize)
}

func checkFrameSize(size int) error {
	if size > MaxFrameSize {
		return fmt.Errorf("frame_size=%d exceeds the limit of %d bytes", size, MaxFrameSize)
	}
	return nil
}

// outboundFrame is a frame in the queue of a connection. It holds one reference to payload.Owner.
type outboundFrame struct {
	kind   frameKind
	method MethodID
	callID uint32
	// timeoutUnits is the result of encodeTimeout when a request leaves the queue.
	timeoutUnits uint16
	// message is nil for a control frame.
	message Message
	payload Payload
	// origin is the request that a frameReply or frameError answers, or nil if that was not admitted.
	origin *inboundRequest
	// size is an upper bound of the encoded size of message and of a LoadReport, plus the size of payload.
	size int
}

func newOutboundFrame(kind frameKind, message Message) outboundFrame {
	payload := getPayload(message)
	return outboundFrame{kind: kind, message: message, payload: payload, size: message.Msgsize() + loadReportSize + len(payload.Data)}
}

// appendHeaderAndMessage appends everything but the payload.
func (f *outboundFrame) appendHeaderAndMessage(destination []byte) (_ []byte, err error) {
	start := len(destination)
	destination = append(destination, make([]byte, frameHeaderSize)...)
	if f.message != nil {
		if destination, err = f.message.MarshalMsg(destination); err != nil {
			return nil, fmt.Errorf("encode %T: %w", f.message, err)
		}
	}
	hasLoadReport := f.origin != nil && f.origin.sendsLoadReport
	if hasLoadReport {
		destination = f.origin.loadReport.appendTo(destination)
	}
	frameHeader{
		kind: f.kind, isClosedLoop: cpuload.HasClosedLoopClients(), method: f.method, callID: f.callID, timeoutUnits: f.timeoutUnits,
		messageSize: len(destination) - start - frameHeaderSize, payloadSize: len(f.payload.Data), hasLoadReport: hasLoadReport,
	}.encode(destination[start:])
	return destination, nil
}

// decodeMessage fills message, which may alias encoded afterwards, and attaches payload to it.
func decodeMessage(message Message, encoded []byte, payload Payload) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("decoder panicked: %v", value)
		}
	}()
	// Skip proves that every declared length is backed by bytes. A generated decoder would allocate
	// first, and running out of memory is not recoverable.
	for rest := encoded; len(rest) > 0; {
		if rest, err = msgp.Skip(rest); err != nil {
			return err
		}
	}
	if _, err = message.UnmarshalMsg(encoded); err != nil || len(payload.Data) == 0 {
		return err
	}
	carrier, isCarrier := message.(PayloadCarrier)
	if !isCarrier {
		return errors.New("message type has no payload")
	}
	*carrier.PayloadField() = payload
	return nil
}
