package controlapi

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file transfer.go -io=false -tests=false

const (
	// ChunkSize is the largest part of a snapshot or backup in one message. One chunk for each process
	// of a large cluster must fit in the TCP memory of the leader's kernel.
	ChunkSize    = 128 << 10
	chunkTimeout = 20 * time.Second
)

// UploadRequest carries one chunk of a backup from an administrator, or of a snapshot from a node.
type UploadRequest struct {
	Offset int
	Data   []byte
	IsLast bool
}

// IsBulk implements rpc.BulkCarrier.
func (*UploadRequest) IsBulk() bool { return true }

// RestoreRequest commits the backup that the caller has uploaded.
type RestoreRequest struct {
	ID RequestID
	// IsForced proceeds although some nodes have not reported their catalog revision.
	IsForced bool
	// AuthorityProof is set by Client, and needed only by controllers without a catalog.
	AuthorityProof []byte `msg:",omitempty"`
}

func (c *Client) download(method *rpc.Method[*SnapshotRequest, *SnapshotReply]) ([]byte, error) {
	// A growing slice would allocate five times the size of a large catalog.
	var chunks [][]byte
	for request := new(SnapshotRequest); ; {
		reply, err := callLeader(c.WithTimeout(chunkTimeout), method, request, chunkTimeout)
		if err != nil {
			return nil, fmt.Errorf("%s at offset=%d: %w", method.Name, request.Offset, err)
		}
		chunks = append(chunks, reply.Data)
		if reply.IsLast {
			return slices.Concat(chunks...), nil
		}
		request = &SnapshotRequest{Revision: reply.Revision, Offset: request.Offset + len(reply.Data)}
	}
}

func (c *Client) upload(data []byte) error {
	for request := new(UploadRequest); !request.IsLast; {
		offset := request.Offset + len(request.Data)
		end := min(offset+ChunkSize, len(data))
		request = &UploadRequest{offset, data[offset:end], end == len(data)}
		if _, err := callLeader(c, UploadMethod, request, chunkTimeout); err != nil {
			return err
		}
	}
	return nil
}

// Backup returns the controllers' state, with every change committed before the call. It contains
// the secret keys of all tenants.
func (c *Client) Backup() ([]byte, error) { return c.download(FetchBackupMethod) }

// Restore initializes empty controllers from a backup and the newest catalog that any node holds, with
// removals paused. It gives rpc.CodeConflict if the cluster is initialized or, unless isForced, if a
// node holds, or may hold, a change that the restore would lose.
func (c *Client) Restore(backup []byte, isForced bool) (*ChangeReply, error) {
	request := &RestoreRequest{ID: c.makeRequestID(), IsForced: isForced, AuthorityProof: c.authorityProof}
	for deadline := c.runtime.Now().Add(c.timeout); ; {
		if err := c.upload(backup); err != nil {
			return nil, fmt.Errorf("upload the backup: %w", err)
		}
		// A leader that was elected after the upload answers rpc.CodeNotFound.
		reply, err := callLeader(c, RestoreMethod, request, c.timeout)
		if rpc.GetCode(err) != rpc.CodeNotFound || c.runtime.Now().After(deadline) {
			return reply, err
		}
	}
}
