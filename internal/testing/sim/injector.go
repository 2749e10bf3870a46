package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"ringstore/internal/transport/rpc"
)

// Fault is one kind of fault that an Injector can select.
type Fault struct {
	Name string
	// Weight is the relative frequency.
	Weight int
	// Inject returns false if the fault is not possible now, or would exceed the fault model.
	Inject func() bool
}

// Injector schedules the faults of one run and their ends, and holds its trace and coverage counters.
type Injector struct {
	// TimeScale is the typical duration of a fault, and bounds the usual time between two faults.
	TimeScale time.Duration
	// Counts holds "fault.NAME" for each Fault, and any counters of the caller.
	Counts map[string]int

	world     *World
	network   *Network
	trace     io.Writer
	undos     []func()
	isStopped bool
	// focusMethod and focusPeer belong to the request that the next fault follows.
	focusMethod *rpc.Descriptor
	focusPeer   rpc.Peer
}

// NewInjector returns an Injector that has caused no fault. trace may be nil.
func NewInjector(network *Network, timeScale time.Duration, trace io.Writer) *Injector {
	return &Injector{TimeScale: timeScale, Counts: map[string]int{}, world: network.world, network: network, trace: trace}
}

// Tracef writes one line of the trace.
func (i *Injector) Tracef(format string, arguments ...any) {
	if i.trace != nil {
		_, _ = fmt.Fprintf(i.trace, "%.6f %s\n", i.world.elapsed.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// drawRate returns 0 for half of the seeds, so that each fault also occurs without the others, and
// otherwise prefers low rates, under which long protocols still finish.
func (i *Injector) drawRate(maximum float64) float64 {
	fraction := max(0, 2*i.world.Random.Float64()-1)
	return fraction * fraction * maximum
}

// StartMessageFaults selects the rates at which messages are lost, duplicated and stalled, healthy
// peers are suspected and tasks are stalled.
func (i *Injector) StartMessageFaults() {
	n, maxStall := i.network, i.TimeScale/DrawElement[time.Duration](i.world, 1, 4, 16)
	n.LossRate, n.DuplicationRate, n.FalseSuspicionRate = i.drawRate(0.03), i.drawRate(0.1), i.drawRate(0.3)
	n.StallRate, n.MaxStall, n.ResetRate = i.drawRate(0.2), maxStall, 0.99
	i.world.TaskStallRate, i.world.MaxTaskStall = i.drawRate(0.05), maxStall
}

// InjectFaults runs the World for count attempts to inject a fault. Each call omits a random subset of faults.
func (i *Injector) InjectFaults(count int, faults []Fault) {
	enabled := []Fault{DrawElement(i.world, faults...)}
	for _, fault := range faults {
		if i.world.DrawBool(0.6) {
			enabled = append(enabled, slices.Repeat([]Fault{fault}, fault.Weight*DrawElement(i.world, 1, 1, 1, 5))...)
		}
	}
	for range count {
		i.world.RunFor(i.world.DrawDuration(i.TimeScale / DrawElement[time.Duration](i.world, 1, 1, 50)))
		i.runUntilRareRequest()
		if fault := DrawElement(i.world, enabled...); fault.Inject() {
			i.Tracef("injected fault=%s", fault.Name)
			i.Counts["fault."+fault.Name]++
		}
	}
}

// runUntilRareRequest stops within a round trip of a request. A method is selected in inverse proportion
// to its frequency, so that faults also hit the steps of rare protocols.
func (i *Injector) runUntilRareRequest() {
	n := i.network
	n.onRequest = func(from, to rpc.Peer, method *rpc.Descriptor) {
		if i.world.DrawBool(0.5 / float64(n.RequestCounts[method])) {
			i.focusMethod, i.focusPeer, n.onRequest = method, DrawElement(i.world, from, to), nil
			i.Tracef("focus on method=%s from=%v to=%v", method.Name, from, to)
		}
	}
	i.world.RunUntil(2*i.TimeScale, func() bool { return n.onRequest == nil })
	n.onRequest = nil
	i.world.RunFor(i.world.DrawDuration(DrawElement[time.Duration](i.world, 0, 2, 8) * n.MaxDelay))
}

// GetFocusPeer returns one end of the request that precedes the current fault.
func (i *Injector) GetFocusPeer() rpc.Peer { return i.focusPeer }

// DisruptMethod is a Fault.Inject that loses or stalls many or all messages of one method.
func (i *Injector) DisruptMethod() bool {
	method := i.focusMethod
	i.network.methodLossRates[method] = DrawElement(i.world, 0.5, 1)
	i.ScheduleUndo(func() { delete(i.network.methodLossRates, method) })
	return method != nil
}

// ScheduleUndo calls undo once: after the duration of a fault, or at Stop.
func (i *Injector) ScheduleUndo(undo func()) {
	isDone := false
	undoOnce := func() {
		if !isDone {
			isDone = true
			undo()
		}
	}
	i.undos = append(i.undos, undoOnce)
	i.world.Schedule(i.world.DrawDuration(i.TimeScale*DrawElement[time.Duration](i.world, 1, 1, 2, 2, 3, 10)), undoOnce)
}

// PauseProcess is a Fault.Inject.
func (i *Injector) PauseProcess(process *Process) bool {
	if process.isKilled || process.isPaused {
		return false
	}
	process.Pause()
	i.ScheduleUndo(process.Resume)
	return true
}

func (i *Injector) listPeers() []rpc.Peer {
	return slices.SortedFunc(maps.Keys(i.network.endpoints), func(a, b rpc.Peer) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.ID, b.ID))
	})
}

