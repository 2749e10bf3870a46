package rpc

//go:generate go tool msgp -file load_messages.go -io=false -tests=false
//msgp:vartuple StatementRequest

// StatementMethod has no effect. Its caller needs only the LoadReport of the reply. It needs GateVersion6.
var StatementMethod = NewMethod[StatementRequest, Empty](TransportMethods+16, "transport.state_load", RoleNode|RoleGateway|RoleDaemon)

// StatementRequest names a device of the server, or 0.
type StatementRequest struct{ Device uint32 }

// RegisterStatementHandler makes a node answer StatementMethod.
func RegisterStatementHandler(mux *Mux) {
	StatementMethod.HandleAsync(mux, func(_ Peer, _ *StatementRequest, respond func(*Empty, error)) { respond(&Empty{}, nil) })
}
