package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/transport/rpc"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL. It exceeds the 9 s for which a node without a quorum drains its listing shards.
	stopTimeout = 12 * time.Second
	logTailSize = 2048
	// panicExitCode is the exit code of the Go runtime after a panic or a fatal signal.
	panicExitCode = 2
)

// ProcessDescription is one entry of "processes" in cluster.json.
type ProcessDescription struct {
	Name           string   `json:"name"`
	Role           string   `json:"role"`
	DataDirectory  string   `json:"data_dir,omitempty"`
	Endpoint       string   `json:"endpoint,omitempty"`
	MetricsAddress string   `json:"metrics_address"`
	LogPath        string   `json:"log"`
	Command        []string `json:"command"`
}

// Process is a controller, node or daemon across its restarts. Its methods are safe for concurrent use.
type Process struct {
	ProcessDescription
	cluster  *Cluster
	peer     rpc.Peer
	file     config.File
	lockPath string

	mutex sync.Mutex
	// child is the latest operating-system process. exited is closed once it has been reaped.
	child  *os.Process
	exited chan struct{}
	// isExitExpected means that Stop or Kill has signaled child.
	isExitExpected bool
	// isStopping means that Stop has signaled child without PermitExit, and hasPanicked that it then exited with panicExitCode.
	isStopping, hasPanicked bool
	// earlierCrash is the first crash of a previous child, with Options.RetainsCrashes.
	earlierCrash error
}

// listChildEnvironment omits the variables that would override a generated key with one value for all
// processes, except those for which that is meaningful.
func listChildEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		key, isOverride := strings.CutPrefix(variable, "RINGSTORE_")
		return isOverride && !slices.ContainsFunc([]string{"LOG_", "MAX_THREADS=", "TRUSTED_PROXIES=", "VAULT_"}, func(prefix string) bool {
			return strings.HasPrefix(key, prefix)
		})
	})
}

// Start runs Command, with its output appended to LogPath. It does not wait for readiness.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunningLocked() {
		return fmt.Errorf("start %s: it is running with pid=%d", p.Name, p.child.Pid)
	}
	if p.cluster.options.RetainsCrashes {
		p.earlierCrash = p.checkCrashLocked()
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, MakeChildAttributes()
	command.Env = append(listChildEnvironment(), p.cluster.options.Environment...)
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.child, p.exited, p.isExitExpected = command.Process, make(chan struct{}), false
	p.isStopping, p.hasPanicked = false, false
	go p.reapChild(command)
	return nil
}

func (p *Process) reapChild(command *exec.Cmd) {
	// ProcessState describes the failure.
	_ = command.Wait()
	p.mutex.Lock()
	p.hasPanicked = p.cluster.options.RetainsCrashes && p.isStopping && command.ProcessState.ExitCode() == panicExitCode
	close(p.exited)
	isExpected := p.isExitExpected
	p.mutex.Unlock()
	if report := p.cluster.options.ReportExit; report != nil && !isExpected {
		report(p, command.ProcessState)
	}
}

func (p *Process) isRunningLocked() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.child != nil
	}
}

// IsRunning reports whether the process exists, paused or not.
func (p *Process) IsRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRunningLocked()
}

// PID returns the ID of the latest operating-system process, or 0 before the first Start.
func (p *Process) PID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil {
		return 0
	}
	return p.child.Pid
}

// CheckCrash returns an error with the end of the log if the process has exited without Stop or Kill.
func (p *Process) CheckCrash() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkCrashLocked()
}

func (p *Process) checkCrashLocked() error {
	if p.earlierCrash != nil || p.child == nil || (p.isExitExpected && !p.hasPanicked) || p.isRunningLocked() {
		return p.earlierCrash
	}
	return fmt.Errorf("%s has exited; the end of %s:\n%s", p.Name, p.LogPath, p.ReadLogTail())
}

// ReadLogTail returns the last lines of the log, or the reason why it is unreadable.
func (p *Process) ReadLogTail() string {
	log, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	// The seek fails, and the offset stays 0, if the log is shorter.
	_, _ = log.Seek(-logTailSize, io.SeekEnd)
	tail, err := io.ReadAll(io.LimitReader(log, logTailSize))
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *Process) sendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRunningLocked() {
		return fmt.Errorf("send signal=%q to %s: %w", signal, p.Name, os.ErrProcessDone)
	}
	p.isStopping = p.isStopping || (signal == syscall.SIGTERM && !p.isExitExpected)
	p.isExitExpected = p.isExitExpected || signal == syscall.SIGTERM || signal == syscall.SIGKILL
	return p.child.Signal(signal)
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the process is not running.
func (p *Process) Kill() error { return p.terminate(syscall.SIGKILL) }

// Stop sends SIGTERM, then SIGKILL after a timeout, and waits for the exit. It also ends a paused process.
func (p *Process) Stop() error { return p.terminate(syscall.SIGTERM) }

func (p *Process) terminate(signal syscall.Signal) error {
	p.mutex.Lock()
	child, exited := p.child, p.exited
	p.mutex.Unlock()
	if child == nil {
		return nil
	}
	if err := p.sendSignal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	// These signals fail only if the process has exited.
	_ = child.Signal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { _ = child.Kill() })
	defer timer.Stop()
	<-exited
	return nil
}

// Restart kills the process if it is running, and starts it.
func (p *Process) Restart() error {
	if err := p.Kill(); err != nil {
		return err
	}
	return p.Start()
}
