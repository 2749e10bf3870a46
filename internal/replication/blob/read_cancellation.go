package blob

import (
	"time"

	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const cancelTimeout = time.Second

// cancelUnansweredReads is a hint, so it ignores failures.
func (r *extentReader) cancelUnansweredReads() {
	environment := r.client.environment
	for index, target := range r.sources {
		if r.reads.IsUnanswered(index) && environment.IsReachable(r.clusterMap, target.device) {
			request := &cancelRequest{Device: target.device, ReadID: r.readID}
			cancelMethod.Send(environment.Transport, r.clusterMap.DevicePeer(target.device), request,
				environment.Runtime.Now().Add(cancelTimeout), func(*rpc.Empty, error) {})
		}
	}
}

func (s *Server) handleCancel(caller rpc.Peer, request *cancelRequest, respond func(*rpc.Empty, error)) {
	if device := s.devices.FindValue(request.Device); device != nil {
		storage.CancelReads(device.Store, makeRequestID(caller, request.ReadID))
	}
	respond(&rpc.Empty{}, nil)
}

// makeRequestID may collide for callers of different roles. The cancelled read is then repeated.
func makeRequestID(caller rpc.Peer, readID uint32) uint64 {
	return uint64(caller.ID)<<32 | uint64(readID)
}

func (s *Server) makeStorageRequest(caller rpc.Peer, request *readRequest) storage.Request {
	described := storage.Request{Priority: storage.Priority(request.Priority), ID: makeRequestID(caller, request.ReadID)}
	described.IsSequential = request.IsSequential
	if bucket := s.environment.Maps.Current().FindBucket(request.Owner.Bucket()); bucket != nil {
		described.Tenant = uint64(bucket.Tenant)
	}
	return described
}
