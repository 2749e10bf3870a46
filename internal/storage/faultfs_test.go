package storage

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// directoryChange is applied atomically. A nil inode removes the name.
type directoryChange map[string]*inode

func (c directoryChange) applyTo(entries map[string]*inode) {
	maps.Copy(entries, c)
	maps.DeleteFunc(entries, func(_ string, child *inode) bool { return child == nil })
}

// inode holds the cached and the durable state of a file, or of a directory if entries is not nil.
type inode struct {
	data, durableData []byte
	dirtySectors      []int
	preallocatedBytes int
	// holes lists the sectors that PunchHole has freed, and durableHoles those that stay free after a power loss.
	holes, durableHoles map[int]bool
	// truncatedSize is the lowest size that a truncation has set since the last sync, plus one, or 0.
	truncatedSize           int
	entries, durableEntries map[string]*inode
	unsyncedChanges         []directoryChange
}

func newDirectoryInode() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func extendBytes(data []byte, length int) []byte {
	return append(data, make([]byte, max(length-len(data), 0))...)
}

// persist makes the selected dirty sectors or directory changes durable. A removal or rename
// persists only if all earlier changes of its directory do.
func (n *inode) persist(isSelected func(index int) bool) {
	if n.truncatedSize > 0 && isSelected(0) {
		n.durableData = n.durableData[:min(n.truncatedSize-1, len(n.durableData))]
	}
	n.truncatedSize = 0
	for _, sector := range n.dirtySectors {
		if start, end := sector*sectorBytes, min((sector+1)*sectorBytes, len(n.data)); start < end && isSelected(sector) {
			n.durableData = extendBytes(n.durableData, end)
			copy(n.durableData[start:], n.data[start:end])
			if n.holes[sector] {
				n.durableHoles[sector] = true
			}
		}
	}
	hasLostChange := false
	for i, change := range n.unsyncedChanges {
		if !isSelected(i) || hasLostChange && slices.Contains(slices.Collect(maps.Values(change)), nil) {
			hasLostChange = true
		} else {
			change.applyTo(n.durableEntries)
		}
	}
	n.dirtySectors, n.unsyncedChanges = nil, nil
}

func selectAll(int) bool  { return true }
func selectNone(int) bool { return false }

func (n *inode) losePower(isSelected func(index int) bool) {
	n.persist(isSelected)
	n.data, n.entries = bytes.Clone(n.durableData), maps.Clone(n.durableEntries)
	n.holes = maps.Clone(n.durableHoles)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].losePower(isSelected)
	}
}

func (n *inode) clone(clones map[*inode]*inode) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = child.clone(clones)
		}
		return entries
	}
	clones[n] = &inode{
		data: bytes.Clone(n.data), durableData: bytes.Clone(n.durableData), dirtySectors: slices.Clone(n.dirtySectors),
		preallocatedBytes: n.preallocatedBytes, truncatedSize: n.truncatedSize, holes: maps.Clone(n.holes), durableHoles: maps.Clone(n.durableHoles),
		entries: cloneEntries(n.entries), durableEntries: cloneEntries(n.durableEntries),
	}
	for _, change := range n.unsyncedChanges {
		clones[n].unsyncedChanges = append(clones[n].unsyncedChanges, cloneEntries(change))
	}
	return clones[n]
}

func (n *inode) visitFiles(name string, visit func(name string, file *inode)) {
	if n.entries == nil {
		visit(name, n)
	}
	for childName, child := range n.entries {
		child.visitFiles(name+"/"+childName, visit)
	}
}

// faultFS is a filesystem in memory that loses unsynced state, fills up and injects errors.
type faultFS struct {
	vfs.FS
	mutex         sync.Mutex
	root          *inode
	capacityBytes int
	// hasHiddenQuota makes GetDiskUsage ignore capacityBytes.
	hasHiddenQuota bool
	// intercept runs under mutex before each call that changes state, and may fail it.
	intercept func(call, name string) error
	// unreadablePrefix selects the files whose reads return EIO, unless it is empty.
	unreadablePrefix string
	prefetched       []byteRange
}

func newFaultFS() *faultFS {
	return &faultFS{FS: vfs.NewMem(), root: newDirectoryInode(), capacityBytes: 1 << 40}
}

// clone returns the state that a killed process leaves. f must be locked or unused.
func (f *faultFS) clone() *faultFS {
	return &faultFS{FS: f.FS, root: f.root.clone(map[*inode]*inode{}), capacityBytes: f.capacityBytes}
}

