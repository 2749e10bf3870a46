package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// An update by a node takes two proposals: the unchanged record as an intent, and then its execution. docs/unchosen-proposals.md
// gives the reason.

func (u *queuedUpdate) isInternal() bool { return u.Access == catalog.Access{} }

func (g keyUpdates) hasInternalUpdate() bool {
	return slices.ContainsFunc(g.updates, (*queuedUpdate).isInternal)
}

// loadWithIntents returns the chosen record to which the updates of each group apply.
func (c *coordinator) loadWithIntents(groups []keyUpdates) ([]view, error) {
	changes := make([]change, 0, 1)
	for _, group := range groups {
		changes = append(changes, change{Key: group.key})
	}
	if !slices.ContainsFunc(groups, keyUpdates.hasInternalUpdate) {
		return c.loadChosen(changes)
	}
	views, err := c.loadForUpdate(listKeys(changes), false)
	if err != nil {
		return nil, err
	}
	return views, c.proposeIntents(groups, views)
}

// proposeIntents replaces each of views, which are chosen, with an intent if an internal update of its group would change it.
func (c *coordinator) proposeIntents(groups []keyUpdates, views []view) error {
	var proposals []proposal
	options := proposeOptions{usesReserve: true, publishesToFeed: true}
	for index, group := range groups {
		if !c.needsIntent(group, views[index]) {
			continue
		}
		p, err := c.makeReproposal(group.key, views[index])
		if err != nil {
			return err
		}
		// An intent adds no blob, so it needs a survey only if the record that it repeats does.
		options.evidence = append(options.evidence, &writeEvidence{previous: views[index].record.GetVersion()})
		p.Record.Stage, views[index].record = StageIntent, p.Record
		proposals = append(proposals, p)
	}
	return c.proposeAll(proposals, options)
}

// needsIntent reports whether an internal update of group would change current.
func (c *coordinator) needsIntent(group keyUpdates, current view) bool {
	trial := c.newDraft(group.key, current)
	trial.hasIntent = true
	return slices.ContainsFunc(group.updates, func(update *queuedUpdate) bool {
		// The evaluation after the intent reports the error.
		_ = c.evaluateUpdate(trial, &queuedUpdate{updateRequest: update.updateRequest, caller: update.caller})
		return trial.record.Stage == StageExecution
	})
}

// addInternalChange precedes the change of an internal update that was evaluated under m.
func (d *draft) addInternalChange(m *catalog.Map) error {
	if !d.hasIntent {
		return rpc.Errorf(rpc.CodeOverloaded, "the update became applicable at revision=%d, and has no intent yet", m.Revision)
	}
	d.record.Stage = StageExecution
	// Voters that know a later change of the bucket refuse the proposal, as they do that of a client.
	if access := m.MakeAccess(0); !slices.Contains(d.accesses, access) {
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
