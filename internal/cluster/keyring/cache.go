package keyring

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	// fetchTimeout bounds one request for the master key, and keyWaitTimeout the wait of an S3 request for it.
	fetchTimeout   = time.Second
	keyWaitTimeout = 3 * time.Second
	fetchInterval  = 200 * time.Millisecond
	fetchPeerCount = 3
)

var errNotEnabled = fmt.Errorf("%w: run `ringstore encryption enable`", encryption.ErrNoKeys)

// Cache is the encryption.Keyring of a gateway. It holds the master key in memory only, and fetches it from the leader
// or from a node when it needs a later generation.
type Cache struct {
	environment catalog.Environment
	controller  *controlapi.Client
	contents    atomic.Pointer[cacheContents]

	// mutex guards runningFetch. Only that fetch replaces contents.
	mutex sync.Mutex
	// runningFetch is nil, or is set at the end of the fetch in progress.
	runningFetch *sched.Event
}

// cacheContents is a master key with the results of its derivations.
type cacheContents struct {
	master MasterKey
	// tenantKeys maps a tenantKeyID to an encryption.WrappingKey, and secrets a *catalog.SealedSecret to a string.
	tenantKeys, secrets sync.Map
}

type tenantKeyID struct {
	master catalog.MasterKeyID
	tenant uint64
}

// NewCache returns a Cache without a key.
func NewCache(environment catalog.Environment, controller *controlapi.Client) *Cache {
	c := &Cache{environment: environment, controller: controller.WithTimeout(fetchTimeout)}
	c.contents.Store(new(cacheContents))
	return c
}

// GetCurrentKey implements encryption.Keyring.
func (c *Cache) GetCurrentKey(tenant uint64) (id encryption.KeyID, key encryption.WrappingKey, err error) {
	// A catalog that was restored by controllers without the master key may name an earlier one, or none.
	current := max(c.environment.Maps.Current().MasterKey, c.contents.Load().master.ID())
	if current == 0 {
		return id, key, errNotEnabled
	}
	binary.BigEndian.PutUint64(id[:], uint64(current))
	key, err = c.GetKey(tenant, id)
	return id, key, err
}

// GetKey implements encryption.Keyring.
func (c *Cache) GetKey(tenant uint64, keyID encryption.KeyID) (encryption.WrappingKey, error) {
	id := catalog.MasterKeyID(binary.BigEndian.Uint64(keyID[:]))
	contents := c.waitForKey(id)
	if key, found := contents.tenantKeys.Load(tenantKeyID{id, tenant}); found {
		return key.(encryption.WrappingKey), nil
	}
	key, err := contents.master.DeriveTenantKey(id, tenant)
	if err != nil {
		return encryption.WrappingKey{}, err
	}
	wrappingKey := encryption.NewWrappingKey(&key)
	contents.tenantKeys.Store(tenantKeyID{id, tenant}, wrappingKey)
	return wrappingKey, nil
}

// OpenSecret returns the secret of accessKey, which is sealed.
func (c *Cache) OpenSecret(accessKey *catalog.AccessKey) (string, error) {
	contents := c.waitForKey(accessKey.SealedSecret.MasterKey)
	if secret, found := contents.secrets.Load(accessKey.SealedSecret); found {
		return secret.(string), nil
	}
	secret, err := contents.master.OpenSecret(accessKey)
	if err == nil {
		contents.secrets.Store(accessKey.SealedSecret, secret)
	}
	return secret, err
}

// CheckCurrentKey returns an error, and starts a fetch, if the catalog names a key that c lacks. It does not block.
func (c *Cache) CheckCurrentKey() error {
	id := c.environment.Maps.Current().MasterKey
	if id == 0 || c.contents.Load().master.CoversKey(id) {
		return nil
	}
	c.startFetch(id)
	return NewMissingKeyError(id)
}

// WaitForCurrentKey is CheckCurrentKey after a wait of up to keyWaitTimeout.
func (c *Cache) WaitForCurrentKey() error {
	if id := c.environment.Maps.Current().MasterKey; id != 0 {
		c.waitForKey(id)
	}
	return c.CheckCurrentKey()
}

