package controlapi

import "time"

//go:generate go tool msgp -file credential_messages.go -io=false -tests=false
//msgp:limit arrays:4096 maps:64

// TokenSpec says which hosts a join token admits.
type TokenSpec struct {
	// Role is "node", "controller", "gateway", "admin" or "observer".
	Role string `json:"role"`
	// NodeName restricts a node token to the existing node with this name, whose credentials it issues again.
	NodeName    string        `json:"node,omitempty"`
	MaxUseCount int           `json:"max_uses"`
	Lifetime    time.Duration `json:"-"`
	// AuthorityProof is set by Client, and needed only by controllers without a catalog.
	AuthorityProof []byte `json:"-" msg:",omitempty"`
}

// TokenStatus describes a join token without its secret.
type TokenStatus struct {
	ID string `json:"id"`
	TokenSpec
	// Creator is the administrator whose revocation also ends the token.
	Creator   string    `json:"creator"`
	UseCount  int       `json:"uses"`
	ExpiresAt time.Time `json:"expires_at"`
}

// CreatedToken is a new join token. Only the controller that created it accepts it.
type CreatedToken struct {
	Status       TokenStatus
	Secret       []byte
	ControllerID uint32
}

// TokenList holds the unexpired tokens of one controller.
type TokenList struct{ Tokens []TokenStatus }

// TokenRevocation names the token to delete.
type TokenRevocation struct{ ID string }

// RenewalRequest asks for a certificate with the caller's identity and a new Ed25519 key.
type RenewalRequest struct {
	PublicKey []byte
	// CallerNonce is that of the certificate that is renewed.
	CallerNonce uint64 `msg:"-"`
}

// SetCallerNonce implements rpc.NonceReceiver.
func (r *RenewalRequest) SetCallerNonce(nonce uint64) { r.CallerNonce = nonce }

// RenewalReply holds an encoded X.509 certificate.
type RenewalReply struct{ Certificate []byte }

// IdentityQuery names a process in the form ROLE-ID.
type IdentityQuery struct{ Identity string }
