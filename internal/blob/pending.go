package blob

import (
	"io"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/rpc"
)

// UploadBytes stores data as blob id of the object key owner. It does not retain data.
func (c *Client) UploadBytes(owner catalog.Key, id ID, origin Origin, data []byte) (*Upload, error) {
	panic("pending")
}

// UploadStream stores the size bytes of reader, which must end there, and returns reader's errors wrapped.
func (c *Client) UploadStream(owner catalog.Key, id ID, origin Origin, reader io.Reader, size uint64) (*Upload, error) {
	panic("pending")
}

// ReadRange writes length bytes from offset to writer. copies are those that arrived with the probes.
func (c *Client) ReadRange(writer io.Writer, owner catalog.Key, ref Ref, offset, length uint64, copies []Copy) error {
	panic("pending")
}

// ReadAll returns a whole blob.
func (c *Client) ReadAll(owner catalog.Key, ref Ref, copies []Copy) ([]byte, error) { panic("pending") }

// EnsureWriteRule returns fresh receipts for refs.
func (c *Client) EnsureWriteRule(owner catalog.Key, refs []Ref, deadline time.Time) ([]Receipts, error) {
	panic("pending")
}

// FetchInline returns a verified copy of an inline blob.
func (c *Client) FetchInline(owner catalog.Key, id ID, deadline time.Time) (*Copy, error) {
	panic("pending")
}

// Server serves the blobs of the local devices.
type Server struct{}

// NewServer returns a Server.
func NewServer(environment catalog.Environment, devices []*Device) *Server { panic("pending") }

// Register adds the handlers to mux.
func (s *Server) Register(mux *rpc.Mux) { panic("pending") }