// waitForKey returns contents that cover id, or the latest ones after keyWaitTimeout.
func (c *Cache) waitForKey(id catalog.MasterKeyID) *cacheContents {
	if contents := c.contents.Load(); contents.master.CoversKey(id) {
		return contents
	}
	runtime := c.environment.Runtime
	for deadline := runtime.Now().Add(keyWaitTimeout); !c.contents.Load().master.CoversKey(id) && runtime.Now().Before(deadline); {
		c.startFetch(id).Wait(runtime, deadline)
	}
	return c.contents.Load()
}

func (c *Cache) startFetch(id catalog.MasterKeyID) *sched.Event {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.runningFetch == nil {
		finished := new(sched.Event)
		c.runningFetch = finished
		c.environment.Runtime.Go(func() {
			if !c.fetchKey(id) {
				c.environment.Runtime.Sleep(fetchInterval)
			}
			c.mutex.Lock()
			c.runningFetch = nil
			c.mutex.Unlock()
			finished.Set()
		})
	}
	return c.runningFetch
}

// fetchKey asks the leader and some nodes at once, and reports whether a reply has covered id.
func (c *Cache) fetchKey(id catalog.MasterKeyID) bool {
	runtime, m := c.environment.Runtime, c.environment.Maps.Current()
	replies, deadline := sched.NewQueue[*controlapi.EncodedMasterKey](runtime), runtime.Now().Add(fetchTimeout)
	pushReply := func(reply *controlapi.EncodedMasterKey, err error) {
		if err != nil {
			reply = new(controlapi.EncodedMasterKey)
		}
		replies.Push(reply)
	}
	runtime.Go(func() { pushReply(c.controller.FetchMasterKey()) })
	peers := selectPeers(runtime, m)
	for _, peer := range peers {
		controlapi.FetchMasterKeyMethod.Send(c.environment.Transport, peer, &rpc.Empty{}, deadline, pushReply)
	}
	for range 1 + len(peers) {
		reply, isReceived := replies.Pop(deadline)
		if !isReceived {
			break
		}
		if fetched, err := DecodeMasterKey(reply.PEM, m.ClusterID); err == nil && fetched.CoversKey(id) {
			c.contents.Store(&cacheContents{master: c.contents.Load().master.Merge(fetched)})
			return true
		}
	}
	return false
}

// selectPeers ignores the marks of down nodes, which only a leader clears.
func selectPeers(runtime sched.Runtime, m *catalog.Map) (selected []rpc.Peer) {
	var peers []rpc.Peer
	for node := range m.AllNodes() {
		if !node.IsRevoked {
			peers = append(peers, rpc.NodePeer(node.ID))
		}
	}
	offset := runtime.Uint64() >> 1
	for index := range min(len(peers), fetchPeerCount) {
		selected = append(selected, peers[(offset+uint64(index))%uint64(len(peers))])
	}
	return selected
}

// RegisterHandlers lets a node supply the key to gateways that reach no leader.
func (c *Cache) RegisterHandlers(mux *rpc.Mux) {
	controlapi.FetchMasterKeyMethod.Handle(mux, func(caller rpc.Peer, _ *rpc.Empty) (*controlapi.EncodedMasterKey, error) {
		return AnswerFetch(c.contents.Load().master, c.environment.Maps.Current(), caller)
	})
}

// AnswerFetch supplies key only if m names it. m then has every revocation that preceded the rotation.
func AnswerFetch(key MasterKey, m *catalog.Map, caller rpc.Peer) (*controlapi.EncodedMasterKey, error) {
	if m.IsRevoked(caller) {
		return nil, rpc.Errorf(rpc.CodeForbidden, "%v is revoked", caller)
	}
	if key.ID() > m.MasterKey {
		return nil, rpc.Errorf(rpc.CodeConflict, "revision=%d does not name master_key_id=%v yet", m.Revision, key.ID())
	}
	return &controlapi.EncodedMasterKey{PEM: key.Encode(m.ClusterID)}, nil
}
