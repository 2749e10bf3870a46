package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
)

// revertToRecentImage reverts a disk to an image that no reported position need expose. Up to two other nodes are
// down when it starts.
func (o *operator) revertToRecentImage() bool {
	o.healFaults()
	hosts := o.drawHosts()
	d := sim.DrawElement(o.world, hosts[0].attached...)
	image := d.store.Snapshot()
	o.runLoad(o.world.DrawDuration(minImageAge / 4))
	o.destroyDisk(d, image)
	for _, h := range hosts[1:sim.DrawElement(o.world, 1, 2, 1+ring.Hot.FaultTolerance())] {
		h.killNode()
	}
	hosts[0].startNode()
	o.runLoad(o.world.DrawDuration(8 * o.TimeScale))
	for _, h := range hosts {
		h.startNode()
	}
	return true
}

func TestObjectsThatARecentImageLacksReturnWithTheOtherPrimaries(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		for _, size := range []int{100, s.options.getStreamingThreshold() + 1} {
			var put *operation
			putObject := func() { put = s.putObject(s.key, size, object.PutInput{}) }
			s.runTask(putObject)
			s.runUntil(time.Minute, startObserver(s.cluster).expectSafeReport())
			reverted := s.findHost(0)
			image := reverted.store.Snapshot()
			s.runTask(putObject)
			s.requireCode(put, "")
			for position := range s.options.policy.QuorumSize() {
				s.findHost(position).killNode()
			}
			reverted.replaceDisk(image)
			reverted.startNode()
			s.world.RunFor(20 * time.Second)
			if lost := s.getMap().FindDevice(reverted.device).LostIncarnation; reverted.isActive() || lost != 0 {
				s.t.Fatalf("is_active=%t lost_incarnation=%d, expected an unrecognized image that waits", reverted.isActive(), lost)
			}
			for _, h := range s.hosts {
				h.startNode()
			}
			s.runUntil(time.Minute, startObserver(s.cluster).expectSafeReport())
			s.requireETag(s.key, put.added.etag)
		}
	}, "orphan-age=1h")
}
