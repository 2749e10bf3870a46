package object

import (
	"reflect"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

func TestCoordinatorConfirmsItsBallotAfterSuspension(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		measurePut := func() (requestCount int) {
			f.runtime.Sleep(100 * time.Millisecond)
			f.cluster.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
				// The confirmation of the access, which every write takes, reads no history.
				if from.Role == rpc.RoleNode && method.Name == "register.fetch" && reflect.ValueOf(request).Elem().FieldByName("WithHistory").Bool() {
					requestCount++
				}
				return 0, false
			}
			f.putObject(f.makeData(100))
			return requestCount
		}
		checkEqual(t, "read_count before the suspension", measurePut(), 0)
		f.cluster.Node(f.listVoters()[0]).Process.AddSuspension(time.Hour)
		checkEqual(t, "has_read after the suspension", measurePut() > 0, true)
		checkEqual(t, "read_count after the confirmation", measurePut(), 0)
	})
}
