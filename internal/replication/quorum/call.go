package quorum

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/transport/rpc"
)

// CallDevice calls route.Device. It gives up early, with an unknown outcome, if the device is suspected.
func CallDevice[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], route catalog.Route, request Request, deadline time.Time,
) (Reply, error) {
	return CallDeviceUnless(environment, method, route, request, deadline, func() bool { return false })
}

// CallDeviceUnless is CallDevice, but also gives up once isAbandoned holds. It calls that only while the reply is late.
func CallDeviceUnless[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], route catalog.Route, request Request, deadline time.Time,
	isAbandoned func() bool,
) (Reply, error) {
	return callUntil(environment, method, route, request, deadline, func() bool {
		return !environment.IsReachable(environment.Maps.Current(), route.Device) || isAbandoned()
	})
}

// CallDeviceUntilDown is CallDevice, but gives up early only if the device is marked down. It suits background work that would be
// repeated at the same device, because a node that lacks processor time is often suspected although it serves the request.
func CallDeviceUntilDown[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], route catalog.Route, request Request, deadline time.Time,
) (Reply, error) {
	return callUntil(environment, method, route, request, deadline, func() bool {
		return environment.IsKnownDown(environment.Maps.Current(), route.Device)
	})
}

func callUntil[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], route catalog.Route, request Request, deadline time.Time,
	isAbandoned func() bool,
) (Reply, error) {
	var result struct {
		reply Reply
		err   error
	}
	signal, peer := environment.Runtime.NewSignal(), environment.Maps.Current().DevicePeer(route.Device)
	call := trace.Process.BeginCall(method.Name, route.Device, route.Partition, false)
	defer call.RecordWait()
	call.Send(environment.Transport, peer, &method.Descriptor, request, deadline, func(reply rpc.Message, err error) {
		call.Finish(err)
		result.reply, _ = reply.(Reply)
		result.err = err
		signal.Notify()
	})
	for !signal.Wait(environment.Runtime.Now().Add(checkInterval)) {
		if isAbandoned() {
			var none Reply
			return none, rpc.Errorf(rpc.CodeNoReply, "%s: device=%d has stopped answering", method.Name, route.Device)
		}
	}
	environment.LearnFromError(peer, result.err)
	return result.reply, result.err
}
