package blob

import (
	"bytes"
	"testing"
)

// Each upload declares half of a device's free space, and its reader ends early, so its announcement stays.
func TestConcurrentUploadsMustFitTogether(t *testing.T) {
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		declaredSize := c.stores[c.placement.Current[0]].Status().FreeBytes / 2 * uint64(CountDataFragments(c.policy))
		isRefused := func() bool {
			id, contents := c.generateContents((uploadWindow + 2) * getMaxExtentSize(c.policy))
			reader := bytes.NewReader(contents)
			err := c.runTask(func() error {
				_, err := c.client.UploadStream(c.owner, id, Origin{}, reader, declaredSize, nil)
				return err
			})
			return err != nil && reader.Len() > 0
		}
		admittedCount := 0
		for !isRefused() {
			admittedCount++
			if admittedCount > 6 {
				t.Fatalf("admitted_count=%d exceeds what the devices can hold", admittedCount)
			}
		}
		c.world.RunFor(2 * announcementLifetime)
		if admittedCount == 0 || isRefused() {
			t.Errorf("a sole upload is refused: admitted_count=%d", admittedCount)
		}
	})
}
