package devcluster

import (
	"fmt"
	"os"

	"ringstore/internal/base/hostmemory"
)

// CopyDataDirectory copies the data directory to destination, which must hold no files. The copy is
// consistent if the process is stopped or paused.
func (p *Process) CopyDataDirectory(destination string) error {
	return os.CopyFS(destination, os.DirFS(p.DataDirectory))
}

// EmptyDataDirectory simulates a new disk. The process must not be running.
func (p *Process) EmptyDataDirectory() error {
	if p.DataDirectory == "" || p.IsRunning() {
		return fmt.Errorf("empty data_directory=%q: %s is running or has none", p.DataDirectory, p.Name)
	}
	if err := os.RemoveAll(p.DataDirectory); err != nil {
		return err
	}
	return os.Mkdir(p.DataDirectory, 0o700)
}

// ReplaceDataDirectory simulates an old disk with a copy of source. The process must not be running.
func (p *Process) ReplaceDataDirectory(source string) error {
	if _, err := os.ReadDir(source); err != nil {
		return err
	}
	if err := p.EmptyDataDirectory(); err != nil {
		return err
	}
	return os.CopyFS(p.DataDirectory, os.DirFS(source))
}

// EraseHostMemory removes what the stopped process has kept on a tmpfs. After Kill, that completes a power loss.
func (p *Process) EraseHostMemory() error {
	return hostmemory.RemoveRecords("", p.GetCredentialsPath())
}