func (f *faultFS) cloneAfterPowerLoss(isSelected func(index int) bool) *faultFS {
	image := f.clone()
	image.root.losePower(isSelected)
	return image
}

func (f *faultFS) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

func (f *faultFS) runChange(call, name string, change func() error) (err error) {
	f.runLocked(func() {
		if f.intercept != nil {
			err = f.intercept(call, name)
		}
		if err == nil {
			err = change()
		}
	})
	return err
}

func (f *faultFS) findInode(name string) *inode {
	node := f.root
	for element := range strings.SplitSeq(name, "/") {
		if element != "" && node != nil {
			node = node.entries[element]
		}
	}
	return node
}

func (f *faultFS) changeParent(name string, change directoryChange) error {
	parent := f.findInode(path.Dir(name))
	if parent == nil {
		return fs.ErrNotExist
	}
	change.applyTo(parent.entries)
	parent.unsyncedChanges = append(parent.unsyncedChanges, change)
	return nil
}

func (f *faultFS) countUsedBytes() (usedBytes int) {
	f.root.visitFiles("", func(_ string, file *inode) { usedBytes += file.countAllocatedBytes() })
	return usedBytes
}

func (f *faultFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	node := &inode{}
	if err := f.runChange("create", name, func() error { return f.changeParent(name, directoryChange{path.Base(name): node}) }); err != nil {
		return nil, err
	}
	return &faultFile{fs: f, name: name, node: node}, nil
}

func (f *faultFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file := &faultFile{fs: f, name: name}
	f.runLocked(func() { file.node = f.findInode(name) })
	if file.node == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return file, nil
}

func (f *faultFS) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

func (f *faultFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if file, err := f.Open(name); err == nil {
		return file, nil
	}
	return f.Create(name, category)
}

func (f *faultFS) Remove(name string) error {
	return f.runChange("remove", name, func() error {
		switch node := f.findInode(name); {
		case node == nil:
			return fs.ErrNotExist
		case len(node.entries) > 0:
			return syscall.ENOTEMPTY
		}
		return f.changeParent(name, directoryChange{path.Base(name): nil})
	})
}

func (f *faultFS) RemoveAll(name string) error {
	return f.runChange("remove", name, func() error { return ignoreMissing(f.changeParent(name, directoryChange{path.Base(name): nil})) })
}

func (f *faultFS) Rename(oldName, newName string) error {
	return f.runChange("rename", newName, func() error {
		return f.changeParent(newName, directoryChange{path.Base(oldName): nil, path.Base(newName): f.findInode(oldName)})
	})
}

func (f *faultFS) MkdirAll(name string, _ fs.FileMode) error {
	return f.runChange("mkdir", name, func() error {
		if f.findInode(name) != nil {
			return nil
		}
		return f.changeParent(name, directoryChange{path.Base(name): newDirectoryInode()})
	})
}

func (f *faultFS) Lock(name string) (io.Closer, error) { return f.OpenReadWrite(name, "") }

func (f *faultFS) List(name string) (names []string, err error) {
	err = fs.ErrNotExist
	f.runLocked(func() {
		if node := f.findInode(name); node != nil {
			names, err = slices.Sorted(maps.Keys(node.entries)), nil
		}
	})
	return names, err
}

func (f *faultFS) Stat(name string) (vfs.FileInfo, error) {
	file, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return file.Stat()
}

func (f *faultFS) GetDiskUsage(string) (usage vfs.DiskUsage, _ error) {
	f.runLocked(func() {
		usage.TotalBytes, usage.UsedBytes = uint64(f.capacityBytes), uint64(f.countUsedBytes())
		if f.hasHiddenQuota {
			usage.TotalBytes = 1 << 40
		}
		usage.AvailBytes = usage.TotalBytes - min(usage.UsedBytes, usage.TotalBytes)
	})
	return usage, nil
}

type faultFile struct {
	fs     *faultFS
	name   string
	node   *inode
	offset int64
}

func (f *faultFile) ReadAt(data []byte, offset int64) (readBytes int, err error) {
	err = syscall.EIO
	f.fs.runLocked(func() {
		if f.fs.unreadablePrefix == "" || !strings.HasPrefix(f.name, f.fs.unreadablePrefix) {
			readBytes, err = bytes.NewReader(f.node.data).ReadAt(data, offset)
		}
	})
	return readBytes, err
}

