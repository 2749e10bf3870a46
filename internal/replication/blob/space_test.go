package blob

import (
	"bytes"
	"testing"

	"ringstore/internal/transport/rpc"
)

func TestOversizedUploadIsRefusedAtFirstExtent(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		const declaredSize = 1 << 60
		id, contents := c.generateContents((uploadWindow + 2) * getMaxExtentSize(c.policy))
		reader := bytes.NewReader(contents)
		err := c.runTask(func() error {
			_, err := c.client.UploadStream(c.owner, id, Origin{}, reader, declaredSize, nil)
			return err
		})
		if rpc.GetCode(err) != rpc.CodeUnavailable || reader.Len() == 0 {
			t.Errorf("error=%v unread_bytes=%d, expected a refusal before the end of the reader", err, reader.Len())
		}
	})
}
