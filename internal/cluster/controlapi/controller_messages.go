package controlapi

import "ringstore/internal/cluster/catalog"

//go:generate go tool msgp -file controller_messages.go -io=false -tests=false

// ControllerChange adds a controller if OldAddress is empty, removes one if NewAddress is empty, and otherwise moves one.
type ControllerChange struct {
	ID                     RequestID
	OldAddress, NewAddress string
}

// ControllerChangeReply holds the set after a ControllerChange.
type ControllerChangeReply struct {
	Controllers catalog.ControllerSet
	Change      ChangeReply
}
