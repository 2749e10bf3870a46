package daemon

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/controlapi"
)

const (
	// verificationPollInterval separates the passes while the ring moves.
	verificationPollInterval = 50 * time.Millisecond
	// reportRepeatInterval separates two requests that name only moves which the node has been asked for before.
	reportRepeatInterval = 250 * time.Millisecond
	// verificationBatchSize is the number of moves in one request. The node reports them together.
	verificationBatchSize = 32
)

// verificationsJob asks the node to verify and report the moves that movesJob has copied, for as long as they stay joint.
type verificationsJob struct {
	*repairRole
	// requested holds the moves of the previous pass, which may be repeated from repeatAt.
	requested []controlapi.PartitionEpoch
	repeatAt  time.Time

	mutex sync.Mutex
	moves []controlapi.PartitionEpoch
}

func (j *verificationsJob) replaceMoves(moves []controlapi.PartitionEpoch) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.moves = moves
}

func (j *verificationsJob) addMove(move controlapi.PartitionEpoch) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.moves = append(j.moves, move)
}

func (j *verificationsJob) listJointMoves() []controlapi.PartitionEpoch {
	m := j.environment.Maps.Current()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.moves = slices.DeleteFunc(j.moves, func(move controlapi.PartitionEpoch) bool {
		placement, _ := m.FindPlacement(move.Partition)
		return placement.Epoch != move.Epoch
	})
	return slices.Clone(j.moves)
}

func (j *verificationsJob) runPass() (hasMore bool, err error) {
	runtime := j.environment.Runtime
	if policyRing := j.environment.Maps.Current().Rings[j.policy]; policyRing == nil || policyRing.JointCount() == 0 {
		return false, nil
	}
	moves := j.listJointMoves()
	if len(moves) == 0 || slices.Equal(moves, j.requested) && runtime.Now().Before(j.repeatAt) {
		runtime.Sleep(verificationPollInterval)
		return true, nil
	}
	err = cmp.Or(j.backlog.load(), j.backlog.save())
	for batch := range slices.Chunk(moves, verificationBatchSize) {
		copyCount, finishErr := j.node.FinishMoves(batch)
		repairedCopyCounter.WithLabelValues(j.policy.String()).Add(float64(copyCount))
		err = cmp.Or(err, finishErr)
	}
	j.requested, j.repeatAt = moves, runtime.Now().Add(reportRepeatInterval)
	return true, err
}
