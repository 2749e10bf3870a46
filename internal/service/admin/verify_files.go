package admin

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/pki"
)

const (
	verifyStateFormat   = 1
	partialReportSuffix = ".partial"
)

// verifyScope is what a resumed verification must share with the interrupted one.
type verifyScope struct {
	ClusterID  string           `json:"cluster_id"`
	Bucket     string           `json:"bucket"`
	BucketID   catalog.BucketID `json:"bucket_id"`
	Prefix     string           `json:"prefix"`
	ReportName string           `json:"report_name"`
}

// verifyState is the content of the state file.
type verifyState struct {
	Format int         `json:"verify_state_format"`
	Scope  verifyScope `json:"scope"`
	// Of the first StartedCount selected partitions, all are finished but those in Cursors, which holds the next key of each.
	StartedCount  int                         `json:"started_partitions"`
	Cursors       map[ring.PartitionID][]byte `json:"cursors"`
	Result        Verification                `json:"result"`
	SilentDevices map[ring.DeviceID]bool      `json:"silent_devices"`
	// Requests holds what the controllers must still learn of each partition with an incomplete object.
	Requests map[ring.PartitionID]controlapi.SurveyReportKind `json:"survey_requests"`
	// ReportSize is the length of the synced rows of the keys that the cursors have passed.
	ReportSize int64 `json:"report_bytes"`
}

func makeVerifyState(scope verifyScope) verifyState {
	return verifyState{
		Format: verifyStateFormat, Scope: scope, Cursors: map[ring.PartitionID][]byte{}, SilentDevices: map[ring.DeviceID]bool{},
		Requests: map[ring.PartitionID]controlapi.SurveyReportKind{},
		Result:   Verification{PartitionErrors: []string{}, Impaired: []ImpairedObject{}},
	}
}

// verifyFiles holds the optional files of a verification. The report is synced before the state that counts its
// bytes, and a resumption truncates it to that count, so each version has one row whenever the process dies.
type verifyFiles struct {
	statePath, reportPath string
	// report is nil without a reportPath. It has the partialReportSuffix until every partition is verified.
	report *os.File
	rows   *bufio.Writer
	// rowErr is the first failure of appendRow.
	rowErr error
}

// openVerifyFiles replaces state with the saved one, if there is one.
func openVerifyFiles(options VerifyOptions, state *verifyState) (*verifyFiles, error) {
	f := &verifyFiles{statePath: options.StatePath, reportPath: options.ReportPath}
	if f.reportPath == "" {
		return f, f.loadState(state)
	}
	f.statePath, state.Scope.ReportName = cmp.Or(f.statePath, f.reportPath+".state"), filepath.Base(f.reportPath)
	if err := f.openReport(state); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *verifyFiles) openReport(state *verifyState) (err error) {
	partialPath := f.reportPath + partialReportSuffix
	if statePath := filepath.Clean(f.statePath); statePath == filepath.Clean(f.reportPath) || statePath == filepath.Clean(partialPath) {
		return fmt.Errorf("state=%q is a file of the report, expected another path", f.statePath)
	}
	if err := f.checkReportIsAbsent(); err != nil {
		return err
	}
	if f.report, err = os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	if err := syscall.Flock(int(f.report.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another verification is writing report=%q: %w", partialPath, err)
	}
	if err := f.loadState(state); err != nil {
		return err
	}
	size, err := f.report.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if size < state.ReportSize {
		return fmt.Errorf("report=%q has size=%d, expected at least %d; delete state=%q to start again", partialPath,
			size, state.ReportSize, f.statePath)
	}
	f.rows = bufio.NewWriter(f.report)
	return f.report.Truncate(state.ReportSize)
}

func (f *verifyFiles) loadState(state *verifyState) error {
	if f.statePath == "" {
		return nil
	}
	content, err := os.ReadFile(f.statePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved verifyState
	err = json.Unmarshal(content, &saved)
	if err != nil || saved.Format != verifyStateFormat || saved.StartedCount < 0 || saved.Cursors == nil || saved.Requests == nil ||
		saved.SilentDevices == nil {
		return errors.Join(fmt.Errorf("state=%q is not a state file of verify with format=%d", f.statePath, verifyStateFormat), err)
	}
	if saved.Scope != state.Scope {
		return fmt.Errorf("state=%q belongs to another verification (%v), expected %v; delete it to start again",
			f.statePath, saved.Scope, state.Scope)
	}
	// The unreadable partitions have cursors, so this run tries them again.
	saved.Result.UnreadablePartitionCount, saved.Result.PartitionErrors = 0, []string{}
	saved.Result.StatePath, saved.Result.ReportPath = "", ""
	*state = saved
	return nil
}

func (s verifyScope) String() string {
	return fmt.Sprintf("cluster_id=%q bucket=%q bucket_id=%d prefix=%q report=%q", s.ClusterID, s.Bucket, s.BucketID, s.Prefix, s.ReportName)
}

// appendRow leaves its error to the next save.
func (f *verifyFiles) appendRow(row fixityRow) {
	f.rowErr = cmp.Or(f.rowErr, WritePrintableJSON(f.rows, row, ""))
}

func (f *verifyFiles) save(state *verifyState) (err error) {
	if f.report != nil {
		// After a failed write or sync the report may lack rows, so no later state may count them.
		f.rowErr = cmp.Or(f.rowErr, f.rows.Flush(), f.report.Sync())
		if f.rowErr != nil {
			return fmt.Errorf("write the report: %w", f.rowErr)
		}
		if state.ReportSize, err = f.report.Seek(0, io.SeekEnd); err != nil {
			return err
		}
	}
	if f.statePath == "" {
		return nil
	}
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(f.statePath, content)
}

// finish publishes the report and deletes the state, unless a partition is unreadable. It follows a save.
func (f *verifyFiles) finish(state *verifyState) error {
	if len(state.Cursors) > 0 {
		state.Result.StatePath = f.statePath
		if f.report != nil {
			state.Result.ReportPath = f.report.Name()
		}
		return f.save(state)
	}
	if f.report != nil {
		if err := f.publishReport(); err != nil {
			return err
		}
		state.Result.ReportPath = f.reportPath
	}
	if f.statePath == "" {
		return nil
	}
	return os.Remove(f.statePath)
}

func (f *verifyFiles) checkReportIsAbsent() error {
	if _, err := os.Lstat(f.reportPath); err == nil {
		return fmt.Errorf("report=%q exists, and is never overwritten", f.reportPath)
	}
	return nil
}

// publishReport checks reportPath again, because a file may have been moved there since openReport.
func (f *verifyFiles) publishReport() error {
	if err := f.checkReportIsAbsent(); err != nil {
		return err
	}
	return os.Rename(f.report.Name(), f.reportPath)
}

func (f *verifyFiles) explainResumption(cause error) error {
	if _, err := os.Stat(f.statePath); err != nil {
		return cause
	}
	return fmt.Errorf("%w; run the same command again to resume from state=%q", cause, f.statePath)
}

func (f *verifyFiles) close() {
	if f.report != nil {
		_ = f.report.Close() // save has synced every row that the state counts.
	}
}