// WriteAt writes the first half of data if it fails and that half fits.
func (f *faultFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	write := func() error {
		end := int(offset) + len(data)
		if !f.canGrowTo(end) {
			return syscall.ENOSPC
		}
		f.node.data = extendBytes(f.node.data, end)
		writtenBytes = copy(f.node.data[offset:], data)
		for sector := int(offset) / sectorBytes; sector*sectorBytes < end; sector++ {
			f.node.dirtySectors = append(f.node.dirtySectors, sector)
			delete(f.node.holes, sector)
		}
		return nil
	}
	if err = f.fs.runChange("write", f.name, write); err != nil {
		data = data[:len(data)/2]
		f.fs.runLocked(func() { _ = write() })
	}
	return writtenBytes, err
}

func (f *faultFile) advanceOffset(byteCount int, err error) (int, error) {
	f.offset += int64(byteCount)
	return byteCount, err
}

// Sync marks the dirty sectors clean even if it fails, as Linux does.
func (f *faultFile) Sync() error {
	err := f.fs.runChange("sync", f.name, func() error { f.node.persist(selectAll); return nil })
	if err != nil {
		f.fs.runLocked(func() { f.node.dirtySectors = nil })
	}
	return err
}

func (f *faultFile) canGrowTo(end int) bool {
	growth := end - max(len(f.node.data), f.node.preallocatedBytes)
	return growth <= 0 || f.fs.countUsedBytes()+growth <= f.fs.capacityBytes
}

func (f *faultFile) Preallocate(offset, length int64) error {
	return f.fs.runChange("preallocate", f.name, func() error {
		if !f.canGrowTo(int(offset + length)) {
			return syscall.ENOSPC
		}
		f.node.preallocatedBytes = int(offset + length)
		return nil
	})
}

// Truncate may or may not persist without a sync, unless it extends the file over allocated blocks.
func (f *faultFile) Truncate(size int64) error {
	return f.fs.runChange("truncate", f.name, func() error {
		n := f.node
		if int(size) <= n.preallocatedBytes {
			n.durableData = extendBytes(n.durableData, int(size))
		}
		if n.truncatedSize == 0 || int(size) < n.truncatedSize {
			n.truncatedSize = int(size) + 1
		}
		n.data, n.preallocatedBytes = extendBytes(n.data, int(size))[:size], 0
		maps.DeleteFunc(n.holes, func(sector int, _ bool) bool { return sector*sectorBytes >= int(size) })
		return nil
	})
}

func (n *inode) countAllocatedBytes() int {
	return max(len(n.data), n.preallocatedBytes) - len(n.holes)*sectorBytes
}

// PunchHole persists sector by sector, like a write.
func (f *faultFile) PunchHole(offset, length int64) error {
	return f.fs.runChange("punch", f.name, func() error {
		n := f.node
		if n.holes == nil {
			n.holes, n.durableHoles = map[int]bool{}, map[int]bool{}
		}
		for start := int(offset); start+sectorBytes <= min(int(offset+length), len(n.data)); start += sectorBytes {
			clear(n.data[start:][:sectorBytes])
			n.holes[start/sectorBytes], n.dirtySectors = true, append(n.dirtySectors, start/sectorBytes)
		}
		return nil
	})
}

func (f *faultFile) FindHole(offset int64) (int64, error) {
	f.fs.runLocked(func() {
		for int(offset) < len(f.node.data) && !f.node.holes[int(offset)/sectorBytes] {
			offset += sectorBytes
		}
	})
	return offset, nil
}

func (f *faultFile) PrefetchRange(offset, length int64) error {
	f.fs.runLocked(func() { f.fs.prefetched = append(f.fs.prefetched, byteRange{start: offset, end: offset + length}) })
	return nil
}

type faultFileInfo struct {
	vfs.FileInfo
	allocatedBytes int
}

func (i faultFileInfo) Sys() any { return &syscall.Stat_t{Blocks: int64(i.allocatedBytes / 512)} }

func (f *faultFile) Stat() (_ vfs.FileInfo, err error) {
	var info faultFileInfo
	f.fs.runLocked(func() {
		info.allocatedBytes = f.node.countAllocatedBytes()
		info.FileInfo, err = vfs.NewMemFile(f.node.data).Stat()
	})
	return info, err
}

func (f *faultFile) Read(data []byte) (int, error) { return f.advanceOffset(f.ReadAt(data, f.offset)) }
func (f *faultFile) Write(data []byte) (int, error) {
	return f.advanceOffset(f.WriteAt(data, f.offset))
}
func (f *faultFile) SyncData() error           { return f.Sync() }
func (*faultFile) SyncTo(int64) (bool, error)  { return false, nil }
func (*faultFile) Prefetch(int64, int64) error { return nil }
func (*faultFile) Fd() uintptr                 { return vfs.InvalidFd }
func (*faultFile) Close() error                { return nil }
