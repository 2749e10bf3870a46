package importer

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

// Protocol numbers the rules by which two sites exchange Changes. Sites upgrade separately, and a decoder skips unknown fields.
// So a Sender sends keys only to a site with at least its own Protocol, and a site accepts each Protocol up to its own.
type Protocol uint8

const (
	// BaseProtocol is that of the messages without the field. Its Sender discards batchReply.IncompleteKeys.
	BaseProtocol Protocol = iota
	// Protocol1 keeps each change queued until the other site has applied it. It needs rpc.GateSiteProtocol1.
	Protocol1
)

// SelectProtocol returns the Protocol of the cluster with the catalog m.
func SelectProtocol(m *catalog.Map) Protocol {
	if m.ClusterVersion.Permits(rpc.GateSiteProtocol1) {
		return Protocol1
	}
	return BaseProtocol
}

// checkReceiverProtocol refuses a receiver that would ignore some rules of sender.
func checkReceiverProtocol(sender, receiver Protocol) error {
	if receiver < sender {
		return machine.NewError(object.CodeInvalidBucketState,
			"the receiving site has site_protocol=%d, expected %d: the changes stay queued until it is upgraded", receiver, sender)
	}
	return nil
}

// negotiateProtocol asks the other site for its Protocol with an empty message, unless an earlier reply has shown that it suffices.
func (s *Sender) negotiateProtocol(m *catalog.Map) error {
	if Protocol(s.peerProtocol.Load()) >= SelectProtocol(m) {
		return nil
	}
	reply, err := s.sendMessage(m, Changes{})
	if err != nil {
		return err
	}
	s.peerProtocol.Store(uint32(reply.Protocol))
	return nil
}
