package controlapi

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// directorySuffix, after the path of a process's credentials, names the file of its Directory.
const directorySuffix = ".controllers"

// Directory holds the newest catalog.ControllerSet that a process has seen. It starts from the configured addresses, and keeps
// each later set in a file beside the credentials. It is safe for concurrent use.
//
// An edit of the configured addresses overrides that file, but keeps its version. So no copy of the set that the
// administrator has corrected, such as that in a node's catalog, can undo the edit.
type Directory struct {
	current atomic.Pointer[directoryEntry]

	// path is empty if nothing is stored.
	path       string
	clusterID  string
	configured []string
	// saveMutex guards saved and hasSaveFailed.
	saveMutex     sync.Mutex
	saved         *directoryEntry
	hasSaveFailed bool
}

type directoryEntry struct {
	set      catalog.ControllerSet
	isEdited bool
}

type directoryFile struct {
	ClusterID string `json:"cluster_id"`
	// Configured is the list of the configuration file that Controllers has superseded. A join that keeps an existing configuration leaves it nil.
	Configured  []string              `json:"configured"`
	Controllers catalog.ControllerSet `json:"controllers"`
}

// NewDirectory returns a Directory without a file.
func NewDirectory(addresses []string) *Directory {
	d := &Directory{configured: addresses, saved: &directoryEntry{set: catalog.ControllerSet{Addresses: addresses}}}
	d.current.Store(d.saved)
	return d
}

// OpenDirectory returns the Directory of the process that has loaded credentials. It logs and ignores a file that it cannot read.
func OpenDirectory(credentials *pki.Credentials, addresses []string) *Directory {
	d := NewDirectory(addresses)
	if credentials.Path() == "" {
		return d
	}
	d.path, d.clusterID = credentials.Path()+directorySuffix, credentials.ClusterID()
	var file directoryFile
	encoded, err := os.ReadFile(d.path)
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		slog.Warn("using the configured addresses of the controllers", "path", d.path, "error", err)
	case file.ClusterID != d.clusterID || len(file.Controllers.ListIDs()) == 0:
	case file.Configured == nil:
		d.current.Store(&directoryEntry{set: file.Controllers})
		d.Save()
	case slices.Equal(file.Configured, addresses):
		d.saved = &directoryEntry{set: file.Controllers}
		d.current.Store(d.saved)
	default:
		d.saved = &directoryEntry{set: catalog.ControllerSet{Version: file.Controllers.Version, Addresses: addresses}, isEdited: true}
		d.current.Store(d.saved)
	}
	return d
}

// WriteDirectory stores set for the process whose credentials are at credentialsPath. configured is the list in its configuration file,
// or nil if that is unknown.
func WriteDirectory(credentialsPath, clusterID string, set catalog.ControllerSet, configured []string) error {
	if set.Version == 0 {
		return nil
	}
	return directoryFile{clusterID, configured, set}.write(credentialsPath + directorySuffix)
}

func (f directoryFile) write(path string) error {
	encoded, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(path, append(encoded, '\n'))
}

// Current returns the newest set.
func (d *Directory) Current() catalog.ControllerSet { return d.current.Load().set }

// ResolveAddress returns the address of peer if it is one of the controllers.
func (d *Directory) ResolveAddress(peer rpc.Peer) (string, bool) {
	return ResolveController(d.Current().Addresses, peer)
}

// Adopt takes the set of a catalog if it is newer. It does not block.
func (d *Directory) Adopt(set catalog.ControllerSet) { d.replace(set, false) }

// AdoptFromController is Adopt for the set that a running controller uses, which also supersedes an edit.
func (d *Directory) AdoptFromController(set catalog.ControllerSet) { d.replace(set, true) }

func (d *Directory) replace(set catalog.ControllerSet, supersedesEdit bool) {
	for {
		held := d.current.Load()
		isNewer := set.Version > held.set.Version || supersedesEdit && held.isEdited && set.Version == held.set.Version
		if !isNewer || len(set.ListIDs()) == 0 || d.current.CompareAndSwap(held, &directoryEntry{set: set}) {
			return
		}
	}
}

// Save makes the adopted set durable. It logs a failure, and the next call repeats the write.
func (d *Directory) Save() {
	if d.path == "" {
		return
	}
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	held := d.current.Load()
	if held == d.saved {
		return
	}
	err := directoryFile{d.clusterID, d.configured, held.set}.write(d.path)
	if err == nil {
		d.saved = held
	} else if !d.hasSaveFailed {
		slog.Warn("could not store the addresses of the controllers", "addresses", held.set.Addresses, "error", err)
	}
	d.hasSaveFailed = err != nil
}
