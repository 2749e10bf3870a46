package enrollment

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	maxConcurrentJoinCount = 1024
	transferTimeout        = 10 * time.Second
)

// Server is the side of a controller.
type Server struct {
	Authority   *pki.Authority
	Controllers *controlapi.Directory
	// AdmitController returns a set that holds address, and has made Controllers adopt it.
	AdmitController func(address string) (catalog.ControllerSet, error)
	// AdmitNode commits a node, and returns its spec with its ID.
	AdmitNode func(controlapi.NodeAdmission) (*controlapi.NodeSpec, error)
	// CheckCreator fails unless a peer, such as the creator of a token, is known not to be revoked.
	CheckCreator func(rpc.Peer) error
	Logger       *slog.Logger
	Tokens       TokenStore

	joinCount atomic.Int64
}

// ServeJoin answers the request on connection.
func (s *Server) ServeJoin(connection net.Conn) {
	defer s.joinCount.Add(-1)
	var received request
	if s.joinCount.Add(1) > maxConcurrentJoinCount || connection.SetDeadline(time.Now().Add(transferTimeout)) != nil ||
		readMessage(connection, &received) != nil {
		return
	}
	logger := s.Logger.With("role", received.Role.String(), "remote_address", connection.RemoteAddr().String())
	outgoing, err := s.answerRequest(&received, logger)
	if err != nil {
		logger.Info("join refused", "error", err)
		outgoing = &reply{Error: rpc.ToError(err)}
	}
	// The client reports a missing reply.
	_ = connection.SetDeadline(time.Now().Add(transferTimeout))
	_ = json.NewEncoder(connection).Encode(outgoing)
}

func (s *Server) answerRequest(received *request, logger *slog.Logger) (*reply, error) {
	roles := received.listRoles()
	if len(received.PublicKeys) != len(roles) {
		return nil, rpc.Errorf(rpc.CodeInvalid, "public_key_count=%d, expected %d", len(received.PublicKeys), len(roles))
	}
	creator, err := s.Tokens.getCreator(received.Secret)
	if err != nil {
		return nil, err
	}
	if err := s.CheckCreator(creator); err != nil {
		return nil, fmt.Errorf("check the creator of the token: %w", err)
	}
	reserved, err := s.Tokens.reserveUse(received.Secret, received.Application, time.Now())
	if err != nil {
		return nil, err
	}
	id, nonce, err := s.assignID(received.Application, reserved)
	if err != nil {
		reserved.release()
		return nil, err
	}
	authorityKey, authorityCertificate := s.Authority.Export()
	set := s.Controllers.Current()
	outgoing := &reply{
		AuthorityCertificate: authorityCertificate, Controllers: set.Addresses, ControllerVersion: set.Version,
		Certificates: make([][]byte, len(roles)),
	}
	for index, role := range roles {
		outgoing.Certificates[index], err = s.Authority.WithNonce(nonce).Sign(rpc.Peer{Role: role, ID: id}, received.PublicKeys[index])
		if err != nil {
			return nil, err
		}
	}
	if received.Role == rpc.RoleController {
		outgoing.AuthorityKey = authorityKey
	}
	logger.Info("host joined", "identity", rpc.Peer{Role: received.Role, ID: id}.String(), "token_creator", creator.String())
	return outgoing, nil
}

func (s *Server) assignID(application Application, reserved *reservation) (_ uint32, nonce uint64, _ error) {
	switch id := application.ControllerID; {
	case application.Role == rpc.RoleNode:
		admitted, err := s.AdmitNode(reserved.admission)
		if err != nil {
			return 0, 0, err
		}
		// Another node may have taken the name since an earlier join of the host.
		return uint32(admitted.ID), admitted.Nonce, reserved.bindNode(rpc.NodePeer(admitted.ID))
	case application.Role != rpc.RoleController:
		// The identity may have been revoked since an earlier join of the host.
		return reserved.identity.ID, 0, s.CheckCreator(reserved.identity)
	case application.ControllerAddress != "":
		// The controller of an earlier join may have been removed since, and the token must not add a successor.
		if reserved.identity != (rpc.Peer{}) {
			id = s.Controllers.Current().FindID(application.ControllerAddress)
			return id, 0, reserved.bindNode(controlapi.ControllerPeer(id))
		}
		set, err := s.AdmitController(application.ControllerAddress)
		if err != nil {
			return 0, 0, err
		}
		id = set.FindID(application.ControllerAddress)
		return id, 0, reserved.bindNode(controlapi.ControllerPeer(id))
	case s.Controllers.Current().FindAddress(id) == "":
		return 0, 0, rpc.Errorf(rpc.CodeInvalid, "controller_id=%d is not one of %v; to add a controller, pass --address in place of the ID",
			id, s.Controllers.Current().ListIDs())
	default:
		return id, 0, nil
	}
}
