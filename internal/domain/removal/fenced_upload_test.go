package removal_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
)

func TestSlowUploadSucceedsAfterFenceOfLaterBlob(t *testing.T) {
	t.Parallel()
	for name, attributes := range map[string]object.Attributes{"standard": {}, "cold class": infrequentAccess} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, ring.Hot)
			c.putObjects(1)
			c.changeSettings("trash-retention=1s")
			contents, node := c.makeContents(2<<20), c.Node(1)
			var fenceErr error
			reader := &pausedReader{Reader: bytes.NewReader(contents[len(contents)-1:]), pause: func() {
				c.gateway.Process.Sleep(5 * time.Second)
				node.Process.Go(func() {
					later, _ := node.Records.Begin(catalog.MakeObjectKey(c.bucket, makeName(0)), blob.Streamed)
					_, fenceErr = node.Records.RaiseFence(later.Key, later.Origin)
				})
				c.gateway.Process.Sleep(5 * time.Second)
			}}
			payload := object.Payload{Reader: io.MultiReader(bytes.NewReader(contents[:len(contents)-1]), reader), Size: int64(len(contents))}
			c.requirePutError(object.PutInput{Target: c.makeTarget(makeName(0)), Payload: payload, Attributes: attributes}, "")
			c.requireNoError(fenceErr)
			c.contents[makeName(0)] = contents
			c.startDaemons()
			c.waitUntil("the fenced blob is freed", func() bool { return len(c.queryLog(removal.ActionRemoved, removal.ReasonAbandoned)) > 0 })
			c.World.RunFor(time.Minute)
			c.checkContents(1)
		})
	}
}
