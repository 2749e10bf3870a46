package loadsignal

import (
	"fmt"
	"testing"
	"time"
)

var slowdowns = map[Cause]func(*modelNode){
	CauseCPU:     func(n *modelNode) { n.demand = 20 },
	CauseDisk:    func(n *modelNode) { n.diskTime = 400 * time.Millisecond },
	CauseNetwork: func(n *modelNode) { n.transit = 20 * time.Millisecond },
}

// runWithCallIntervals calls test with each slowdown, in clusters whose nodes hear from each other often and rarely.
func runWithCallIntervals(t *testing.T, test func(t *testing.T, c *model, cause Cause)) {
	for cause := range slowdowns {
		for _, nodeCount := range []int{5, 12, 60} {
			for _, callInterval := range []time.Duration{0, time.Second, 8 * time.Second} {
				t.Run(fmt.Sprintf("cause=%v,node_count=%d,call_interval=%v", cause, nodeCount, callInterval), func(t *testing.T) {
					c := newModel(nodeCount)
					c.callInterval = callInterval
					c.runFor(20*time.Second, nil)
					test(t, c, cause)
				})
			}
		}
	}
}

// The statements from before the slowdown are still valid when the delay of each node has been excessive for entryTime.
func TestSuddenGeneralSlowdownShedsNothing(t *testing.T) {
	runWithCallIntervals(t, func(t *testing.T, c *model, cause Cause) {
		for _, n := range c.nodes {
			slowdowns[cause](n)
		}
		maxUnreadyCount := 0
		c.runFor(30*time.Second, func() {
			unreadyCount := 0
			for _, n := range c.nodes {
				if n.ShedsGateway() {
					unreadyCount++
				}
			}
			maxUnreadyCount = max(maxUnreadyCount, unreadyCount)
		})
		if maxUnreadyCount > 0 {
			t.Errorf("unready_count=%d, expected 0", maxUnreadyCount)
		}
		c.requireNoChange(t, c.nodes)
	})
}

func TestSlowNodeIsNamedAtAnyCallRate(t *testing.T) {
	runWithCallIntervals(t, func(t *testing.T, c *model, cause Cause) {
		if cause == CauseNetwork && c.callInterval > time.Second {
			// The peers make too few calls to know their own transit times.
			return
		}
		slowdowns[cause](c.nodes[0])
		c.runFor(13*time.Second, nil)
		if entries := c.nodes[0].ListSlowness(); len(entries) != 1 || entries[0].Cause != cause {
			t.Errorf("slowness=%+v", entries)
		}
		c.requireNoChange(t, c.nodes[1:])
	})
}

// Each remaining delay is between half of the threshold and the threshold, and has raised no level before the slowdown.
func TestLevelFallsAtDelayThatIsNotExcessive(t *testing.T) {
	for _, cause := range []Cause{CauseDisk, CauseNetwork} {
		t.Run(cause.String(), func(t *testing.T) {
			c := newModel(12)
			for _, n := range c.nodes {
				n.demand = 0.01
			}
			n := c.nodes[0]
			n.diskTime, n.transit = 12*time.Millisecond, 1500*time.Microsecond
			healthy := *n
			c.runFor(time.Minute, nil)
			c.requireNoChange(t, c.nodes)
			slowdowns[cause](n)
			c.runFor(4*time.Second, nil)
			n.diskTime, n.transit = healthy.diskTime, healthy.transit
			c.runFor(time.Minute, nil)
			if n.riseCount != 1 || n.getLevel() != LevelNone || n.ListSlowness() != nil {
				t.Errorf("rise_count=%d level=%d slowness=%+v after the recovery", n.riseCount, n.getLevel(), n.ListSlowness())
			}
		})
	}
}

// The peers of the only gateway just serve its reads, so they measure no transit time.
func TestTransitTimeIsNotComparedWithUnknownOne(t *testing.T) {
	c := newModel(12)
	for _, n := range c.nodes {
		n.demand, n.transit, n.makesNoCalls = 0.01, 2*time.Millisecond, n.node > 1
	}
	c.runFor(time.Minute, nil)
	c.requireNoChange(t, c.nodes)
}

// Only the three holders of a busy key or a listing shard sync their hard disks. The other devices read from the page cache.
func TestWritesAreNotComparedWithReads(t *testing.T) {
	c := newModel(14)
	for _, n := range c.nodes[3:] {
		n.diskAccess = DiskRead
	}
	for _, n := range c.nodes[:3] {
		n.diskTime = 30 * time.Millisecond
	}
	c.runFor(time.Minute, nil)
	c.requireNoChange(t, c.nodes)
	c.nodes[0].diskTime, c.nodes[3].diskTime = 300*time.Millisecond, 30*time.Millisecond
	c.runFor(13*time.Second, nil)
	for _, n := range []*modelNode{c.nodes[0], c.nodes[3]} {
		if entries := n.ListSlowness(); len(entries) != 1 {
			t.Errorf("node=%d has slowness=%+v, expected its disk", n.node, entries)
		}
	}
}
