package budget

import (
	"math"
	"time"
)

const (
	// An unused account saves up the credit of burstDuration.
	burstDuration = 50 * time.Millisecond
	// MaxStepDelay bounds the wait of a step. Charges beyond it are dropped, so that no step or request starves the later ones.
	MaxStepDelay = 10 * time.Second
)

// account is a token bucket that can go into debt. Work starts once all that was charged before it has been credited, so it
// starts in the order of its arrival. Amounts are seconds of CPU time since the start of the process.
type account struct {
	// rate is positive, and may be infinite.
	rate              float64
	charged, credited float64
	// total also counts the charges that limitDebt has dropped.
	total float64
	// sampledPayment is getPayment at the last sample. wasInDebt means that the account has had a debt since then.
	sampledPayment float64
	wasInDebt      bool
}

func (a *account) addCredit(elapsed time.Duration) {
	if math.IsInf(a.rate, 1) {
		a.credited = a.charged
		return
	}
	a.credited = min(a.credited+a.rate*elapsed.Seconds(), a.charged+a.rate*burstDuration.Seconds())
}

// addCharge returns the ticket of the work, for computeDelay.
func (a *account) addCharge(cost time.Duration) (ticket float64) {
	ticket = a.charged
	a.charged, a.total = a.charged+cost.Seconds(), a.total+cost.Seconds()
	a.addCredit(0)
	a.limitDebt()
	a.wasInDebt = a.wasInDebt || a.credited < a.charged
	return ticket
}

func (a *account) setRate(rate float64) {
	a.rate = rate
	a.limitDebt()
}

// limitDebt drops the latest charges. More credit would let the waiting work start, whose charges would then cause still more.
func (a *account) limitDebt() { a.charged = min(a.charged, a.credited+a.rate*MaxStepDelay.Seconds()) }

// computeDelay returns the time until the work with ticket may start, at the current rate.
func (a *account) computeDelay(ticket float64) time.Duration {
	return time.Duration(min(max(min(ticket, a.charged)-a.credited, 0)/a.rate, MaxStepDelay.Seconds()) * float64(time.Second))
}

func (a *account) getPayment() float64 { return min(a.charged, a.credited) }

// takeUsage returns the work that the credit has covered since the previous call, and whether more work has waited.
func (a *account) takeUsage() (seconds float64, wasInDebt bool) {
	seconds, wasInDebt = a.getPayment()-a.sampledPayment, a.wasInDebt
	a.sampledPayment, a.wasInDebt = a.getPayment(), a.credited < a.charged
	return seconds, wasInDebt
}
