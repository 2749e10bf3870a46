package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// An update that no client has issued, such as a removal or a restore, takes two proposals.
//
// Invariants:
//   - Its command is evaluated only after a record with StageIntent is chosen.
//   - No read returns such a record. The coordinator first replaces it, under the lock of its key.
//
// So a read that begins after the evaluation either returns the update, or chooses a record above its proposal.

func (r *Record) isIntent() bool { return r != nil && r.Stage == StageIntent }

func (u *queuedUpdate) isInternal() bool { return u.Access == catalog.Access{} }

// proposeIntent replaces current, the chosen record of key, with an intent if an internal one of updates would change it.
func (c *coordinator) proposeIntent(key catalog.Key, current *view, updates []*queuedUpdate) error {
	if !slices.ContainsFunc(updates, (*queuedUpdate).isInternal) {
		return nil
	}
	trial := c.newDraft(*current)
	trial.hasIntent = true
	for _, update := range updates {
		// The evaluation after the intent reports the error.
		_ = c.evaluateUpdate(trial, &queuedUpdate{updateRequest: update.updateRequest, caller: update.caller})
	}
	if trial.record.Stage != StageExecution {
		return nil
	}
	p, err := c.makeReproposal(key, *current)
	if err != nil {
		return err
	}
	p.Record.Stage, current.record = StageIntent, p.Record
	return c.proposeAll([]proposal{p}, true, true)
}

// addInternalChange precedes the change of an internal update that was evaluated under m.
func (d *draft) addInternalChange(m *catalog.Map) error {
	if !d.hasIntent {
		return rpc.Errorf(rpc.CodeOverloaded, "the update became applicable at revision=%d, and has no intent yet", m.Revision)
	}
	d.record.Stage = StageExecution
	// Voters that know a later change of the bucket refuse the proposal, as they do that of a client.
	if access := (catalog.Access{Revision: m.Revision}); !slices.Contains(d.accesses, access) {
		d.accesses = append(d.accesses, access)
	}
	return nil
}

// checkExecutionAge refuses the first proposal of an internal update more than writeTimeout after its evaluation.
func (s *Server) checkExecutionAge(request *acceptRequest, p proposal) error {
	if p.Record.Stage != StageExecution || len(request.Accesses) == 0 {
		return nil
	}
	if age := s.environment.GetStampTime() - p.Record.WrittenAt; age > writeTimeout.Milliseconds() {
		return rpc.Errorf(rpc.CodeConflict, "proposal for key=%v has age_ms=%d, above timeout=%v", p.Key, age, writeTimeout)
	}
	return nil
}
