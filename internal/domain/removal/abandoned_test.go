package removal_test

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// streamedSize exceeds one extent of either policy.
const streamedSize = 9 << 20

func makeBadDigestPayload() object.Payload {
	payload := makePayload(make([]byte, streamedSize))
	payload.MD5 = make([]byte, 16)
	return payload
}

func (c *testCluster) requirePutError(input object.PutInput, expected object.Code) {
	c.t.Helper()
	err := c.runTask(c.gateway.Process, func() error { _, err := c.objects.Put(input); return err })
	requireEqual(c, "code", object.GetCode(err), expected)
}

func TestFailedWritesAreFreedWithoutOrphanAgeRetentionOrBreaker(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("tenant-breaker-minimum=0", "tenant-breaker-percent=0")
		c.putObjects(1)
		existing := c.makeTarget(makeName(0))
		c.requirePutError(object.PutInput{Target: existing, Payload: makeBadDigestPayload()}, object.CodeBadDigest)
		disconnected := io.MultiReader(bytes.NewReader(make([]byte, streamedSize)), iotest.ErrReader(io.ErrUnexpectedEOF))
		c.requirePutError(object.PutInput{
			Target: c.makeTarget("absent"), Payload: object.Payload{Reader: disconnected, Size: 2 * streamedSize},
		}, object.CodeIncompleteBody)
		c.requirePutError(object.PutInput{
			Target: existing, Payload: makePayload(make([]byte, 100_000)), Conditions: object.WriteConditions{IfNoneMatch: "*"},
		}, object.CodePreconditionFailed)
		c.World.RunFor(time.Second)
		requireEqual(c, "has_failed_blobs", c.readInventory().liveCount >= 5*c.policy.CopyCount(), true)

		c.startDaemons()
		c.waitForInventory(c.makeInventory(1, 0, 2))
		requireEqual(c, "removed_count", len(c.queryLog(removal.ActionRemoved, removal.ReasonAbandoned)), 3*c.policy.CopyCount())
		requireEqual(c, "refusal_count", len(c.queryLog(removal.ActionRefused, "")), 0)
		c.checkContents(1)
	})
}

func TestFailedPartIsFreedWhileItsUploadIsOpen(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		input := object.UploadPartInput{Target: c.makeTarget("upload"), UploadID: c.uploadParts("upload", 1), PartNumber: 1}
		input.Payload = makeBadDigestPayload()
		err := c.runTask(c.gateway.Process, func() error { _, err := c.objects.UploadPart(input); return err })
		requireEqual(c, "code", object.GetCode(err), object.CodeBadDigest)
		c.startDaemons()
		c.waitForInventory(c.makeInventory(1, 0, 2))
		c.requireStableInventory(c.makeInventory(1, 0, 2))
	})
}

// pausedReader calls pause before its first read.
type pausedReader struct {
	io.Reader
	pause func()
}

func (r *pausedReader) Read(destination []byte) (int, error) {
	if pause := r.pause; pause != nil {
		r.pause = nil
		pause()
	}
	return r.Reader.Read(destination)
}

func TestFailedWriteFailsNoOlderUploadOfItsKey(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.startDaemons()
		target, contents := c.makeTarget(makeName(0)), make([]byte, 2<<20)
		reader := &pausedReader{Reader: bytes.NewReader(contents), pause: func() {
			_, _ = c.objects.Put(object.PutInput{Target: target, Payload: makeBadDigestPayload()})
			c.gateway.Process.Sleep(time.Minute)
		}}
		c.requirePutError(object.PutInput{Target: target, Payload: object.Payload{Reader: reader, Size: int64(len(contents))}}, "")
		c.contents[makeName(0)] = contents
		requireEqual(c, "inventory", c.readInventory(), c.makeInventory(1, 0, 1))
		c.checkContents(1)
	})
}

func TestWriteWithUnknownOutcomeIsNotAbandoned(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(1)
		abandonCount := 0
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "register.abandon_write" {
				abandonCount++
			}
			return 0, method.Name == "register.update"
		}
		input := object.PutInput{Target: c.makeTarget("unknown"), Payload: makePayload(make([]byte, 100_000))}
		c.requirePutError(input, object.CodeServiceUnavailable)
		c.World.RunFor(time.Minute)
		requireEqual(c, "abandon_count", abandonCount, 0)
	})
}

// A replaced part stays while its upload is open, because a CompleteUpload may have read it.
func TestAppliedPartCannotBeAbandoned(t *testing.T) {
	for name, delay := range map[string]time.Duration{"remembered": 0, "discarded": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runForPolicies(t, func(c *testCluster) {
				input := object.UploadPartInput{Target: c.makeTarget("upload"), UploadID: c.uploadParts("upload", 1), PartNumber: 1}
				first := c.listCopies(c.getNodeID(0))[0]
				c.World.RunFor(delay)
				input.Payload = makePayload([]byte("replacement"))
				callGateway(c, func() (object.PartInfo, error) { return c.objects.UploadPart(input) })
				key := catalog.MakePartKey(first.Owner, *first.Header.Origin.Upload, 1)
				c.gateway.Process.Go(func() {
					c.gateway.Records.Abandon(register.Write{Key: key, ID: first.Header.ID, Origin: first.Header.Origin})
				})
				c.startDaemons()
				c.requireStableInventory(c.makeInventory(2, 0, 2))
			})
		})
	}
}

func TestAbandonedWriteNeverApplies(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		key := catalog.MakeObjectKey(c.bucket, "abandoned")
		write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, blob.Streamed) })
		c.gateway.Process.Go(func() { c.gateway.Records.Abandon(write) })
		c.World.RunFor(time.Second)
		// The Machine would refuse this command with an error, so success shows that it did not run.
		callGateway(c, func() ([]byte, error) {
			return c.gateway.Records.Commit(write, register.Change{Command: []byte("malformed"), Authorizer: c.makeTarget("").Authorizer})
		})
	})
}
