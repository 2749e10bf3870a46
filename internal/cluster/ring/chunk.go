package ring

import (
	"math/bits"
	"slices"
)

// chunkLength is the number of partitions in a chunk, the unit that Apply copies. The changes of an epoch
// are scattered, so every process would copy most of a ring with longer chunks.
const chunkLength = 16

type chunk struct {
	// devices holds the current lists at a stride of Policy.MaxListLength.
	devices []DeviceID
	lengths [chunkLength]uint8
	// sharesDevices means that another chunk refers to devices.
	sharesDevices bool
	// nextLists holds one list for each bit of jointMask, in order of offset.
	jointMask uint16
	nextLists []List
	epochs    [chunkLength]Epoch
}

func (c *chunk) clone() *chunk {
	cloned := *c
	cloned.sharesDevices, cloned.nextLists = true, slices.Clone(c.nextLists)
	return &cloned
}

func (c *chunk) getCurrent(offset int) List {
	start := offset * (len(c.devices) / chunkLength)
	end := start + int(c.lengths[offset])
	return c.devices[start:end:end]
}

func (c *chunk) setCurrent(offset int, list List) {
	if slices.Equal(c.getCurrent(offset), list) {
		return
	}
	if c.sharesDevices {
		c.devices, c.sharesDevices = slices.Clone(c.devices), false
	}
	c.lengths[offset] = uint8(len(list))
	copy(c.getCurrent(offset), list)
}

// findNext returns the index in nextLists at which the list of offset is or would be.
func (c *chunk) findNext(offset int) (index int, isJoint bool) {
	return bits.OnesCount16(c.jointMask & (1<<offset - 1)), c.jointMask&(1<<offset) != 0
}

func (c *chunk) getNext(offset int) List {
	if index, isJoint := c.findNext(offset); isJoint {
		return c.nextLists[index]
	}
	return nil
}

func (c *chunk) setNext(offset int, list List) {
	index, isJoint := c.findNext(offset)
	if isJoint {
		c.nextLists, c.jointMask = slices.Delete(c.nextLists, index, index+1), c.jointMask&^(1<<offset)
	}
	if len(list) > 0 {
		c.nextLists, c.jointMask = slices.Insert(c.nextLists, index, slices.Clip(slices.Clone(list))), c.jointMask|1<<offset
	}
}
