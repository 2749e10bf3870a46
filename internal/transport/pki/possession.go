package pki

import (
	"crypto/hmac"
	"crypto/sha256"

	"ringstore/internal/transport/rpc"
)

// ProvePossession returns a value that shows that peer has had the key of the authority. It is useless to any other peer.
func (a *Authority) ProvePossession(peer rpc.Peer) []byte {
	privateKey, _ := a.Export()
	mac := hmac.New(sha256.New, privateKey)
	mac.Write([]byte("ringstore authority possession " + peer.String()))
	return mac.Sum(nil)
}

// VerifyPossession reports whether proof is the result of ProvePossession for peer.
func (a *Authority) VerifyPossession(peer rpc.Peer, proof []byte) bool {
	return hmac.Equal(proof, a.ProvePossession(peer))
}