// CutLinks is a Fault.Inject that cuts some or all links from peer, to it, or both.
func (i *Injector) CutLinks(peer rpc.Peer) bool {
	outgoingRate, incomingRate := DrawElement(i.world, 0, 0.4, 1), DrawElement(i.world, 0, 0.4, 1)
	i.Tracef("cut links of peer=%v outgoing_rate=%v incoming_rate=%v", peer, outgoingRate, incomingRate)
	return i.cutSelectedLinks(func(from, to rpc.Peer) bool {
		return from == peer && i.world.DrawBool(outgoingRate) || to == peer && i.world.DrawBool(incomingRate)
	})
}

// SplitNetwork is a Fault.Inject that divides all peers into two sides, in one direction or in both.
func (i *Injector) SplitNetwork() bool {
	isOneWay, isOnFirstSide := i.world.DrawBool(0.5), map[rpc.Peer]bool{}
	for _, peer := range i.listPeers() {
		isOnFirstSide[peer] = i.world.DrawBool(0.3)
	}
	return i.cutSelectedLinks(func(from, to rpc.Peer) bool {
		return isOnFirstSide[from] != isOnFirstSide[to] && (!isOneWay || isOnFirstSide[from])
	})
}

func (i *Injector) cutSelectedLinks(isSelected func(from, to rpc.Peer) bool) bool {
	var links [][2]rpc.Peer
	peers := i.listPeers()
	for _, from := range peers {
		for _, to := range peers {
			if isSelected(from, to) {
				i.network.SetLinkCut(from, to, true)
				links = append(links, [2]rpc.Peer{from, to})
			}
		}
	}
	i.ScheduleUndo(func() {
		i.Tracef("restore link_count=%d", len(links))
		for _, link := range links {
			delete(i.network.cutLinks, link)
		}
	})
	return len(links) > 0
}

// Stop is the last Heal.
func (i *Injector) Stop() {
	i.Heal()
	i.isStopped = true
}

// Heal ends the message faults and calls every outstanding undo.
func (i *Injector) Heal() {
	i.Tracef("end faults")
	n := i.network
	n.LossRate, n.DuplicationRate, n.FalseSuspicionRate, n.StallRate, i.world.TaskStallRate = 0, 0, 0, 0, 0
	for _, undo := range i.undos {
		undo()
	}
	i.undos = nil
}

// IsStopped reports whether Stop has been called.
func (i *Injector) IsStopped() bool { return i.isStopped }
