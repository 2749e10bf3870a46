package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// unawaitedRequest is an upload whose client reads no response. Its age has the margin of a gateway.
type unawaitedRequest struct {
	timedRequest
	isPipelined bool
}

func (r unawaitedRequest) MeasureAge() register.RequestAge {
	age := r.timedRequest.MeasureAge()
	age.IsUnawaited, age.SinceLastReceipt = true, max(age.SinceLastByte, time.Microsecond)
	if !r.isPipelined {
		age.SinceFirstReceipt = max(age.SinceFirstByte, time.Microsecond)
	}
	age.SinceLastByte += 25 * time.Millisecond
	return age
}

func (c *scriptedCluster) receiveUpload() unawaitedRequest {
	return unawaitedRequest{timedRequest: c.receiveRequest()}
}

func (c *scriptedCluster) commitRequest(gateway *registertest.Client, request register.TimedRequest, value uint64, replacesValue bool) error {
	return c.runTask(gateway, func() error {
		write, err := gateway.Records.Begin(firstKey, blob.Buffered)
		if err == nil {
			_, err = gateway.Records.Commit(write, register.Change{
				Command: operation{value: value}.encode(), Authorizer: registertest.Authorizer{}, Request: request, MayUndoWrites: true,
				ReplacesValue: replacesValue,
			})
		}
		return err
	})
}

func TestUnawaitedWriteUndoesNoAwaitedReplacement(t *testing.T) {
	t.Parallel()
	for laterKind, expected := range map[string]rpc.Code{"replacement": rpc.CodeOverloaded, "edit": 0, "upload": rpc.CodeOverloaded} {
		t.Run(laterKind, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			earlier := c.receiveUpload()
			c.World.RunFor(10 * time.Millisecond)
			var later register.TimedRequest = c.receiveRequest()
			if laterKind == "upload" {
				later = c.receiveUpload()
			}
			c.requireNoError(c.commitRequest(c.NewClient(rpc.RoleGateway), later, 2, laterKind != "edit"))
			c.requireCode(c.commitRequest(c.gateway, earlier, 1, true), expected)
			c.World.RunFor(50 * time.Millisecond)
			c.requireNoError(c.commitRequest(c.gateway, c.receiveUpload(), 3, true))
		})
	}
}

func TestRestartRefusesOnlyOvertakenUnawaitedWrite(t *testing.T) {
	t.Parallel()
	for _, isOvertaken := range []bool{false, true} {
		t.Run(fmt.Sprint("is_overtaken=", isOvertaken), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			upload, expected := c.receiveUpload(), rpc.CodeOverloaded
			c.World.RunFor(time.Second)
			c.requireCommitCode(c.receiveRequest(), 2, 0)
			c.World.RunFor(time.Second)
			if !isOvertaken {
				upload, expected = c.receiveUpload(), 0
			}
			c.World.RunFor(2 * time.Second)
			c.restartProcesses(1, 2, 3)
			c.World.RunFor(10 * time.Second)
			c.requireCode(c.commitRequest(c.gateway, upload, 1, true), expected)
		})
	}
}

// backlogRequest is a pipelined upload that a stopping gateway dates at the start of its stop.
type backlogRequest struct {
	timedRequest
	connectionID, requestNumber uint64
}

func (r backlogRequest) MeasureAge() register.RequestAge {
	age := unawaitedRequest{r.timedRequest, true}.MeasureAge()
	age.ConnectionID, age.RequestNumber = r.connectionID, r.requestNumber
	return age
}

// The next coordinator converts the arrival of request 2 on connection 7 one second too late.
func TestUploadAfterTakeoverFollowsOnlyItsOwnConnection(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		connectionID, requestNumber uint64
		hasLaterWrite, isEdit       bool
		expected                    rpc.Code
	}{
		"next request":       {connectionID: 7, requestNumber: 3},
		"previous request":   {connectionID: 7, requestNumber: 1, expected: rpc.CodeOverloaded},
		"another connection": {connectionID: 8, requestNumber: 3, expected: rpc.CodeOverloaded},
		"later write":        {connectionID: 7, requestNumber: 3, hasLaterWrite: true, expected: rpc.CodeOverloaded},
		"after an edit":      {connectionID: 7, requestNumber: 3, isEdit: true, expected: rpc.CodeOverloaded},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.Nodes[1].Source.ReferenceOffset, c.Nodes[2].Source.ReferenceOffset = -time.Second, -time.Second
			stop := c.receiveRequest()
			c.World.RunFor(2 * time.Second)
			c.requireNoError(c.commitRequest(c.gateway, backlogRequest{stop, 7, 2}, 1, !testCase.isEdit))
			if testCase.hasLaterWrite {
				c.requireCommitCode(c.receiveRequest(), 2, 0)
			}
			c.Kill(1)
			request := backlogRequest{stop, testCase.connectionID, testCase.requestNumber}
			c.requireCode(c.commitRequest(c.gateway, request, 3, true), testCase.expected)
			request.requestNumber++
			c.requireCode(c.commitRequest(c.gateway, request, 4, true), testCase.expected)
		})
	}
}

func TestUnawaitedWriteDirectlyAfterResponseIsStored(t *testing.T) {
	t.Parallel()
	for _, isPipelined := range []bool{false, true} {
		t.Run(fmt.Sprint("is_pipelined=", isPipelined), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			other := c.NewClient(rpc.RoleGateway)
			for index := range uint64(50) {
				// The gateway's reading of the clock loses its precision meanwhile.
				c.World.RunFor(time.Duration(index) * 100 * time.Millisecond)
				c.requireNoError(c.commitRequest(other, c.receiveRequest(), index%2, true))
				c.requireNoError(c.commitRequest(c.gateway, unawaitedRequest{c.receiveRequest(), isPipelined}, 2, true))
			}
		})
	}
}

func TestUploadsInTheOrderOfTheirArrivalAreAllStored(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	gateways := []*registertest.Client{c.gateway, c.NewClient(rpc.RoleGateway)}
	var uploads []unawaitedRequest
	for range 50 {
		uploads = append(uploads, c.receiveUpload())
		c.World.RunFor(10 * time.Microsecond)
	}
	for index, upload := range uploads {
		c.requireNoError(c.commitRequest(gateways[index%2], upload, uint64(index+1), true))
	}
}

func TestUploadPrecedesTheNextUnlessItOutlastsIt(t *testing.T) {
	t.Parallel()
	for overlap, expected := range map[time.Duration]rpc.Code{100 * time.Millisecond: rpc.CodeOverloaded, 2 * time.Second: 0} {
		c := newScriptedCluster(t, swapMachine{})
		long := c.receiveUpload()
		c.World.RunFor(10 * time.Millisecond)
		c.requireNoError(c.commitRequest(c.NewClient(rpc.RoleGateway), c.receiveUpload(), 2, true))
		c.World.RunFor(overlap)
		long.completedAt = c.World.Now()
		c.requireCode(c.commitRequest(c.gateway, long, 1, true), expected)
	}
}

func TestUploadsAtDifferentGatewaysWithinTheLatencyOfMessages(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	earlier := c.receiveUpload()
	c.World.RunFor(10 * time.Microsecond)
	c.requireNoError(c.commitRequest(c.NewClient(rpc.RoleGateway), c.receiveUpload(), 2, true))
	err := c.commitRequest(c.gateway, earlier, 1, true)
	testutil.ExpectFailure(t, "of two nearly simultaneous uploads at different gateways, the earlier can replace the later", err == nil)
}
