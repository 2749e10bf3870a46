//go:build browser

package console

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
)

// makeLargeOverview describes 240 nodes in 6 zones, of which 2 are down, with 65,536 partitions.
func makeLargeOverview() overview {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 240, PartitionCount: 65536})
	m = catalogtest.SetNodeDown(catalogtest.SetNodeDown(m, 7, true), 100, true)
	status := &controlapi.Status{Revision: m.Revision, Epoch: m.Epoch, UpNodeCount: 238, DownNodeCount: 2}
	for node := range m.AllNodes() {
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{
			ID: node.ID, Name: node.Name, Zone: fmt.Sprintf("<i>rack</i>-%d", node.ID%6), IsDown: node.IsDown, HasHeartbeat: true,
			Devices: []controlapi.DeviceStatus{{Name: "disk0", PartitionCount: 5734, UsedBytes: 11 << 40, CapacityBytes: 20 << 40}},
		})
	}
	report := admin.Assess(status, m)
	return overview{Status: report, Summary: report.Summarize(), Rings: describeRings(m, nil)}
}

func TestBrowserShowsALargeCluster(t *testing.T) {
	s := newDetachedServer()
	// With its only slot taken, the server refuses the queries that need a cluster.
	s.querySlots <- struct{}{}
	s.sampler.latest, s.sampler.statusAt = makeLargeOverview(), time.Now().Add(time.Hour)
	server := httptest.NewServer(s.newHandler())
	defer server.Close()
	s.url = server.URL + "/"

	p := openPage(t, s.CreateLoginURL())
	p.waitForText("#ring-cold", "65,536 partitions.*2 or more down")
	p.waitForText("#zones", "<i>rack</i>-1.*39 of 40 up")
	p.expectTrue(`location.hash === "" && document.querySelectorAll(".node").length === 240 && !rings.innerText.includes("worst of")`)
	p.expectTrue(`zones.scrollHeight <= zones.clientHeight`)
	_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}},
	})
	testutil.RequireNoError(t, err)
	p.saveScreenshot("large")

	// One unavailable partition among 1,048,576 stays visible, and a click on its cell selects it.
	s.sampler.mutex.Lock()
	s.sampler.latest.Rings = []ringMap{{"hot", strings.Repeat("0", 700001) + string(stateUnavailable) + strings.Repeat("0", 1<<20-700002)}}
	s.sampler.mutex.Unlock()
	p.waitForText("#ring-hot", `1,048,576 partitions, each cell is the worst of.*unavailable or lost\s+1$`)
	position := runAction(p, chromedp.Evaluate[[2]float64](`{
		const canvas = document.querySelector("#ring-hot canvas");
		canvas.scrollIntoView();
		const pixels = new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer);
		const index = pixels.findIndex((pixel) => pixel !== pixels[0]), box = canvas.getBoundingClientRect();
		[Math.round(box.x) + index % canvas.width, Math.round(box.y) + Math.floor(index / canvas.width)];
	}`))
	p.runActions(chromedp.MouseClickXY(position[0], position[1]))
	p.waitForText("#details", "Partition hot/700001")
	p.clickElement("#details button")

	server.Close()
	p.waitForText("#verdict", "Unknown: the page cannot be refreshed")
}
