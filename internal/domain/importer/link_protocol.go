package importer

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
)

// Protocol numbers the rules by which two sites exchange Changes. Sites upgrade separately, and a decoder skips unknown fields.
// So a Sender sends keys only to a site with at least its own Protocol, and a site accepts each from Protocol1 up to its own.
type Protocol uint8

// Protocol1 keeps each change queued until the other site has applied it. A site below cluster version 5 states the Protocol 0.
const Protocol1 Protocol = 1

// checkSenderProtocol refuses a sender that would discard the changes which this site defers.
func checkSenderProtocol(sender Protocol) error {
	if sender < Protocol1 {
		return machine.NewError(object.CodeInvalidBucketState,
			"the sending site has site_protocol=%d, expected %d: the changes stay queued until it is upgraded", sender, Protocol1)
	}
	return nil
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
	if Protocol(s.peerProtocol.Load()) >= Protocol1 {
		return nil
	}
	reply, err := s.sendMessage(m, Changes{})
	if err != nil {
		return err
	}
	s.peerProtocol.Store(uint32(reply.Protocol))
	return nil
}
