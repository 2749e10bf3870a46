package enrollment

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// startServer returns a controller that refuses the node "duplicate", and a token with spec.
func startServer(t *testing.T, spec controlapi.TokenSpec, createdAt time.Time) (*Server, Token) {
	authority := testutil.MustSucceed(pki.NewAuthority("alpha"))
	credentials, listener := testutil.MustSucceed(authority.Issue(controlapi.ControllerPeer(1))),
		testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	var lastID atomic.Uint32
	var nodeIDs sync.Map
	server := &Server{Authority: authority, Logger: slog.New(slog.DiscardHandler)}
	server.Controllers = controlapi.NewDirectory([]string{listener.Addr().String()})
	server.CheckCreator = func(rpc.Peer) error { return nil }
	server.AdmitNode = func(admission controlapi.NodeAdmission) (*controlapi.NodeSpec, error) {
		if admission.Node.Name == "duplicate" {
			return nil, rpc.Errorf(rpc.CodeConflict, "the node exists")
		}
		id, _ := nodeIDs.LoadOrStore(admission.Node.Name, ring.NodeID(lastID.Add(1)))
		return &controlapi.NodeSpec{ID: id.(ring.NodeID)}, nil
	}
	endpoint := rpc.NewEndpoint(credentials, nil)
	t.Cleanup(endpoint.Close)
	endpoint.HandleJoins(server.ServeJoin)
	endpoint.Serve(listener, rpc.NewMux())
	spec.Lifetime = time.Hour
	created := testutil.MustSucceed(server.Tokens.CreateToken(spec, rpc.Peer{Role: rpc.RoleAdmin}, createdAt))
	return server, Token{Authority: credentials.AuthorityFingerprint(), Secret: created.Secret, ControllerAddress: listener.Addr().String()}
}

func joinCluster(t *testing.T, token Token, role rpc.Role, name string) (*Membership, error) {
	client, err := Dial(t.Context(), token)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.Join(t.Context(), Application{Role: role, ControllerID: 1, Node: controlapi.NodeSpec{Name: name}})
}

func TestConcurrentJoinsStopAtMaxUseCount(t *testing.T) {
	const maxUseCount = 240
	_, token := startServer(t, controlapi.TokenSpec{Role: "node", MaxUseCount: maxUseCount}, time.Now())
	var joins sync.WaitGroup
	var successCount atomic.Int64
	for index := range maxUseCount + 10 {
		joins.Go(func() {
			switch membership, err := joinCluster(t, token, rpc.RoleNode, fmt.Sprint("n", index)); {
			case rpc.GetCode(err) == rpc.CodeForbidden:
			case err != nil || membership.Authority != nil ||
				membership.Credentials[1].Peer() != rpc.Peer{Role: rpc.RoleDaemon, ID: membership.Credentials[0].Peer().ID}:
				t.Errorf("membership=%+v error=%v, expected only the credentials of a node and its daemon", membership, err)
			default:
				successCount.Add(1)
			}
		})
	}
	joins.Wait()
	if successCount.Load() != maxUseCount {
		t.Fatalf("success_count=%d, expected %d", successCount.Load(), maxUseCount)
	}
}

func TestRefusedJoinsTakeNoUse(t *testing.T) {
	server, token := startServer(t, controlapi.TokenSpec{Role: "node", MaxUseCount: 1}, time.Now())
	otherAuthority, otherSecret := token, token
	otherAuthority.Authority[0]++
	otherSecret.Secret = make([]byte, secretSize)
	if _, err := joinCluster(t, otherAuthority, rpc.RoleNode, "n"); !errors.Is(err, pki.ErrOtherAuthority) {
		t.Errorf("error=%v, expected %v", err, pki.ErrOtherAuthority)
	}
	for _, testCase := range []struct {
		name         string
		token        Token
		role         rpc.Role
		expectedCode rpc.Code
	}{
		{"other secret", otherSecret, rpc.RoleNode, rpc.CodeForbidden},
		{"administrator", token, rpc.RoleAdmin, rpc.CodeForbidden},
		{"two roles", token, rpc.RoleNode | rpc.RoleController, rpc.CodeForbidden},
		{"unknown role bit", token, rpc.RoleNode | 128, rpc.CodeForbidden},
		{"duplicate", token, rpc.RoleNode, rpc.CodeConflict},
	} {
		if _, err := joinCluster(t, testCase.token, testCase.role, testCase.name); rpc.GetCode(err) != testCase.expectedCode {
			t.Errorf("%s: error=%v, expected code=%d", testCase.name, err, testCase.expectedCode)
		}
	}
	if status := server.Tokens.ListTokens(time.Now())[0]; status.UseCount != 0 {
		t.Errorf("use_count=%d, expected 0", status.UseCount)
	}
}

