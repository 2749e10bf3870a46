package controlapi

import (
	"errors"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// controllerChangeAttemptTimeout covers the leader's probes, a key exchange and its wait for the witnesses.
const controllerChangeAttemptTimeout = 10 * time.Second

// The methods of rpc.GateControllerMembership.
var (
	// ListControllersMethod is served by every controller and node.
	ListControllersMethod = rpc.NewMethod[rpc.Empty, catalog.ControllerSet](rpc.ControllerMethods+80, "control.list_controllers",
		followerRoles|rpc.RoleController)
	ChangeControllersMethod = rpc.NewMethod[ControllerChange, ControllerChangeReply](rpc.ControllerMethods+81, "control.change_controllers",
		rpc.RoleAdmin|rpc.RoleController)
)

// MakeVersionedRedirect is MakeRedirect, and puts the low bits of the version of set above the leader's ID.
func MakeVersionedRedirect(controllerID, leaderID uint32, set catalog.ControllerSet) error {
	redirect := rpc.ToError(MakeRedirect(controllerID, leaderID))
	redirect.Revision |= set.Version << 32
	return redirect
}

// Directory returns the controllers that the Client calls.
func (c *Client) Directory() *Directory { return c.directory }

// ChangeControllers commits change and waits until the nodes have stored it. A new controller votes once it has caught up.
func (c *Client) ChangeControllers(change ControllerChange) (catalog.ControllerSet, error) {
	change.ID = c.makeRequestID()
	reply, err := callLeader(c, ChangeControllersMethod, &change, controllerChangeAttemptTimeout)
	if err != nil {
		return catalog.ControllerSet{}, err
	}
	c.learnControllers(reply.Controllers)
	_, err = checkInForce(&reply.Change, nil)
	return reply.Controllers, err
}

func (c *Client) learnControllers(set catalog.ControllerSet) {
	c.directory.AdoptFromController(set)
	c.directory.Save()
}

// refreshDirectory fetches the set of controller id, if its refusal shows that it uses another one.
func (c *Client) refreshDirectory(id uint32, err error, deadline time.Time) {
	refusal, found := errors.AsType[*rpc.Error](err)
	if !found || refusal.Code != rpc.CodeNotLeader {
		return
	}
	held, version := c.directory.current.Load(), uint32(refusal.Revision>>32)
	if version == 0 || version == uint32(held.set.Version) && !held.isEdited {
		return
	}
	if set, err := ListControllersMethod.Call(c.runtime, c.transport, ControllerPeer(id), &rpc.Empty{}, deadline); err == nil {
		c.learnControllers(*set)
	}
}

// AskNodeForControllers asks a random node of m in the background, because all known controllers may have been replaced.
func (c *Client) AskNodeForControllers(m *catalog.Map) {
	nodes := slices.DeleteFunc(slices.Collect(m.AllNodes()), func(node *catalog.Node) bool { return node.IsRevoked })
	if len(nodes) == 0 {
		return
	}
	node := nodes[c.runtime.Uint64()%uint64(len(nodes))]
	ListControllersMethod.Send(c.transport, rpc.NodePeer(node.ID), &rpc.Empty{}, c.runtime.Now().Add(peerFetchTimeout),
		func(set *catalog.ControllerSet, err error) {
			if err == nil {
				c.directory.Adopt(*set)
			}
		})
}

// updateDirectory stores the set of the current catalog if it is newer.
func (f *Follower) updateDirectory() {
	f.config.Directory.Adopt(f.Current().Controllers)
	f.config.Directory.Save()
}

// searchControllers follows a poll that has reached no leader.
func (f *Follower) searchControllers() {
	now, searchedAt := time.Now(), f.searchedAt.Load()
	if (searchedAt == nil || now.Sub(*searchedAt) >= maxPollRetryDelay) && f.searchedAt.CompareAndSwap(searchedAt, &now) {
		f.client.AskNodeForControllers(f.Current())
	}
}
