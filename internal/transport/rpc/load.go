package rpc

import (
	"encoding/binary"
	"math"
	"reflect"
	"time"

	"ringstore/internal/base/loadsignal"
)

// ReplyTimes is what a server reports about one request.
type ReplyTimes struct {
	// Queue lasts from the read of the request to the start of its handler, and Handler from then to the response.
	Queue, Handler time.Duration
	// ServerDelay is the recent mean wait of the server for a processor, which also precedes the read.
	ServerDelay time.Duration
}

// TimedTransport is a Transport that reports ReplyTimes.
type TimedTransport interface {
	// SendTimed is Send, but fills times, unless that is nil, before done runs. It leaves times unchanged without a reply,
	// or if the server does not support GateVersion6.
	SendTimed(peer Peer, method *Descriptor, request Message, deadline time.Time, times *ReplyTimes, done func(Message, error))
}

// SendTimed is TimedTransport.SendTimed, or Send for another transport.
func SendTimed(
	transport Transport, peer Peer, method *Descriptor, request Message, deadline time.Time, times *ReplyTimes, done func(Message, error),
) {
	if timed, isTimed := transport.(TimedTransport); isTimed && times != nil {
		timed.SendTimed(peer, method, request, deadline, times, done)
	} else {
		transport.Send(peer, method, request, deadline, done)
	}
}

// LoadReport accompanies a reply or an error.
type LoadReport struct {
	queueTime, handlerTime time.Duration
	statement              loadsignal.Statement
}

// MakeLoadReport follows the response to request, and gives monitor the time of its disk access. reply is nil after an error.
func (h *Handler) MakeLoadReport(
	monitor *loadsignal.Monitor, caller Peer, request, reply Message, queueTime, handlerTime time.Duration,
) LoadReport {
	device := h.getDevice(request)
	isClientAccess := h.Method.DiskAccess != loadsignal.DiskNone && h.Method.Class == 0 && caller.Role&(RoleNode|RoleGateway) != 0
	if isClientAccess && reply != nil && len(getPayload(request).Data)+len(getPayload(reply).Data) <= largeRequestSize {
		monitor.RecordDiskAccess(device, h.Method.DiskAccess, handlerTime)
	}
	return LoadReport{queueTime: queueTime, handlerTime: handlerTime, statement: monitor.MakeStatement(device)}
}

// getDevice returns the device that request names, or 0. request is nil if it was not decoded.
func (h *Handler) getDevice(request Message) uint32 {
	if h.deviceField == nil || request == nil {
		return 0
	}
	return uint32(reflect.ValueOf(request).Elem().FieldByIndex(h.deviceField).Uint())
}

// Deliver passes r from server to the caller's monitor and times, which may be nil. latency is 0 if it depends on the size of the call.
func (r *LoadReport) Deliver(monitor *loadsignal.Monitor, server Peer, latency time.Duration, times *ReplyTimes) {
	if times != nil {
		*times = ReplyTimes{Queue: r.queueTime, Handler: r.handlerTime, ServerDelay: r.statement.CPUDelay}
	}
	if monitor == nil || server.Role != RoleNode {
		return
	}
	transit := loadsignal.UnknownTransit
	if latency != 0 {
		transit = max(latency-r.queueTime-r.handlerTime, 0)
	}
	monitor.RecordReply(server.ID, r.statement, transit)
}

const (
	loadReportSize = 24
	// delayUnit is that of the delays of a statement. The times of a request are in microseconds.
	delayUnit = 50 * time.Microsecond
)

// encodeDuration rounds up, so that only 0 becomes 0, and saturates at limit.
func encodeDuration(duration, unit time.Duration, limit int64) int64 {
	return min(int64((duration+unit-1)/unit), limit)
}

func (r *LoadReport) appendTo(destination []byte) []byte {
	s := &r.statement
	for _, duration := range [...]time.Duration{r.queueTime, r.handlerTime} {
		destination = binary.LittleEndian.AppendUint32(destination, uint32(encodeDuration(duration, time.Microsecond, math.MaxUint32)))
	}
	destination = binary.LittleEndian.AppendUint32(destination, s.Device)
	for _, delay := range [...]time.Duration{s.CPUDelay, s.NetworkDelay, s.DiskDelays[0], s.DiskDelays[1]} {
		destination = binary.LittleEndian.AppendUint16(destination, uint16(encodeDuration(delay, delayUnit, math.MaxUint16)))
	}
	destination = binary.LittleEndian.AppendUint16(destination, uint16(min(s.ClientRate, math.MaxUint16)))
	return append(destination, byte(s.NodeLevel), byte(s.DeviceLevel))
}

// decodeLoadReport requires loadReportSize bytes.
func decodeLoadReport(encoded []byte) LoadReport {
	decodeTime := func(offset int) time.Duration {
		return time.Duration(binary.LittleEndian.Uint32(encoded[offset:])) * time.Microsecond
	}
	decodeDelay := func(offset int) time.Duration {
		return time.Duration(binary.LittleEndian.Uint16(encoded[offset:])) * delayUnit
	}
	return LoadReport{queueTime: decodeTime(0), handlerTime: decodeTime(4), statement: loadsignal.Statement{
		Device: binary.LittleEndian.Uint32(encoded[8:]), CPUDelay: decodeDelay(12), NetworkDelay: decodeDelay(14),
		DiskDelays: [...]time.Duration{decodeDelay(16), decodeDelay(18)}, ClientRate: int(binary.LittleEndian.Uint16(encoded[20:])),
		NodeLevel: loadsignal.Level(encoded[22]), DeviceLevel: loadsignal.Level(encoded[23]),
	}}
}

// makeLoadReport follows the response to r. reply is ignored if err is not nil.
func (r *queuedRequest) makeLoadReport(h *Handler, reply Message, err error) LoadReport {
	now := getInstant()
	if r.startedAt == 0 {
		r.startedAt = now
	}
	if err != nil {
		reply = nil
	}
	return h.MakeLoadReport(r.endpoint.load, r.caller, r.request, reply, r.startedAt-r.receivedAt, now-r.startedAt)
}

// Load returns the Monitor whose statements the Endpoint sends, and which receives those of its peers.
func (e *Endpoint) Load() *loadsignal.Monitor { return e.load }