func TestExpiredTokenIsRefused(t *testing.T) {
	_, token := startServer(t, controlapi.TokenSpec{Role: "admin", MaxUseCount: 1}, time.Now().Add(-time.Hour))
	if _, err := joinCluster(t, token, rpc.RoleAdmin, ""); rpc.GetCode(err) != rpc.CodeForbidden {
		t.Errorf("error=%v, expected a refusal", err)
	}
}

func TestReadToken(t *testing.T) {
	expected := Token{pki.Fingerprint{1, 2}, []byte(strings.Repeat("s", secretSize)), "host1:7000"}
	text := expected.Encode()
	for _, input := range []string{text, "\uFEFF" + text + "\r\n", " " + text[:40] + "\n  " + text[40:]} {
		if token, err := ReadToken(strings.NewReader(input)); err != nil || !reflect.DeepEqual(token, expected) {
			t.Errorf("ReadToken(%q) = %v, %v, expected %v", input, token, err, expected)
		}
	}
	for length := range len(text) {
		if _, err := ReadToken(strings.NewReader(text[:length])); err == nil {
			t.Errorf("ReadToken accepted a prefix of length=%d", length)
		}
	}
}

func TestOnlyTheSameHostRepeatsAJoin(t *testing.T) {
	for _, spec := range []controlapi.TokenSpec{
		{Role: "node"}, {Role: "node", NodeName: "n"}, {Role: "controller"}, {Role: "gateway"}, {Role: "admin"},
	} {
		spec.MaxUseCount = 1
		_, token := startServer(t, spec, time.Now())
		role := testutil.MustSucceed(rpc.ParsePeer(spec.Role + "-0")).Role
		for _, joinID := range []string{"first", "second", "", "first"} {
			if _, err := joinWithID(t, token, role, joinID); (err == nil) != (joinID == "first") {
				t.Errorf("spec=%+v join_id=%q: error=%v, expected only the first host to join", spec, joinID, err)
			}
		}
	}
}

func joinWithID(t *testing.T, token Token, role rpc.Role, joinID string) (rpc.Peer, error) {
	client := testutil.MustSucceed(Dial(t.Context(), token))
	defer client.Close()
	membership, err := client.Join(t.Context(), Application{Role: role, ControllerID: 1, Node: controlapi.NodeSpec{Name: "n"}, JoinID: joinID})
	if err != nil {
		return rpc.Peer{}, err
	}
	return membership.Credentials[0].Peer(), nil
}

func TestRepeatedJoinCreatesNoIdentity(t *testing.T) {
	for _, role := range []rpc.Role{rpc.RoleGateway, rpc.RoleAdmin} {
		server, token := startServer(t, controlapi.TokenSpec{Role: role.String(), MaxUseCount: 2}, time.Now())
		var revoked atomic.Value
		server.CheckCreator = func(peer rpc.Peer) error {
			if revoked.Load() == peer {
				return rpc.Errorf(rpc.CodeForbidden, "%v is revoked", peer)
			}
			return nil
		}
		first, second := testutil.MustSucceed(joinWithID(t, token, role, "first")), testutil.MustSucceed(joinWithID(t, token, role, "second"))
		if repeated, err := joinWithID(t, token, role, "first"); err != nil || repeated != first || first == second {
			t.Errorf("first=%v second=%v repeated=%v error=%v, expected one identity for each host", first, second, repeated, err)
		}
		revoked.Store(first)
		for _, joinID := range []string{"first", "first", "third"} {
			if _, err := joinWithID(t, token, role, joinID); rpc.GetCode(err) != rpc.CodeForbidden {
				t.Errorf("role=%v join_id=%q: error=%v, expected a refusal after the revocation", role, joinID, err)
			}
		}
	}
}

// Node 7 has taken the name and the address of node 6.
func TestRepeatedJoinObtainsNoOtherNodeID(t *testing.T) {
	for _, nodeName := range []string{"", "n"} {
		server, token := startServer(t, controlapi.TokenSpec{Role: "node", NodeName: nodeName, MaxUseCount: 1}, time.Now())
		var admittedID atomic.Uint32
		server.AdmitNode = func(controlapi.NodeAdmission) (*controlapi.NodeSpec, error) {
			return &controlapi.NodeSpec{ID: ring.NodeID(admittedID.Load())}, nil
		}
		for _, id := range []uint32{6, 6, 7, 7} {
			admittedID.Store(id)
			peer, err := joinWithID(t, token, rpc.RoleNode, "first")
			if id == 6 && peer.ID != id || id == 7 && rpc.GetCode(err) != rpc.CodeForbidden {
				t.Errorf("node_name=%q admitted_id=%d: identity=%v error=%v, expected only node 6 to join", nodeName, id, peer, err)
			}
		}
	}
}
